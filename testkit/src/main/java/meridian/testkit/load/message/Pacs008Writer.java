package meridian.testkit.load.message;

import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.message.Dialect.Trait;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.message.Template.Gap;
import meridian.testkit.load.traffic.TransferFields;

/// Writes one bank's messages in its dialect. The same message has the same bytes each time, as a resend needs.
final class Pacs008Writer {
    private static final DateTimeFormatter STAMP = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");
    private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:";
    private static final int DATE_LENGTH = 10;

    private static final String FREE_TEXT = "<RmtInf><Ustrd>{TEXT}</Ustrd></RmtInf>";

    /// What may follow the creditor's account.
    private static final List<String> ENDS = List.of(
            FREE_TEXT,
            "<Purp><Cd>GDDS</Cd></Purp>" + FREE_TEXT,
            "<UltmtCdtr><Nm>{DEBTOR}</Nm></UltmtCdtr><Purp><Cd>SUPP</Cd></Purp>" + FREE_TEXT,
            "<RmtInf><Strd><CdtrRefInf><Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry><Issr>ISO</Issr></Tp>"
                    + "<Ref>RF18539007547034</Ref></CdtrRefInf><AddtlRmtInf>{TEXT}</AddtlRmtInf></Strd></RmtInf>",
            "");

    private final Script script;
    private final Spellings spellings;
    private final Instant start;
    private final String bankName;
    private final Dialect dialect;
    private final Wording wording;
    private final Template head;
    private final List<Template> transactions;
    private final Template tail;

    /// @param start of the run
    Pacs008Writer(Script script, Spellings spellings, int bank, Instant start) {
        this.script = script;
        this.spellings = spellings;
        this.start = start;
        bankName = spellings.banks().get(bank);
        dialect = Dialect.ofBank(bank);
        wording = dialect.has(Trait.REFERENCES) ? Wording.IN_ASCII : Wording.PLAIN;
        head = new Template(with(Trait.DECLARATION, "<?xml version=\"1.0\" encoding=\"UTF-8\"?>" + dialect.lineEnd())
                + with(Trait.ENVELOPE, "<Envelope>" + applicationHeader())
                + Template.laidOut(groupHeader(), dialect, 0));
        transactions = ENDS.stream()
                .map(end -> new Template(Template.laidOut(transaction(end), dialect, 2)))
                .toList();
        tail = new Template(
                Template.laidOut("</FIToFICstmrCdtTrf></Document>", dialect, 2) + with(Trait.ENVELOPE, "</Envelope>"));
    }

    void write(Range message, ByteBuf out) {
        String stamp =
                STAMP.format(start.plusNanos(script.dueNanos(message.first())).atOffset(dialect.zone()));
        writePart(head, message, message.first(), stamp, out);
        for (int payment = message.first(); payment < message.end(); payment++)
            writePart(transactions.get(script.wordingOf(payment) % transactions.size()), message, payment, stamp, out);
        tail.write(out, _ -> "");
    }

    private void writePart(Template part, Range message, int payment, String stamp, ByteBuf out) {
        TransferFields fields = script.describe(payment);
        int choice = script.wordingOf(payment);
        String tag = script.tagOf(payment);
        part.write(out, gap -> switch (gap) {
            case MESSAGE_ID -> script.messageIdOf(message);
            case STAMP -> stamp;
            case DATE -> stamp.substring(0, DATE_LENGTH);
            case COUNT -> Integer.toString(message.count());
            case TAG -> tag;
            case UETR -> new UUID(fields.idHigh, fields.idLow).toString();
            case AMOUNT -> amount(fields.amount);
            case PAYER_BANK -> bankName;
            case PAYEE_BANK -> spellings.banks().get(AccountId.bankOf(fields.to));
            case FROM -> spellings.format(AccountId.ofKey(fields.from));
            case TO -> spellings.format(AccountId.ofKey(fields.to));
            case DEBTOR -> wording.debtor(choice);
            case CREDITOR -> wording.creditor(choice);
            case TEXT -> wording.text(choice);
        });
    }

    private String amount(long minorUnits) {
        var amount = BigDecimal.valueOf(minorUnits, spellings.decimals());
        return (dialect.has(Trait.SHORT_AMOUNTS) ? amount.stripTrailingZeros() : amount).toPlainString();
    }

    private String applicationHeader() {
        return "<AppHdr xmlns=\"" + NAMESPACE + "head.001.001.02\">"
                + element("Fr", agent("FIId", Gap.PAYER_BANK))
                + element("To", agent("FIId", Gap.PAYEE_BANK))
                + "<BizMsgIdr>{MESSAGE_ID}</BizMsgIdr>"
                + element("MsgDefIdr", "pacs.008.001." + dialect.version())
                + "<CreDt>{STAMP}</CreDt></AppHdr>";
    }

    private String groupHeader() {
        return "<Document xmlns=\"" + NAMESPACE + "pacs.008.001." + dialect.version() + "\"><FIToFICstmrCdtTrf>"
                + "<GrpHdr><MsgId>{MESSAGE_ID}</MsgId><CreDtTm>{STAMP}</CreDtTm><NbOfTxs>{COUNT}</NbOfTxs>"
                + "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>";
    }

    private String transaction(String end) {
        return element(
                "CdtTrfTxInf",
                element(
                        "PmtId",
                        with(Trait.INSTR_ID, "<InstrId>I/{TAG}</InstrId>"),
                        element("EndToEndId", dialect.has(Trait.NO_END_TO_END_ID) ? "NOTPROVIDED" : "E2E-{TAG}"),
                        with(Trait.TX_ID, "<TxId>{TAG}</TxId>"),
                        with(Trait.UETR, "<UETR>{UETR}</UETR>")),
                element(
                        "PmtTpInf",
                        "<SvcLvl><Cd>SEPA</Cd></SvcLvl>",
                        with(Trait.INSTANT, "<LclInstrm><Cd>INST</Cd></LclInstrm>")),
                "<IntrBkSttlmAmt Ccy=\"" + spellings.currency() + "\">{AMOUNT}</IntrBkSttlmAmt>",
                "<IntrBkSttlmDt>{DATE}</IntrBkSttlmDt>",
                with(Trait.INSTANT, "<AccptncDtTm>{STAMP}</AccptncDtTm>"),
                "<ChrgBr>SLEV</ChrgBr>",
                with(Trait.ROUTE, agent("InstgAgt", Gap.PAYER_BANK) + agent("InstdAgt", Gap.PAYEE_BANK)),
                element(
                        "Dbtr",
                        "<Nm>{DEBTOR}</Nm>",
                        address("Große Mühlenstraße", "24217", "Schönberg", "DE"),
                        "<Id><OrgId><Othr><Id>HRB 204518</Id><SchmeNm><Cd>CUST</Cd></SchmeNm></Othr></OrgId></Id>"),
                "<DbtrAcct><Id><Othr><Id>{FROM}</Id></Othr></Id></DbtrAcct>",
                agent("DbtrAgt", Gap.PAYER_BANK),
                agent("CdtrAgt", Gap.PAYEE_BANK),
                element("Cdtr", "<Nm>{CREDITOR}</Nm>", address("Allée des Châtaigniers", "34500", "Béziers", "FR")),
                "<CdtrAcct><Id><Othr><Id>{TO}</Id></Othr></Id></CdtrAcct>",
                end);
    }

    private String address(String street, String postCode, String town, String country) {
        if (dialect.has(Trait.ADDRESS_LINES)) {
            List<String> lines = Stream.of(street + " 12", postCode + " " + town)
                    .map(line -> element("AdrLine", line))
                    .toList();
            return element("PstlAdr", element("Ctry", country), String.join("", lines));
        }
        return element(
                "PstlAdr",
                element("StrtNm", street),
                "<BldgNb>12</BldgNb>",
                element("PstCd", postCode),
                element("TwnNm", town),
                element("Ctry", country));
    }

    private String agent(String name, Gap bank) {
        String id = dialect.has(Trait.OTHER_AGENTS)
                ? "<Othr><Id>bank:{" + bank + "}</Id></Othr>"
                : "<ClrSysMmbId><MmbId>{" + bank + "}</MmbId></ClrSysMmbId>";
        return element(name, element("FinInstnId", id));
    }

    private String with(Trait trait, String xml) {
        return dialect.has(trait) ? xml : "";
    }

    private static String element(String name, String... content) {
        return "<" + name + ">" + String.join("", content) + "</" + name + ">";
    }
}
