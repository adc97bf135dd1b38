package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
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

    private static final String[] BALANCE_TYPE = {"Tp", "CdOrPrtry", "Cd"};
    private static final String[] BALANCE_DATE = {"Dt", "Dt"};
    private static final String[] BOOKING_DATE = {"BookgDt", "Dt"};
    private static final String[] BALANCE_TIME = {"Dt", "DtTm"};
    private static final String[] BOOKING_TIME = {"BookgDt", "DtTm"};
    private static final String[] VALUE_TIME = {"ValDt", "DtTm"};
    private static final String[] STATUS = {"Sts", "Cd"};
    private static final int DIGEST_LENGTH = 12;
    private static final int MAX_ID_LENGTH = 35;

    private final XmlOutput xml;
    private final Spelling spelling;
    private final String currency;
    private final Kind kind;
    private final Statement statement;
    private final String date;
    private final CamtDetails details;
    private final CamtTransaction transactions;
    private final Times times = new Times();

    private CamtReport(
            XmlOutput xml,
            Kind kind,
            Statement statement,
            CamtDetails details,
            Spelling spelling,
            String currency,
            LocalDate date) {
        this.xml = xml;
        this.kind = kind;
        this.statement = statement;
        this.details = details;
        this.spelling = spelling;
        this.currency = currency;
        this.date = date.toString();
        transactions = new CamtTransaction(xml, spelling, details);
    }

    /// Writes only what the ledger has. The statement must have an account, since the schemas have no form for one
    /// without.
    ///
    /// @param date the business day's, since the ledger only numbers its days
    public static void write(
            OutputStream out, Kind kind, Statement statement, Spelling spelling, String currency, LocalDate date)
            throws IOException {
        try (var details = CamtDetails.of(statement, CamtDetails.Source.NONE)) {
            write(out, kind, statement, details, spelling, currency, date);
        }
    }

    /// The same with the details that were gathered for this statement.
    public static void write(
            OutputStream out,
            Kind kind,
            Statement statement,
            CamtDetails details,
            Spelling spelling,
            String currency,
            LocalDate date)
            throws IOException {
        var xml = new XmlOutput(out, kind.type + ".001.08").open(kind.message);
        var report = new CamtReport(xml, kind, statement, details, spelling, currency, date);
        xml.open("GrpHdr")
                .text("MsgId", report.idOf(statement.name(), details.digest()))
                .text("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .close();
        statement.accept(report);
        xml.newLine().finish();
    }

    /// The same for the same contents, and another for any other, so that a receiver can drop duplicates by it. What
    /// comes before the `T` depends on no details.
    private String idOf(String name, long digest) {
        String start = (kind == Kind.NOTIFICATION ? "N" : "") + name + "D" + date.replace("-", "");
        String end = "T" + HexFormat.of().toHexDigits(digest, DIGEST_LENGTH)
                + (statement.edition() == 0 ? "" : "R" + statement.edition());
        int room = MAX_ID_LENGTH - end.length();
        if (start.length() <= room) return start + end;
        return Ids.compact(UUID.nameUUIDFromBytes(start.getBytes(UTF_8))).substring(0, room) + end;
    }

    @Override
    public void begin(AccountId account, long opening, long closing) throws IOException {
        Day day = statement.day();
        boolean isWholeDay = kind == Kind.STATEMENT;
        String period = isWholeDay ? Long.toString(day.number()) : day.firstHeight() + "-" + day.lastHeight();
        CamtDetails.OfAccount its = details.nextAccount();
        xml.newLine().open(kind.part);
        xml.text("Id", idOf(period + "/" + account.bank() + "/" + account.number(), its.digest()));
        // It has no ElctrncSeqNb: an account is left out on a day without entries, and a gap means a lost statement.
        transactions.openAccount("Acct", account, its.iban(), currency);
        transactions.writeBank("Svcr", account.bank());
        xml.close();
        if (kind == Kind.NOTIFICATION) return;
        openBalance("OPBD", opening).nested(BALANCE_DATE, date).close();
        if (isWholeDay) openBalance("CLBD", closing).nested(BALANCE_DATE, date).close();
        else
            openBalance("ITBD", closing)
                    .nested(BALANCE_TIME, statement.readAt().toString())
                    .close();
    }

    @Override
    public void entry(FeedEntry entry) throws IOException {
        xml.newLine().open("Ntry").amount(currency, spelling.amount(entry.amount()));
        xml.text("CdtDbtInd", entry.payee() ? "CRDT" : "DBIT").nested(STATUS, "BOOK");
        String time = times.of(entry.timeMs());
        if (kind == Kind.STATEMENT || time.isEmpty()) xml.nested(BOOKING_DATE, date);
        else xml.nested(BOOKING_TIME, time);
        if (!time.isEmpty()) xml.nested(VALUE_TIME, time);
        xml.text("AcctSvcrRef", Ids.position(entry.height(), entry.index()));
        transactions.write(entry, details.nextText());
        xml.close();
    }

    @Override
    public void end(AccountId account, long closing) {
        xml.close();
    }

    private XmlOutput openBalance(String type, long balance) {
        xml.open("Bal").nested(BALANCE_TYPE, type).amount(currency, spelling.amount(balance));
        return xml.text("CdtDbtInd", "CRDT");
    }
}
