package meridian.gateway.iso;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import meridian.client.day.Statement;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Spelling;

/// Writes a statement as camt.053.001.08, with a `Stmt` for each account.
public final class Camt053 implements Statement.Visitor {
    private static final String[] ACCOUNT = {"Id", "Othr", "Id"};
    private static final String[] DEBTOR = {"RltdPties", "DbtrAcct", "Id", "Othr", "Id"};
    private static final String[] CREDITOR = {"RltdPties", "CdtrAcct", "Id", "Othr", "Id"};
    private static final String[] BALANCE_TYPE = {"Tp", "CdOrPrtry", "Cd"};
    private static final String[] BALANCE_DATE = {"Dt", "Dt"};
    private static final String[] BOOKING_DATE = {"BookgDt", "Dt"};
    private static final String[] STATUS = {"Sts", "Cd"};
    private static final String[] CODE = {"BkTxCd", "Prtry", "Cd"};
    private static final String ID_TYPE = "LedgerId";
    private static final int MAX_ACCOUNT_LENGTH = 34;

    private final XmlOutput xml;
    private final Spelling spelling;
    private final String currency;
    private final long day;
    private final String date;

    private Camt053(XmlOutput xml, Spelling spelling, String currency, long day, LocalDate date) {
        this.xml = xml;
        this.spelling = spelling;
        this.currency = currency;
        this.day = day;
        this.date = date.toString();
    }

    /// The statement must have an account, since the schema has no form for one without.
    ///
    /// @param date on which everything is booked, since the ledger only numbers its days
    public static void write(OutputStream out, Statement statement, Spelling spelling, String currency, LocalDate date)
            throws IOException {
        long day = statement.day().number();
        var xml = new XmlOutput(out, "camt.053.001.08").open("BkToCstmrStmt");
        xml.open("GrpHdr")
                .text("MsgId", statement.name())
                .text("CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .close();
        statement.accept(new Camt053(xml, spelling, currency, day, date));
        xml.newLine().finish();
    }

    @Override
    public void begin(AccountId account, long opening, long closing) {
        xml.newLine().open("Stmt").text("Id", day + "/" + account.bank() + "/" + account.number());
        xml.text("ElctrncSeqNb", Long.toString(day));
        xml.open("Acct")
                .nested(ACCOUNT, identifier(account))
                .text("Ccy", currency)
                .close();
        writeBalance("OPBD", opening);
        writeBalance("CLBD", closing);
    }

    @Override
    public void entry(FeedEntry entry) {
        xml.newLine().open("Ntry").amount(currency, spelling.amount(entry.amount()));
        xml.text("CdtDbtInd", entry.payee() ? "CRDT" : "DBIT").nested(STATUS, "BOOK");
        xml.nested(BOOKING_DATE, date).text("AcctSvcrRef", Ids.position(entry.height(), entry.index()));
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

    private void writeBalance(String type, long balance) {
        xml.open("Bal").nested(BALANCE_TYPE, type).amount(currency, spelling.amount(balance));
        xml.text("CdtDbtInd", "CRDT").nested(BALANCE_DATE, date).close();
    }

    /// Where a long name would not fit, the bank is given by its index.
    private String identifier(AccountId account) {
        String usual = spelling.account(account);
        return usual.length() <= MAX_ACCOUNT_LENGTH ? usual : account.format("#" + account.bank());
    }
}
