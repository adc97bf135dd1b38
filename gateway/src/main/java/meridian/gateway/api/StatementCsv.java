package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Locale;
import meridian.client.day.Statement;
import meridian.gateway.iso.Times;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Spelling;

/// Writes a statement as CSV: for each account an opening row, its entries, and a closing row. No cell is free text,
/// so none needs quoting or can be a formula.
final class StatementCsv implements Statement.Visitor {
    private static final String HEADER = "account,event,height,index,id,counterparty,change,balance,reference,time\n";

    private final Writer out;
    private final Spelling spelling;
    private final Times times = new Times();
    private String account = "";

    private StatementCsv(Writer out, Spelling spelling) {
        this.out = out;
        this.spelling = spelling;
    }

    static void write(OutputStream bytes, Statement statement, Spelling spelling) throws IOException {
        var out = new BufferedWriter(new OutputStreamWriter(bytes, UTF_8), 1 << 16);
        out.write(HEADER);
        statement.accept(new StatementCsv(out, spelling));
        out.flush();
    }

    @Override
    public void begin(AccountId id, long opening, long closing) throws IOException {
        account = spelling.account(id);
        writeBalance("opening", opening);
    }

    @Override
    public void entry(FeedEntry entry) throws IOException {
        out.write(String.join(
                ",",
                account,
                entry.event().name().toLowerCase(Locale.ROOT),
                Long.toString(entry.height()),
                Integer.toString(entry.index()),
                entry.id().toString(),
                spelling.account(entry.counterparty()),
                spelling.amount(entry.change()),
                spelling.amount(entry.balance()),
                entry.reference().hex(),
                times.of(entry.timeMs())));
        out.write('\n');
    }

    @Override
    public void end(AccountId id, long closing) throws IOException {
        writeBalance("closing", closing);
    }

    private void writeBalance(String event, long balance) throws IOException {
        out.write(account + "," + event + ",,,,,," + spelling.amount(balance) + ",,\n");
    }
}
