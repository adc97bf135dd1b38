package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import meridian.client.day.Day;
import meridian.client.day.Statement;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Spelling;

/// Writes a statement in one of the three forms of ISO 20022, which differ only around the entries.
public final class CamtReport implements Statement.Visitor {
    /// Each is version 001.08.
    public enum Kind {
        /// The open day so far, with its balances.
        REPORT("camt.052", "BkToCstmrAcctRpt", "Rpt"),
        /// A closed day.
        STATEMENT("camt.053", "BkToCstmrStmt", "Stmt"),
        /// Debits and credits alone.
        NOTIFICATION("camt.054", "BkToCstmrDbtCdtNtfctn", "Ntfctn");

        private final String type;
        private final String message;
        private final String part;

        Kind(String type, String message, String part) {
            this.type = type;
            this.message = message;
            this.part = part;
        }

        public String type() {
            return type;
        }
    }

    private static final String[] ACCOUNT = {"Id", "Othr", "Id"};
    private static final String[] DEBTOR = {"RltdPties", "DbtrAcct", "Id", "Othr", "Id"};
    private static final String[] CREDITOR = {"RltdPties", "CdtrAcct", "Id", "Othr", "Id"};
    private static final String[] BALANCE_TYPE = {"Tp", "CdOrPrtry", "Cd"};
    private static final String[] BALANCE_DATE = {"Dt", "Dt"};
    private static final String[] BOOKING_DATE = {"BookgDt", "Dt"};
    private static final String[] BALANCE_TIME = {"Dt", "DtTm"};
    private static final String[] BOOKING_TIME = {"BookgDt", "DtTm"};
    private static final String[] VALUE_TIME = {"ValDt", "DtTm"};
    private static final String[] STATUS = {"Sts", "Cd"};
    private static final String[] CODE = {"BkTxCd", "Prtry", "Cd"};
    private static final String ID_TYPE = "LedgerId";
    private static final int MAX_ACCOUNT_LENGTH = 34;
    private static final int MAX_ID_LENGTH = 35;

    private final XmlOutput xml;
    private final Spelling spelling;
    private final String currency;
    private final Kind kind;
    private final Statement statement;
    private final String date;
    private final Times times = new Times();

    private CamtReport(
            XmlOutput xml, Kind kind, Statement statement, Spelling spelling, String currency, LocalDate date) {
        this.xml = xml;
        this.kind = kind;
        this.statement = statement;
        this.spelling = spelling;
        this.currency = currency;
        this.date = date.toString();
    }

    /// The statement must have an account, since the schemas have no form for one without.
    ///
    /// @param date the business day's, since the ledger only numbers its days
    public static void write(
            OutputStream out, Kind kind, Statement statement, Spelling spelling, String currency, LocalDate date)
            throws IOException {
        var xml = new XmlOutput(out, kind.type + ".001.08").open(kind.message);
        var report = new CamtReport(xml, kind, statement, spelling, currency, date);
        xml.open("GrpHdr")
                .text("MsgId", report.idOf(statement.name()))
                .text("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .close();
        statement.accept(report);
        xml.newLine().finish();
    }

    /// The same for the same contents, and another for any other, so that a receiver can drop duplicates by it.
    private String idOf(String name) {
        String id = (kind == Kind.NOTIFICATION ? "N" : "") + name + "D" + date.replace("-", "");
        String edition = statement.edition() == 0 ? "" : "R" + statement.edition();
        int room = MAX_ID_LENGTH - edition.length();
        if (id.length() <= room) return id + edition;
        String digest = Ids.compact(UUID.nameUUIDFromBytes(id.getBytes(UTF_8)));
        return digest.substring(0, Math.min(room, digest.length())) + edition;
    }

    @Override
    public void begin(AccountId account, long opening, long closing) {
        Day day = statement.day();
        boolean isWholeDay = kind == Kind.STATEMENT;
        String period = isWholeDay ? Long.toString(day.number()) : day.firstHeight() + "-" + day.lastHeight();
        xml.newLine().open(kind.part).text("Id", idOf(period + "/" + account.bank() + "/" + account.number()));
        // It has no ElctrncSeqNb: an account is left out on a day without entries, and a gap means a lost statement.
        xml.open("Acct")
                .nested(ACCOUNT, identifier(account))
                .text("Ccy", currency)
                .close();
        if (kind == Kind.NOTIFICATION) return;
        openBalance("OPBD", opening).nested(BALANCE_DATE, date).close();
        if (isWholeDay) openBalance("CLBD", closing).nested(BALANCE_DATE, date).close();
        else
            openBalance("ITBD", closing)
                    .nested(BALANCE_TIME, statement.readAt().toString())
                    .close();
    }

    @Override
    public void entry(FeedEntry entry) {
        xml.newLine().open("Ntry").amount(currency, spelling.amount(entry.amount()));
        xml.text("CdtDbtInd", entry.payee() ? "CRDT" : "DBIT").nested(STATUS, "BOOK");
        String time = times.of(entry.timeMs());
        if (kind == Kind.STATEMENT || time.isEmpty()) xml.nested(BOOKING_DATE, date);
        else xml.nested(BOOKING_TIME, time);
        if (!time.isEmpty()) xml.nested(VALUE_TIME, time);
        xml.text("AcctSvcrRef", Ids.position(entry.height(), entry.index()));
        xml.nested(CODE, entry.event().name()).open("NtryDtls").open("TxDtls").open("Refs");
        String uetr = Ids.uetr(entry.id());
        // TxId would be taken for the sender's own, which the ledger never sees.
        if (uetr.isEmpty())
            xml.open("Prtry")
                    .text("Tp", ID_TYPE)
                    .text("Ref", Ids.compact(entry.id()))
                    .close();
        else xml.text("UETR", uetr);
        xml.close();
        if (entry.event() != FeedEntry.Event.ISSUE && entry.event() != FeedEntry.Event.REDEEM) {
            xml.nested(entry.payee() ? DEBTOR : CREDITOR, identifier(entry.counterparty()));
        }
        xml.text("AddtlTxInf", entry.reference().hex()).close().close().close();
    }

    @Override
    public void end(AccountId account, long closing) {
        xml.close();
    }

    private XmlOutput openBalance(String type, long balance) {
        xml.open("Bal").nested(BALANCE_TYPE, type).amount(currency, spelling.amount(balance));
        return xml.text("CdtDbtInd", "CRDT");
    }

    /// Where a long name would not fit, the bank is given by its index.
    private String identifier(AccountId account) {
        String usual = spelling.account(account);
        return usual.length() <= MAX_ACCOUNT_LENGTH ? usual : account.format("#" + account.bank());
    }
}
