package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.gateway.json.Invalid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/// No document grows far beyond its own size as it is read or passed on.
class SwellingTest {
    /// Eighteen letters, once it is normalised.
    private static final String LIGATURE = "\ufdfa";

    private static Posted read(String root, String declarations, String more) {
        return Pacs008.readAndKeep("""
                <Document %2$s><%1$s><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId><TxId>1</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>%3$s</CdtTrfTxInf>
                </%1$s></Document>""".formatted(root, declarations, more).getBytes(UTF_8), null, 1);
    }

    private static Posted payment(String declarations, String more) {
        return read(Kind.PAYMENT.root, declarations, more);
    }

    private static String prefixOfLength(int length) {
        return "xmlns:a='" + "x".repeat(length) + "'";
    }

    private static void assertRefused(String cause, Executable reading) {
        String said = String.valueOf(assertThrows(Invalid.class, reading).getMessage());
        assertTrue(said.contains(cause), said);
    }

    @Test
    void aNamespaceHasABoundedName() {
        assertEquals(1, payment(prefixOfLength(512), "<a:e/>").cuttings().size());
        assertRefused("namespace", () -> payment(prefixOfLength(513), "<a:e/>"));
        assertRefused("namespace", () -> payment("", "<SplmtryData><a:e " + prefixOfLength(513) + "/></SplmtryData>"));
        assertRefused("namespace", () -> payment(prefixOfLength(513), "<e a:b=''/>"));
    }

    @Test
    void aNamespaceThatEveryElementRepeatsIsNotWrittenWithoutEnd() {
        String elements = "<a:e/>".repeat(100_000);
        assertRefused("200 KiB", () -> payment(prefixOfLength(500), elements).cuttings());
        assertRefused(
                "24 MiB",
                () -> read(Kind.BANK_TRANSFER.root, prefixOfLength(500), elements)
                        .recast());
    }

    @Test
    void aTextOfLigaturesIsReadOnlyAtALengthThatTheStandardAllows() {
        assertEquals(
                1,
                payment("", "<Nm>" + LIGATURE.repeat(140) + "</Nm>").cuttings().size());
        assertRefused("ligatures", () -> payment("", "<Nm>" + LIGATURE.repeat(100_000) + "</Nm>"));
    }
}
