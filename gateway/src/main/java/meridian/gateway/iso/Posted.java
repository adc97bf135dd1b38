package meridian.gateway.iso;

import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.gateway.json.Invalid;

/// A document whose messages may be of any type, each kept whole.
///
/// @param payments one for each of the document's pacs.008, which may be none
/// @param others one for each that its namespace or its name shows to be of another type
public record Posted(Document document, List<Element> payments, List<Other> others) {
    /// So that it fits in a letter.
    private static final int MAX_CUTTING_BYTES = 200 << 10;

    private static final int MAX_BYTES_IN_ALL = 24 << 20;
    private static final Set<String> TOTALS = Set.of("CtrlSum", "TtlIntrBkSttlmAmt");

    /// A message that is no pacs.008.
    ///
    /// @param type such as `pacs.002.001.10`, or `pacs.002` if it states no version
    /// @param element the message, or the `Document` around it
    public record Other(String type, Element element) {}

    /// For each transaction, a pacs.008 in UTF-8 with it alone and with the same [Content]. Its payee's bank thus sees
    /// no
    /// other's customers.
    ///
    /// @throws Invalid if they are too large
    public List<byte[]> cuttings() {
        var cuttings = new ArrayList<byte[]>();
        long bytes = 0;
        for (int i = 0; i < payments.size(); i++) {
            Element message = payments.get(i);
            List<Element> transactions = message.at("CdtTrfTxInf");
            Element header = message.at("GrpHdr").getFirst();
            for (Element transaction : transactions) {
                List<Element> parts =
                        transactions.size() == 1 ? message.children() : List.of(forOne(header), transaction);
                byte[] cutting = write(document.messages().get(i).version(), header.namespace(), parts);
                bytes += cutting.length;
                if (cutting.length > MAX_CUTTING_BYTES)
                    throw new Invalid(413, "too_large", "a transaction with its header may have 200 KiB");
                if (bytes > MAX_BYTES_IN_ALL) throw Pacs008.tooMany();
                cuttings.add(cutting);
            }
        }
        return cuttings;
    }

    private static Element forOne(Element header) {
        return header.holding(header.children().stream()
                .filter(child -> !TOTALS.contains(child.name()))
                .map(child -> child.name().equals("NbOfTxs") ? child.holding(List.of("1")) : child)
                .toList());
    }

    private static byte[] write(String version, String namespace, List<Element> parts) {
        var bytes = new ByteArrayOutputStream(2048);
        try {
            XmlOutput xml = XmlOutput.inNamespace(bytes, namespace).open("FIToFICstmrCdtTrf");
            for (Element part : parts) xml.copy(part, namespace);
            xml.finish();
        } catch (UncheckedIOException _) {
            throw Pacs008.malformed(null, "this " + version + " has a character that XML 1.0 cannot carry");
        }
        return bytes.toByteArray();
    }
}
