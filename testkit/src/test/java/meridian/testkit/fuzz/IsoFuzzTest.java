package meridian.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import meridian.client.Status;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.testkit.iso.IsoDocuments;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Mutations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// ISO 20022 documents, from the bytes of a pacs.008 to those of its pacs.002, and the table of identifiers.
class IsoFuzzTest {
    private static final Pattern TEXT = Pattern.compile("(?<=>)[^<>]+(?=<)|(?<==\")[^\"]*");
    private static final Pattern ELEMENT = Pattern.compile("<([\\w:]+)[^<>]*>.*?</\\1>", Pattern.DOTALL);
    private static final List<String> ODD_TEXTS = List.of(
            "",
            " ",
            "0",
            "-1",
            "+1",
            "1.",
            ".5",
            "1,50",
            "0.001",
            "1e3",
            "1E999999999",
            "92233720368547758.08",
            "9".repeat(400),
            "١٢٣",
            "&#x1F4B6;".repeat(40),
            "&#0;",
            "&unknown;",
            "<![CDATA[]]>]]>",
            "1<!-- -->2",
            "<a/>",
            "<a>".repeat(200),
            "x".repeat(5000),
            "B01-281474976710656",
            "B99-1",
            "2027-02-30",
            "+999999999-01-01T00:00:00Z");
    private static final String DIRECTORY = """
            type,identifier,target
            bic,ALDRDEFF,B01
            member,30004,B02
            iban,DE89 3704 0044 0532 0130 00,B01-1
            account,"0042",B02-2
            """;

    @TempDir
    Path folder;

    @Test
    void everyDocumentThatIsTakenHasExactAmountsAndAWellFormedReport() throws Exception {
        var translator = new Translator(
                directoryOf(DIRECTORY.getBytes(UTF_8)),
                Payers.of(CONSORTIUM.genesis()),
                Route.INSTANT_LIMIT,
                Long.MAX_VALUE / 2);
        var reports = DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder();

        Fuzzer.run(documents(), IsoFuzzTest::changed, Invalid.class, input -> {
            Document document = Pacs008.read(new ByteArrayInputStream(input), 10);
            List<Payment> payments = translator.translate(document.messages());
            payments.forEach(IsoFuzzTest::assertExact);
            var report = new ByteArrayOutputStream();
            Pacs002.write(
                    report,
                    document.unhandled(),
                    payments,
                    Collections.nCopies(
                            payments.size(), Settlement.uncertified(UUID.randomUUID(), Status.PENDING, "not_sent")));
            var statuses = reports.parse(new ByteArrayInputStream(report.toByteArray()))
                    .getElementsByTagName("TxSts");
            assertEquals(payments.size(), statuses.getLength());
        });
    }

    @Test
    void directories() {
        Fuzzer.text(Fuzzer.bytes(DIRECTORY), Invalid.class, this::directoryOf);
    }

    private Directory directoryOf(byte[] rows) throws Exception {
        return Directory.read(
                Files.write(folder.resolve(Directory.NAME), rows),
                CONSORTIUM.genesis().roster());
    }

    private static void assertExact(Payment payment) {
        Instruction read = payment.instruction();
        if (read.obstacle() != null) return;
        var transfer = new Operation.Transfer(
                read.identity().id(CONSORTIUM.genesis().roster()),
                requireNonNull(read.from()),
                requireNonNull(read.to()),
                read.amount());
        assertEquals(
                0,
                BigDecimal.valueOf(transfer.amount(), 2)
                        .compareTo(payment.transaction().amount()));
        assertTrue(transfer.amount() > 0);
        Operations.pack(transfer.from().bank(), List.of(transfer));
    }

    private static List<byte[]> documents() {
        String one = IsoDocuments.transaction(
                UUID.fromString("3f2c1a9e-7b4d-4c6a-9e1f-0a1b2c3d4e5f"), "B01-1", "B02-2", "12.50");
        String byIban = one.replaceFirst("<UETR>.*</UETR>", "<TxId>T1</TxId>")
                .replace(IsoDocuments.account("B01-1"), "<IBAN>DE89370400440532013000</IBAN>")
                .replace(IsoDocuments.member("B01"), "<BICFI>ALDRDEFFXXX</BICFI>");
        String withTotals = IsoDocuments.pacs008("M2", one, byIban)
                .replace(
                        "</NbOfTxs>",
                        "</NbOfTxs><CtrlSum>25</CtrlSum><TtlIntrBkSttlmAmt Ccy=\"EUR\">25.00</TtlIntrBkSttlmAmt>");
        return Fuzzer.bytes(
                IsoDocuments.pacs008("M1", one),
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Envelope><AppHdr><Fr>A</Fr></AppHdr>" + withTotals
                        + "</Envelope>");
    }

    /// Most changes keep the document well-formed, so that they reach our code and not only the XML library's.
    private static byte[] changed(byte[] document, Dice dice) {
        if (dice.chance(0.2)) return Mutations.of(document, dice);
        String xml = new String(document, UTF_8);
        boolean ofText = dice.chance(0.7);
        var matcher = (ofText ? TEXT : ELEMENT).matcher(xml);
        if (xml.isEmpty() || !matcher.find(dice.nextInt(xml.length()))) return document;
        MatchResult old = matcher.toMatchResult();
        String other = ofText ? dice.pick(ODD_TEXTS) : old.group().repeat(2 * dice.nextInt(2));
        return (xml.substring(0, old.start()) + other + xml.substring(old.end())).getBytes(UTF_8);
    }
}
