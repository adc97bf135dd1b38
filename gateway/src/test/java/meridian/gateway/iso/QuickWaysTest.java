package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.StringReader;
import java.security.MessageDigest;
import java.text.Normalizer;
import java.time.Instant;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import meridian.gateway.json.Invalid;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

/// The ledger holds hashes of what these give for ever, so each must agree with the plain way.
class QuickWaysTest {
    private final Random random = new Random(1);

    @Test
    void aUsualTimeIsWhatTheFormatterReads() {
        List<String> ends =
                List.of("", "Z", ".5", ".125+01:00", ".123456789-00:30", ".1234567891Z", "+18:00", "-00:00");
        String letters = "0123456789012345678901234567890123456789-+:.TZtz ,\u0663";
        int read = 0;
        for (int i = 0; i < 200_000; i++) {
            var text = new StringBuilder("2028-02-29T23:00:00" + ends.get(i % ends.size()));
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                int at = random.nextInt(text.length());
                int end = at + random.nextInt(2);
                text.replace(
                        at, end, random.nextInt(8) == 0 ? "" : "" + letters.charAt(random.nextInt(letters.length())));
            }
            Temporal usual = UsualTime.in(text.toString());
            if (usual == null) continue;
            assertEquals(Period.parseAnySpelling(text.toString()), usual, text.toString());
            read++;
        }
        assertTrue(read > 50_000, read + " were read");
    }

    @Test
    void tokensAreHashedAsTheirWholeTextInUtf8() {
        MessageDigest digest = Sha256.newDigest();
        var tokens = new TokenBuffer(List.of(digest));
        var whole = new StringBuilder();
        for (int i = 0; i < 5000; i++) {
            String text = "a".repeat(random.nextInt(i % 2 == 0 ? 20 : 3000)) + (i % 3 == 0 ? anyText() : "");
            tokens.begin('=').add(text);
            whole.append("\0=").append(text);
        }
        tokens.flush();
        assertArrayEquals(Sha256.newDigest().digest(whole.toString().getBytes(UTF_8)), digest.digest());
    }

    @Test
    void aTextIsNormalisedAsByOnePattern() {
        for (int i = 0; i < 20_000; i++) {
            String text = anyText();
            assertEquals(
                    Normalizer.normalize(text, Normalizer.Form.NFKC)
                            .replaceAll("\\s+", " ")
                            .strip(),
                    Content.normalised(text));
        }
    }

    @Test
    void soIsEveryPairOfLatinCharacters() {
        for (char first = 0; first < 0x180; first++) {
            for (char second = 0; second < 0x180; second++) {
                String text = "" + first + second;
                String composed = Normalizer.normalize(text, Normalizer.Form.NFKC);
                assertEquals(composed, Content.composed(text));
                assertEquals(composed.replaceAll("\\s+", " ").strip(), Content.normalised(text));
            }
        }
    }

    @Test
    void aTextThatSkipsTheNormaliserIsNormal() {
        var plain = new StringBuilder();
        for (char each = 0; each < Character.MAX_VALUE; each++) {
            if (Content.isPlainBeyondAscii(each)) plain.append(each);
        }
        // One that joins the letter before it would be part of a decomposition, and not its first.
        for (int each = 0; each <= Character.MAX_CODE_POINT; each++) {
            String parts = Normalizer.normalize(Character.toString(each), Normalizer.Form.NFD);
            assertTrue(parts.chars().skip(1).noneMatch(part -> Content.isPlainBeyondAscii((char) part)), parts);
        }
        String all = plain.toString();
        assertEquals(all, Normalizer.normalize(all, Normalizer.Form.NFKC));
        assertTrue(all.chars().noneMatch(each -> Character.isISOControl(each) || Character.isSpaceChar(each)));
    }

    @Test
    void aTextIsAddedAsNormalOnlyIfItIs() {
        MessageDigest digest = Sha256.newDigest();
        var tokens = new TokenBuffer(List.of(digest));
        var whole = new StringBuilder();
        for (int i = 0; i < 100_000; i++) {
            String text = anyText().replace("Z", "Ж東");
            if (tokens.addIfNormal('=', text) < 0) continue;
            assertEquals(Content.normalised(text), text);
            assertFalse(text.isEmpty() || Element.hasControls(text), text);
            whole.append("\0=").append(text);
        }
        tokens.flush();
        assertTrue(whole.length() > 10_000);
        assertArrayEquals(Sha256.newDigest().digest(whole.toString().getBytes(UTF_8)), digest.digest());
    }

    @Test
    void aTimeIsSpelledAsByTheFormatter() {
        for (int i = 0; i < 100_000; i++) {
            long timeMs = random.nextLong() >> random.nextInt(12, 40);
            if (i % 3 == 0) timeMs -= timeMs % 1000;
            assertEquals(Instant.ofEpochMilli(timeMs).toString(), UsualTime.textOf(timeMs));
        }
    }

    @Test
    void theParserGivesUsualNamesWithoutMakingThem() throws XMLStreamException {
        var factory = new WstxInputFactory() {
            @Override
            public ReaderConfig createPrivateConfig() {
                return getConfig().createNonShared(new DocumentNames());
            }
        };
        XMLStreamReader xml = factory.createXMLStreamReader(new StringReader("<CdtTrfTxInf/>"));
        xml.nextTag();
        assertSame(ElementName.usual("CdtTrfTxInf").written, xml.getLocalName());
    }

    @Test
    void anOfferIsReadAsItsLetterButForItsMeaning() {
        int compared = 0;
        for (int seed = 0; seed < 3000; seed++) {
            List<byte[]> letters;
            try {
                letters =
                        Pacs008.readAndKeep(VariedDocuments.of(seed), null, 10).cuttings();
            } catch (Invalid _) {
                continue;
            }
            for (byte[] letter : letters) {
                assertEquals(
                        lessMeaning(() -> Posted.ofLetter(new Bytes(letter))),
                        lessMeaning(() -> Posted.ofOffer(new Bytes(letter))));
                compared++;
            }
        }
        assertTrue(compared > 1000, compared + " were compared");
    }

    private static String lessMeaning(Supplier<Posted> reading) {
        try {
            return reading.get().soleTransfer().toString().replaceFirst("meanings=.*idsInOtherZones=", "");
        } catch (Invalid refusal) {
            return refusal.explanation();
        }
    }

    private String anyText() {
        List<String> parts = List.of(
                "a", "Z", " ", " ", "\n", "\t", "\u00a0", "\u0080", "é", "\u0301", "\u0100", "\ufdfa", "😀", "\ud83d");
        var text = new StringBuilder();
        for (int i = random.nextInt(10); i > 0; i--) text.append(parts.get(random.nextInt(parts.size())));
        return text.toString();
    }
}
