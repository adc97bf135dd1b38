package meridian.testkit.iso;

import static org.junit.jupiter.api.Assumptions.assumingThat;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;

/// Writes pacs.008 as a bank would, and reads the answers with the JDK's own XML parser.
public final class IsoDocuments {
    private static final Path SCHEMAS = Path.of("../../shared/iso20022/xsd");

    private IsoDocuments() {}

    /// Whether [#select] validates. `IsoSchemasTest` is skipped if it does not, so that a run shows it.
    static boolean hasSchemas() {
        return Files.isDirectory(SCHEMAS);
    }

    private static Path fileOf(String schema) {
        Path common = SCHEMAS.resolve(schema + ".xsd");
        return Files.exists(common) ? common : SCHEMAS.resolveSibling("flows/xsd/" + schema + ".xsd");
    }

    public static String pacs008(String messageId, String... transactions) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>%s</MsgId><CreDtTm>2027-01-05T09:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs>
                <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
                %s</FIToFICstmrCdtTrf></Document>
                """.formatted(messageId, transactions.length, String.join("", transactions));
    }

    /// The accounts are in the ledger's spelling, and the agents are given by member id.
    public static String transaction(UUID uetr, String from, String to, String amount) {
        return """
                <CdtTrfTxInf><PmtId><EndToEndId>R&amp;D &lt;1&gt;</EndToEndId><UETR>%s</UETR></PmtId>
                <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
                <Dbtr/><DbtrAcct><Id>%s</Id></DbtrAcct><DbtrAgt><FinInstnId>%s</FinInstnId></DbtrAgt>
                <CdtrAgt><FinInstnId>%s</FinInstnId></CdtrAgt><Cdtr/><CdtrAcct><Id>%s</Id></CdtrAcct></CdtTrfTxInf>
                """.formatted(
                uetr, amount, account(from), member(from.substring(0, 3)), member(to.substring(0, 3)), account(to));
    }

    /// Of 1.00, from B01-1.
    public static String withNoUetr(String payee, String endToEnd) {
        return transaction(UUID.randomUUID(), "B01-1", payee, "1.00")
                .replaceFirst("<PmtId>.*</PmtId>", "<PmtId><EndToEndId>" + endToEnd + "</EndToEndId></PmtId>");
    }

    public static String account(String identifier) {
        return "<Othr><Id>" + identifier + "</Id></Othr>";
    }

    public static String member(String id) {
        return "<ClrSysMmbId><MmbId>" + id + "</MmbId></ClrSysMmbId>";
    }

    /// Each transaction's status and reason code, such as `RJCT AM04`.
    public static List<String> statuses(String pacs002) throws Exception {
        return select(pacs002, "pacs.002.001.10", "//TxInfAndSts", "concat(TxSts, ' ', StsRsnInf/Rsn/Cd)");
    }

    /// The same with the reason of each that is pending, such as `PDNG ask_former_bank`.
    public static List<String> statusesWithReasons(String pacs002) throws Exception {
        String value = "concat(TxSts, ' ', StsRsnInf/Rsn/Cd, self::*[TxSts = 'PDNG']/StsRsnInf/AddtlInf)";
        return select(pacs002, "pacs.002.001.10", "//TxInfAndSts", value);
    }

    /// The value of an expression at each of some nodes. It first validates the document, where the schemas are
    /// beside the checkout.
    public static List<String> select(String document, String schema, String nodes, String value) throws Exception {
        assumingThat(
                hasSchemas(),
                () -> SchemaFactory.newDefaultInstance()
                        .newSchema(fileOf(schema).toFile())
                        .newValidator()
                        .validate(new StreamSource(new StringReader(document))));
        var tree = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(new InputSource(new StringReader(document)));
        var path = XPathFactory.newDefaultInstance().newXPath();
        var values = new ArrayList<String>();
        for (Node node : path.evaluateExpression(nodes, tree, XPathNodes.class))
            values.add(path.evaluate(value, node).strip());
        return values;
    }
}
