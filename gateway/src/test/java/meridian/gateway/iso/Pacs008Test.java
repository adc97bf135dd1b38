package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.iso.Message.Party;
import meridian.gateway.iso.Message.Transaction;
import meridian.gateway.json.Invalid;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Pacs008Test {
    private static final Path SHARED = Path.of("../../shared/iso20022");
    private static final String ONE = message("M1", transaction("E1", "10.00"));

    @Test
    void everyPublicSampleIsReadAsExpected() throws IOException {
        assumeTrue(Files.isDirectory(SHARED), "the samples are not beside the checkout");
        var format = CSVFormat.TDF
                .builder()
                .setHeader()
                .setIgnoreSurroundingSpaces(false)
                .get();
        try (var rows = CSVParser.parse(SHARED.resolve("expected.tsv"), UTF_8, format)) {
            for (CSVRecord row : rows) {
                Message message = read(Files.readAllBytes(
                                SHARED.resolve("samples").resolve(row.get("file"))))
                        .getFirst();
                columnsOf(message, Integer.parseInt(row.get("tx_index")))
                        .forEach((column, value) ->
                                assertEquals(row.get(column), value, row.get("file") + " " + column));
            }
            assertTrue(rows.getRecordNumber() > 0);
        }
    }

    private static Map<String, String> columnsOf(Message message, int number) {
        Transaction read = message.transactions().get(number - 1);
        int decimals = Currency.getInstance(read.currency()).getDefaultFractionDigits();
        return Map.ofEntries(
                Map.entry("version", message.version()),
                Map.entry("msg_id", message.id()),
                Map.entry("tx_count", "" + message.transactions().size()),
                Map.entry("instr_id", read.references().instruction()),
                Map.entry("end_to_end_id", read.references().endToEnd()),
                Map.entry("tx_id", read.references().transaction()),
                Map.entry("uetr", Ids.uetr(read.identity().formerId())),
                Map.entry("currency", read.currency()),
                Map.entry("amount", read.amount().toPlainString()),
                Map.entry("minor_units", read.amount().movePointRight(decimals).toPlainString()),
                Map.entry("settlement_date", read.settlementDate()),
                Map.entry("debtor_agent", agent(read.debtor())),
                Map.entry("debtor_account", account(read.debtor())),
                Map.entry("creditor_agent", agent(read.creditor())),
                Map.entry("creditor_account", account(read.creditor())));
    }

    private static String agent(Party party) {
        if (!party.bic().isEmpty()) return "BIC:" + party.bic();
        return party.memberId().isEmpty() ? "OTHR:" + party.otherAgent() : "MMB:" + party.memberId();
    }

    private static String account(Party party) {
        if (party.account().isEmpty()) return "";
        return (party.iban().isEmpty() ? "OTHR:" : "IBAN:") + party.account();
    }

    @Test
    void aResendGetsTheSameIdWhateverItsEnvelopeEncodingOrNeighbours() {
        List<UUID> id = ids(ONE);
        assertEquals(id, ids("<Envelope><AppHdr><MsgId>other</MsgId></AppHdr>" + ONE + "</Envelope>"));
        assertEquals(id, ids(ONE.replace("10.00", "11.00").replace(".001.08", ".001.02")));
        assertEquals(
                id.getFirst(),
                read(ONE.getBytes(UTF_16))
                        .getFirst()
                        .transactions()
                        .getFirst()
                        .identity()
                        .formerId());
        assertEquals(
                id.getFirst(),
                ids(message("M1", transaction("E0", "1"), transaction("E1", "10.00")))
                        .getLast());
    }

    /// Were this to change, a file that is sent again after an upgrade would be paid again.
    @Test
    void theDerivationOfIdsIsFixed() {
        assertEquals("064335e9-08ef-8dba-b2cb-fbf4ae3fac3e", ids(ONE).getFirst().toString());
    }

    @Test
    void aRepeatedEndToEndIdIsAnotherPayment() {
        List<UUID> twins = ids(message("M1", transaction("NOTPROVIDED", "1"), transaction("NOTPROVIDED", "1")));
        assertNotEquals(twins.getFirst(), twins.getLast());
        assertNotEquals(ids(ONE), ids(ONE.replace("M1", "M2")));
    }

    @Test
    void oneTransactionsFieldsDoNotCarryOverToTheNext() {
        String first = transaction("E1", "1").replace("</PmtId>", "<UETR>" + UUID.randomUUID() + "</UETR></PmtId>");
        String second = transaction("E2", "2").replaceAll("<CdtrAcct>.*</CdtrAcct>", "");
        Transaction last = read(message("M1", first, second).getBytes(UTF_8))
                .getFirst()
                .transactions()
                .getLast();
        assertEquals(
                List.of("", ""),
                List.of(last.references().uetr(), last.creditor().account()));
    }

    @Test
    void noEntityIsResolved(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("entity"), "FROM-THE-FILE");
        String using = ONE.replace("M1", "&e;");
        assertRefused("<!DOCTYPE Document [<!ENTITY e SYSTEM '" + file.toUri() + "'>]>" + using, "DOCTYPE");
        assertRefused("<!DOCTYPE Document SYSTEM '" + file.toUri() + "'>" + ONE, "DOCTYPE");
        assertRefused(using, "Undeclared general entity");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        10.00             | 1,250.00                    | not a plain number
        10.00             | 1E3                         | not a plain number
        10.00             | -10.00                      | not a plain number
        Ccy="EUR"         | ''                          | needs a Ccy
        <NbOfTxs>1        | <NbOfTxs>2                  | NbOfTxs is 2
        <MsgId>M1</MsgId> | ''                          | MsgId is missing
        </PmtId>          | <UETR>1-2-3-4-5</UETR></PmtId> | not a UUID
        </PmtId>          | </PmtId><IntrBkSttlmAmt Ccy="EUR">9</IntrBkSttlmAmt> | given twice
        E1                | E12345678901234567890123456789012345 | longer than 35
        pacs.008          | camt.056                    | this is a camt.056
        FIToFICstmrCdtTrf | Other                       | no pacs.008
        """)
    void aMalformedMessageIsRefusedWithItsCause(String part, String replacement, String cause) {
        assertRefused(ONE.replace(part, replacement), cause);
    }

    @Test
    void aDocumentThatIsCutShortAnywhereYieldsNothing() {
        byte[] whole = ("<Envelope>" + ONE + ONE + "</Envelope>").getBytes(UTF_8);
        assertEquals(2, read(whole).size());
        for (int length = 0; length < whole.length; length++) {
            byte[] part = Arrays.copyOf(whole, length);
            assertThrows(Invalid.class, () -> read(part));
        }
    }

    @Test
    void aClearingFileYieldsItsPaymentsAndNamesItsOtherMessages() {
        String bulk = ONE.replaceAll("</?Document[^>]*>", "")
                .replace(
                        "<FIToFICstmrCdtTrf",
                        "<f:FIToFICstmrCdtTrf xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'")
                .replace("</FIToFICstmrCdtTrf", "</f:FIToFICstmrCdtTrf");
        String recall = "<f:FIToFIPmtCxlReq xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'>"
                + "<Assgnmt><Id>R1</Id></Assgnmt>" + ONE + "</f:FIToFIPmtCxlReq>";
        String file = "<f:File xmlns:f='urn:example'>" + bulk + recall + "<PmtRtr>" + ONE + "</PmtRtr></f:File>";
        Document read = Pacs008.read(new ByteArrayInputStream(file.getBytes(UTF_8)), 10);
        assertEquals(
                List.of("pacs.008.001.08"),
                read.messages().stream().map(Message::version).toList());
        assertEquals(
                List.of(new Document.Unhandled("camt.056.001.08", "R1"), new Document.Unhandled("pacs.004", "M1")),
                read.unhandled());
        assertRefused("<AppHdr/>" + ONE, "needs one root element");
    }

    @Test
    void aLengthIsCountedInCharacters() {
        assertEquals(1, ids(ONE.replace("E1", "𠮷".repeat(35))).size());
        assertRefused(ONE.replace("E1", "𠮷".repeat(36)), "longer than 35");
    }

    @Test
    void sizeAndDepthAreBounded() {
        assertRefused("<Envelope>" + ONE.repeat(11) + "</Envelope>", "too many transactions");
        assertRefused("<a>".repeat(200) + ONE + "</a>".repeat(200), "Depth");
    }

    @Test
    void aWrongControlSumIsNoticed() {
        assertTrue(
                read(ONE.replace("</GrpHdr>", "<CtrlSum>10</CtrlSum></GrpHdr>").getBytes(UTF_8))
                        .getFirst()
                        .totalsAgree());
        assertFalse(read(ONE.replace("</GrpHdr>", "<CtrlSum>10.01</CtrlSum></GrpHdr>")
                        .getBytes(UTF_8))
                .getFirst()
                .totalsAgree());
    }

    private static void assertRefused(String document, String cause) {
        String said = assertThrows(Invalid.class, () -> ids(document)).explanation();
        assertTrue(said.contains(cause), said);
    }

    @Test
    void theStandardsOwnEnvelopeIsRead() {
        String plain = message("m", transaction("e", "1"));
        String envelope = """
                <BizMsgEnvlp xmlns="urn:iso:std:iso:20022:tech:xsd:nvlp.001.001.01">
                <Hdr><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"/></Hdr><Doc>%s</Doc></BizMsgEnvlp>
                """.formatted(plain);
        assertEquals(ids(plain), ids(envelope));
    }

    @Test
    void aRunOfAccentsThatWouldBeSlowToNormaliseIsRefused() {
        String named = message("m", transaction("e", "1")).replace("<CdtrAcct>", "<Cdtr><Nm>%s</Nm></Cdtr><CdtrAcct>");
        String most = "a" + "\u0301".repeat(15) + "\u0316".repeat(15);
        assertEquals(1, ids(named.formatted(most.repeat(3))).size());
        for (String more : List.of("\u0316", "\uFF9E", Character.toString(0x1D165))) {
            assertThrows(Invalid.class, () -> ids(named.formatted(most + more)));
        }
    }

    @Test
    void everyTimeThatTheSchemaAllowsIsClear() {
        assertEquals(
                Instant.parse("2027-01-05T23:00:00Z").toEpochMilli(),
                Period.of("", "", "", List.of("2027-01-05T24:00:00+01:00")).untilMs());
        assertEquals(
                Instant.parse("2027-01-05T10:00:00.123Z").toEpochMilli(),
                Period.of("", "", "", List.of("2027-01-05T10:00:00.1234567891Z"))
                        .untilMs());
    }

    private static List<UUID> ids(String document) {
        return read(document.getBytes(UTF_8)).stream()
                .flatMap(message -> message.transactions().stream())
                .map(transaction -> transaction.identity().formerId())
                .toList();
    }

    private static List<Message> read(byte[] document) {
        return Pacs008.read(new ByteArrayInputStream(document), 10).messages();
    }

    private static String message(String id, String... transactions) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>%s</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>\
                """.formatted(id, transactions.length, String.join("", transactions));
    }

    private static String transaction(String endToEndId, String amount) {
        return """
                <CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>
                <CdtrAcct><Id><Othr><Id>B02-1</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                """.formatted(endToEndId, amount);
    }
}
