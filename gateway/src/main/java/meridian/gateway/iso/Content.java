package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.security.MessageDigest;
import java.text.Normalizer;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLStreamReader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// Hashes what elements say, and not how they were written: prefixes, layout, comments, the schema's version and the
/// spelling of a number make no difference. `docs/formats/gateway.md` specifies it. The ledger holds these hashes for
/// ever, so any change here would turn resends into duplicates.
final class Content {
    private static final String PURPOSE = "pacs.008-content/1";

    /// Starts each token. No version of XML allows it in a name or a text.
    private static final char MARK = '\0';

    private static final int TYPICAL_CHARS = 1 << 10;
    private static final int BUFFERED_CHARS = 1 << 14;
    private static final int MAX_AMOUNT_CHARS = 40;

    /// As in Unicode's stream-safe format. Normalising takes time by the square of a run's length.
    private static final int MAX_MARKS_IN_A_ROW = 30;

    private static final Pattern SPACES = Pattern.compile("\\s+");

    private final MessageDigest digest = Sha256.newDigest();
    private final StringBuilder tokens = new StringBuilder(TYPICAL_CHARS).append(PURPOSE);
    private boolean isAmount;

    /// The element at whose start the reader stands.
    void open(XMLStreamReader xml) {
        String name = xml.getLocalName();
        token('<', name.equals("BIC") ? "BICFI" : name);
        isAmount = false;
        if (xml.getAttributeCount() == 0) return;
        var attributes = new TreeMap<String, String>();
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            if (XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(xml.getAttributeNamespace(i))) continue;
            attributes.merge(xml.getAttributeLocalName(i), xml.getAttributeValue(i), (a, b) -> a + " " + b);
        }
        attributes.forEach((attribute, value) -> token('@', attribute + "=" + normalised(value)));
        isAmount = attributes.containsKey("Ccy");
    }

    void text(String element, String written) {
        String text = normalised(written);
        if (text.isEmpty()) return;
        if (isAmount && text.length() <= MAX_AMOUNT_CHARS && MessageReader.isDecimal(text)) {
            text = new BigDecimal(text).stripTrailingZeros().toPlainString();
        } else if (element.equals("UETR") || element.equals("IBAN")) {
            text = text.replace(" ", "").toUpperCase(Locale.ROOT);
        }
        token('=', text);
    }

    void close() {
        token('>', "");
        isAmount = false;
    }

    /// Adds something that holds for the elements and is not among them.
    void note(String text) {
        token('#', normalised(text));
    }

    /// Of all that was added since the last call.
    Hash finish() {
        flush();
        tokens.append(PURPOSE);
        return Hash.at(digest.digest(), 0);
    }

    private void token(char kind, String text) {
        tokens.append(MARK).append(kind).append(text);
        if (tokens.length() > BUFFERED_CHARS) flush();
    }

    private void flush() {
        digest.update(tokens.toString().getBytes(UTF_8));
        tokens.setLength(0);
    }

    /// A system on the way may have wrapped a line, or changed how an accent or a space is encoded.
    private static String normalised(String text) {
        char last = ' ';
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c > '~' || (c == ' ' && last == ' ')) {
                requireShortRunsOfMarks(text);
                return SPACES.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC))
                        .replaceAll(" ")
                        .strip();
            }
            last = c;
        }
        return text.strip();
    }

    private static void requireShortRunsOfMarks(String text) {
        int run = 0;
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            run = isMark(text.codePointAt(i)) ? run + 1 : 0;
            if (run > MAX_MARKS_IN_A_ROW) {
                throw Pacs008.malformed(null, "a text has more than " + MAX_MARKS_IN_A_ROW + " accents on one letter");
            }
        }
    }

    /// The two half-width sound marks are letters that become marks.
    private static boolean isMark(int character) {
        int type = Character.getType(character);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.ENCLOSING_MARK
                || character == 0xFF9E
                || character == 0xFF9F;
    }
}
