package meridian.gateway.iso;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.gateway.json.Invalid;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Bytes;

/// A document whose messages may be of any type, each kept whole.
///
/// @param payments one for each of the document's messages, which may be none
/// @param others one for each that its namespace or its name shows to be of another type
public record Posted(Document document, List<Element> payments, List<Other> others) {
    static final String MIXED = "mixed_messages";
    /// So that it fits in a letter.
    private static final int MAX_CUTTING_BYTES = 200 << 10;

    private static final int MAX_BYTES_IN_ALL = 24 << 20;
    private static final Set<String> TOTALS = Set.of("CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt");

    /// A message that is no pacs.008.
    ///
    /// @param type such as `pacs.002.001.10`, or `pacs.002` if it states no version
    /// @param element the message, or the `Document` around it
    /// @param isFlagged whether its business header calls it a duplicate, or a possible one
    public record Other(String type, Element element, boolean isFlagged) {
        Kind kind() {
            return Kind.of(type);
        }

        /// Without any `Document` around it.
        ///
        /// @throws Invalid unless the element is or holds one message of its type
        public Element message() {
            String root = kind().root;
            List<Element> found = element.name().equals(root) ? List.of(element) : element.at(root);
            if (found.size() == 1) return found.getFirst();
            throw Pacs008.malformed(null, "a " + type + " holds one " + root);
        }
    }

    /// Reads what another bank's gateway has sent.
    ///
    /// @throws Invalid naming the cause
    public static Posted ofLetter(Bytes xml) {
        return ofLetter(xml, Reading.PAYMENTS);
    }

    /// The same for the payee's bank, which needs no [Meaning].
    public static Posted ofOffer(Bytes xml) {
        return ofLetter(xml, Reading.OFFER);
    }

    private static Posted ofLetter(Bytes xml, Reading reading) {
        Posted passed = Pacs008.read(xml.array(), Pacs008.IN_UTF_8, 1, reading);
        return passed.document.messages().isEmpty() ? Pacs008.readAndKeep(xml.array(), Pacs008.IN_UTF_8, 1) : passed;
    }

    /// Of all its messages. Beside a pacs.008 any others are reported as not handled.
    ///
    /// @throws Invalid if they have none, or several
    public Kind kind() {
        if (!document.messages().isEmpty()) return Kind.PAYMENT;
        var kinds = EnumSet.noneOf(Kind.class);
        for (Document.Unhandled each : document.unhandled()) kinds.add(Kind.of(each.type()));
        if (others.isEmpty()) throw Pacs008.malformed(null, "the document holds no ISO 20022 message");
        if (kinds.size() > 1) throw new Invalid(MIXED, "send each type of message in a request of its own");
        return kinds.iterator().next();
    }

    /// With its pacs.009 or pacs.004 as its payments: see [Recast].
    public Posted recast() {
        if (!document.messages().isEmpty()) return this;
        return new Posted(
                new Document(others.stream().map(Recast::read).toList(), List.of()),
                others.stream().map(Other::message).toList(),
                List.of());
    }

    /// Of a letter that moves money.
    ///
    /// @throws Invalid unless it has one transaction
    public Message soleTransfer() {
        List<Message> messages = recast().document.messages();
        if (messages.isEmpty()) throw Pacs008.malformed(null, "the document holds no ISO 20022 message");
        if (messages.size() > 1 || messages.getFirst().transactions().size() > 1) throw Pacs008.tooMany();
        return messages.getFirst();
    }

    /// For each transaction, its message in UTF-8 with it alone and with the same [Content]. Its payee's bank thus sees
    /// no other's customers.
    ///
    /// @throws Invalid if they are too large, or if another bank would misread a return or a pacs.009. A pacs.008
    ///     needs no such check, since only its payee's signature over what it has read can pay it
    public List<byte[]> cuttings() {
        var cuttings = new ArrayList<byte[]>();
        long bytes = 0;
        for (int i = 0; i < payments.size(); i++) {
            Message read = document.messages().get(i);
            Kind kind = Kind.of(read.version());
            Element message = payments.get(i);
            List<Element> transactions = message.at(kind.transaction());
            Element header = message.at("GrpHdr").getFirst();
            List<Element> shared = transactions.size() == 1 ? List.of() : sharedBy(message);
            // A row that repeats another has a content of its own, and the first one's letter. It is never paid.
            var contents = new HashSet<Hash>();
            for (int row = 0; row < transactions.size(); row++) {
                List<Element> parts = shared.isEmpty()
                        ? message.children()
                        : Stream.concat(shared.stream(), Stream.of(transactions.get(row)))
                                .toList();
                if (kind == Kind.PAYMENT) {
                    cuttings.add(writeLetter(read.version(), header.namespace(), kind, parts));
                } else {
                    contents.add(read.transactions().get(row).content());
                    cuttings.add(readableLetter(
                            read.version(),
                            header.namespace(),
                            kind,
                            parts,
                            letter -> contents.contains(letter.soleTransfer()
                                    .transactions()
                                    .getFirst()
                                    .content())));
                }
                bytes += cuttings.getLast().length;
                if (bytes > MAX_BYTES_IN_ALL) throw Pacs008.tooMany();
            }
        }
        return cuttings;
    }

    /// A letter that has been read back as its receiver will read it. That takes its type from its `Document`, which
    /// gets the namespace of the header if that will do, and otherwise the type's own.
    ///
    /// @param isAsSent is asked of one that has the right kind
    /// @throws Invalid if it is too large, or neither reads as it was sent
    static byte[] readableLetter(
            String version, String ofHeader, Kind kind, List<Element> parts, Predicate<Posted> isAsSent) {
        String ofType = version.equals(kind.type()) ? "" : XmlOutput.namespaceOf(version);
        for (String namespace : List.of(ofHeader, ofType)) {
            byte[] letter = writeLetter(version, namespace, kind, parts);
            if (readsAs(letter, kind, isAsSent)) return letter;
        }
        throw Pacs008.malformed(
                null,
                "the other bank would not read this %s as it is written; put all its elements in its own namespace"
                        .formatted(version));
    }

    private static boolean readsAs(byte[] letter, Kind kind, Predicate<Posted> isAsSent) {
        try {
            Posted read = ofLetter(new Bytes(letter));
            return read.kind() == kind && isAsSent.test(read);
        } catch (Invalid _) {
            return false;
        }
    }

    static List<Element> sharedBy(Element message) {
        return Stream.concat(message.at("GrpHdr").stream().map(Posted::forOne), message.at("OrgnlGrpInf").stream())
                .toList();
    }

    private static Element forOne(Element header) {
        return header.holding(header.children().stream()
                .filter(child -> !TOTALS.contains(child.name()))
                .map(child -> child.name().equals("NbOfTxs") ? child.holding(List.of("1")) : child)
                .toList());
    }

    private static byte[] writeLetter(String version, String namespace, Kind kind, List<Element> parts) {
        return write(
                version, namespace, kind, parts, MAX_CUTTING_BYTES, "a transaction with its header may have 200 KiB");
    }

    static byte[] write(String version, String namespace, Kind kind, List<Element> parts) {
        return write(
                version, namespace, kind, parts, MAX_BYTES_IN_ALL, "a message may have 24 MiB without its prefixes");
    }

    /// Stops at the limit, since elements that have lost their prefixes can be a hundred times as long.
    private static byte[] write(
            String version, String namespace, Kind kind, List<Element> parts, int maxBytes, String limit) {
        try {
            XmlOutput xml = XmlOutput.inMemory(namespace, maxBytes, limit).open(kind.root);
            for (Element part : parts) xml.copy(part, namespace);
            return xml.toBytes();
        } catch (UncheckedIOException _) {
            throw Pacs008.malformed(null, "this " + version + " has a character that XML 1.0 cannot carry");
        }
    }
}
