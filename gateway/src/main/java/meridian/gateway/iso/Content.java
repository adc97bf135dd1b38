package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.ctc.wstx.sr.BasicStreamReader;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/// Hashes what elements say, and not how they were written: prefixes, layout, comments, the namespace and the
/// spelling of an amount make no difference. `docs/formats/gateway.md` specifies it. The ledger holds these hashes for
/// ever, so any change here would turn resends into duplicates. So it hashes each name as it was written, and where
/// [Versions] differ, once more for each of their eras.
public final class Content {
    private static final byte[] PURPOSE = "pacs.008-content/1".getBytes(UTF_8);

    /// Starts each token. No version of XML allows it in a name or a text.
    private static final char MARK = '\0';

    private static final int TYPICAL_CHARS = 1 << 10;
    private static final int MAX_AMOUNT_CHARS = 40;

    /// As in Unicode's stream-safe format. Normalising takes time by the square of a run's length.
    private static final int MAX_MARKS_IN_A_ROW = 30;

    /// One ligature can become eighteen letters. A text may double, and gain what 140 of those would.
    private static final int MAX_EXTRA_CHARS = 140 * 18;

    private static final int NEVER_TOO_LONG_CHARS = 140;

    private static final Pattern SPACES = Pattern.compile("\\s+");

    /// Each thread's own while nothing is being read, since making its digests costs as much as using them.
    private static final ThreadLocal<@Nullable Content> SPARE = new ThreadLocal<>();

    private final MessageDigest digest = Sha256.newDigest();

    /// The open elements, from the second place to `depth`.
    private final ElementName[] parents = new ElementName[Pacs008.MAX_DEPTH + 2];

    private int depth;

    /// That one, and then one for each era from the first token that differs between them.
    private final List<MessageDigest> digests = new ArrayList<>(List.of(digest));

    private final TokenBuffer tokens = new TokenBuffer(digests);

    private final Meaning.Reader meaning = new Meaning.Reader();
    private boolean readsMeaning;

    /// How many of the open elements are such.
    private int envelopes;

    private int supplements;
    private boolean isReshaped;
    private boolean isAmount;

    private Content() {
        parents[0] = ElementName.NONE;
        tokens.add(PURPOSE);
    }

    static Content borrow(boolean readsMeaning) {
        Content spare = SPARE.get();
        SPARE.set(null);
        Content content = spare == null ? new Content() : spare;
        content.readsMeaning = readsMeaning;
        return content;
    }

    /// Call it only once all that was added has been finished, and never after a failure.
    void giveBack() {
        SPARE.set(this);
    }

    /// @param inEras empty if all have the written one
    record Hashes(Hash written, List<Hash> inEras, boolean isReshaped) {
        Variants variants(String version) {
            if (inEras.isEmpty() && !isReshaped) return Variants.NONE;
            List<Hash> others = inEras.isEmpty()
                    ? inEras
                    : inEras.stream()
                            .filter(each -> !each.equals(written))
                            .distinct()
                            .toList();
            return new Variants(others, isReshaped ? Versions.numberOf(version) : 0, false, List.of(), null);
        }

        private Hash in(int era) {
            return inEras.isEmpty() ? written : inEras.get(era);
        }
    }

    /// What has been added so far, as it was written and in each era.
    public static final class Begun {
        private final List<MessageDigest> digests;

        private Begun(List<MessageDigest> digests) {
            this.digests = digests;
        }

        Stream<Hash> finishedWith(String note, String last) {
            byte[] rest = (MARK + "#" + normalised(note) + MARK + "#" + normalised(last)).getBytes(UTF_8);
            return digests.stream().map(each -> Hash.at(copyOf(each).digest(rest), 0));
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Begun begun && hashes().equals(begun.hashes());
        }

        @Override
        public int hashCode() {
            return hashes().hashCode();
        }

        private List<Hash> hashes() {
            return finishedWith("", "").toList();
        }
    }

    Begun soFar() {
        tokens.flush();
        return new Begun(
                digests.size() == 1
                        ? List.of(copyOf(digest))
                        : digests.stream().map(Content::copyOf).toList());
    }

    /// The element at whose start the reader stands.
    void open(ElementName name, BasicStreamReader xml) {
        byte[] meant = name.opening;
        if (name.mayDifferInVersions) meant = openInEachEra(name);
        else tokens.add(meant);
        if (readsMeaning) meaning.open(meant, envelopes > 0 || name.isMarkOfRecast);
        parents[++depth] = name;
        count(name, 1);
        isAmount = false;
        if (xml.getAttributeCount() > 0) addAttributes(xml);
    }

    /// Returns its opening in the last.
    private byte[] openInEachEra(ElementName name) {
        ElementName parent = parents[depth];
        isReshaped |= parent.reshapedChildren.contains(name.written);
        Versions.Renaming renaming = Versions.renaming(parent, name.written);
        if (renaming == null) {
            tokens.add(name.opening);
            return name.opening;
        }
        token('<', name.written, era -> renaming.in(Versions.ERAS.get(era)));
        return ElementName.openingOf(renaming.after());
    }

    private void count(ElementName name, int change) {
        if (name.isEnvelope) envelopes += change;
        if (name.isSupplement) supplements += change;
    }

    private void addAttributes(BasicStreamReader xml) {
        if (xml.getAttributeCount() == 1) {
            if (isContent(xml, 0)) addAttribute(xml.getAttributeLocalName(0), xml.getAttributeValue(0));
            return;
        }
        var attributes = new TreeMap<String, String>();
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            if (isContent(xml, i))
                attributes.merge(xml.getAttributeLocalName(i), xml.getAttributeValue(i), (a, b) -> a + " " + b);
        }
        attributes.forEach(this::addAttribute);
    }

    private static boolean isContent(BasicStreamReader xml, int attribute) {
        return !XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(xml.getAttributeNamespace(attribute));
    }

    private void addAttribute(String name, String value) {
        String text = name + "=" + normalised(value);
        token('@', text);
        if (readsMeaning) meaning.token('@', text);
        isAmount |= name.equals("Ccy");
    }

    /// Of the innermost open element.
    ///
    /// @return true only if it is normalised as it is, and has no control characters
    boolean text(String written) {
        ElementName element = parents[depth];
        boolean isOnlyText = !isAmount && !element.isCompact && element.type == Spelling.Type.TEXT && supplements == 0;
        int start = isOnlyText ? tokens.addIfNormal('=', written) : -1;
        if (start < 0) value(element, normalised(written));
        else if (readsMeaning) meaning.repeat(tokens, start);
        return start >= 0;
    }

    private void value(ElementName element, String normalised) {
        if (normalised.isEmpty()) return;
        String text = normalised;
        if (isAmount && text.length() <= MAX_AMOUNT_CHARS && MessageReader.isDecimal(text)) {
            text = new BigDecimal(text).stripTrailingZeros().toPlainString();
        } else if (element.isCompact) {
            text = text.replace(" ", "").toUpperCase(Locale.ROOT);
        }
        token('=', text);
        if (!readsMeaning) return;
        Spelling spelling = Spelling.of(element.type, text);
        boolean isOfAnotherSchema = spelling == null && !isAmount && supplements > 0;
        meaning.value(text, isOfAnotherSchema ? Spelling.ofUnknownType(text) : spelling);
    }

    void close() {
        tokens.begin('>');
        if (readsMeaning) meaning.close();
        count(parents[depth], -1);
        // Its thread keeps it, and a name can be long.
        parents[depth--] = ElementName.NONE;
        isAmount = false;
    }

    /// Of the elements that were added since the last call, with no notes. Null unless it reads their meaning.
    Meaning.@Nullable Part finishMeaning() {
        return readsMeaning ? meaning.finish() : null;
    }

    /// Adds something that holds for the elements and is not among them.
    void note(String text) {
        token('#', normalised(text));
    }

    /// Adds a note of contents, in hexadecimal with a space between two, and then `rest`.
    void note(List<Hashes> parts, String rest) {
        boolean differsInEras = false;
        for (Hashes part : parts) {
            isReshaped |= part.isReshaped;
            differsInEras |= !part.inEras.isEmpty();
        }
        String written = noteOf(parts, Hashes::written, rest);
        if (differsInEras) token('#', written, era -> noteOf(parts, part -> part.in(era), rest));
        else token('#', written);
    }

    private static String noteOf(List<Hashes> parts, Function<Hashes, Hash> hash, String rest) {
        if (parts.size() == 1) return hash.apply(parts.getFirst()).toString().concat(rest);
        return parts.stream().map(hash).map(Hash::toString).collect(joining(" ", "", rest));
    }

    /// What [#finish] would give after this note, which is not added.
    Hashes finishedWith(String note) {
        tokens.flush();
        byte[] last = (MARK + "#" + normalised(note)).getBytes(UTF_8);
        return hashesBy(each -> Hash.at(copyOf(each).digest(last), 0));
    }

    /// Of all that was added since the last call.
    Hashes finish() {
        tokens.flush();
        Hashes hashes = hashesBy(Sha256::finish);
        while (digests.size() > 1) digests.removeLast();
        tokens.add(PURPOSE);
        isReshaped = false;
        return hashes;
    }

    private Hashes hashesBy(Function<MessageDigest, Hash> finished) {
        List<Hash> inEras =
                digests.size() == 1 ? List.of() : eras().stream().map(finished).toList();
        return new Hashes(finished.apply(digest), inEras, isReshaped);
    }

    private void token(char kind, String text) {
        tokens.begin(kind).add(text);
    }

    private void token(char kind, String written, IntFunction<String> inEra) {
        tokens.begin(kind).flush();
        while (digests.size() <= Versions.ERAS.size()) digests.add(copyOf(digest));
        List<MessageDigest> eras = eras();
        digest.update(written.getBytes(UTF_8));
        for (int era = 0; era < eras.size(); era++)
            eras.get(era).update(inEra.apply(era).getBytes(UTF_8));
    }

    private static MessageDigest copyOf(MessageDigest digest) {
        try {
            return (MessageDigest) digest.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK's SHA-256 can be copied", e);
        }
    }

    private List<MessageDigest> eras() {
        return digests.subList(1, digests.size());
    }

    /// A system on the way may have wrapped a line, or changed how an accent or a space is encoded.
    static String normalised(String text) {
        if (text.isEmpty()) return text;
        char last = ' ';
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (!isPlain(c) || (c == ' ' && last == ' ')) {
                requireShortRunsOfMarks(text);
                requireLittleGrowth(text);
                return evenlySpaced(Normalizer.normalize(text, Normalizer.Form.NFKC));
            }
            last = c;
        }
        return text.strip();
    }

    /// In form NFKC, with its spaces as they are.
    static String composed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!isPlain(text.charAt(i))) return Normalizer.normalize(text, Normalizer.Form.NFKC);
        }
        return text;
    }

    /// Form NFKC changes no text that has only these.
    private static boolean isPlain(char c) {
        return (c >= ' ' && c <= '~') || isPlainBeyondAscii(c);
    }

    /// Most Latin, Greek, Cyrillic and Chinese letters, and the euro's sign.
    static boolean isPlainBeyondAscii(char c) {
        if (c <= 'ı') return c >= 'À';
        if (c <= 'ž') return c != 'Ĳ' && c != 'ĳ' && c != 'Ŀ' && c != 'ŀ' && c != 'ŉ';
        return (c >= 'Έ' && c <= 'ώ') || (c >= 'Ѐ' && c <= 'ѿ') || c == '€' || (c >= '一' && c <= '龥');
    }

    static String evenlySpaced(String text) {
        char last = '\0';
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || (c == ' ' && last == ' '))
                return SPACES.matcher(text).replaceAll(" ").strip();
            last = c;
        }
        return text.strip();
    }

    private static void requireShortRunsOfMarks(String text) {
        if (text.length() <= MAX_MARKS_IN_A_ROW) return;
        int run = 0;
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            run = isMark(text.codePointAt(i)) ? run + 1 : 0;
            if (run > MAX_MARKS_IN_A_ROW) {
                throw Pacs008.malformed(null, "a text has more than " + MAX_MARKS_IN_A_ROW + " accents on one letter");
            }
        }
    }

    /// Tries it in pieces, since the whole might not fit in memory.
    private static void requireLittleGrowth(String text) {
        if (text.length() <= NEVER_TOO_LONG_CHARS) return;
        long room = 2L * text.length() + MAX_EXTRA_CHARS;
        for (int start = 0; start < text.length(); start += TYPICAL_CHARS) {
            String piece = text.substring(start, Math.min(text.length(), start + TYPICAL_CHARS));
            room -= Normalizer.normalize(piece, Normalizer.Form.NFKC).length();
            if (room < 0) throw Pacs008.malformed(null, "a long text has so many ligatures that it more than doubles");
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
