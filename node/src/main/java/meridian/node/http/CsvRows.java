package meridian.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.protocol.chain.Batch;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.Spelling;
import meridian.replica.ledger.Snapshot;
import meridian.replica.storage.StoredBlock;

/// Writes the rows of the exports. Every cell is a number, a UUID, a code or a checked name, so none needs quoting.
final class CsvRows {
    private final StringBuilder text = new StringBuilder();
    private final OutputStream out;
    private final Spelling spelling;

    CsvRows(OutputStream out, Spelling spelling) {
        this.out = out;
        this.spelling = spelling;
    }

    void balances(int chunks, BiConsumer<Integer, Snapshot.BalanceSink> accountsIn, boolean withLimits)
            throws IOException {
        text.append(withLimits ? "account,balance,limit\n" : "account,balance\n");
        for (int chunk = 0; chunk < chunks; chunk++) {
            accountsIn.accept(chunk, (bank, number, balance, flags) -> {
                account(bank, number).append(spelling.amount(balance));
                if (withLimits) text.append(',').append(limit(flags));
                text.append('\n');
            });
            flush();
        }
        flush();
    }

    /// What keeps an account from spending its whole balance, if anything does.
    private static String limit(int flags) {
        AccountState.Status status = AccountState.Status.ofFlags(flags);
        if (status != AccountState.Status.OPEN) return status.label();
        return (flags & AccountLeaf.HELD) == 0 ? "" : "held";
    }

    void beginTransfers() {
        text.append("height,index,id,from,to,amount,status,reason\n");
    }

    /// The index counts every operation that the block executed, also those of the kinds that have no row.
    void transfers(StoredBlock stored) throws IOException {
        List<Batch> batches = stored.block().batches();
        int index = 0;
        for (int position = 0; position < batches.size(); position++) {
            Outcomes outcomes = stored.results().batches().get(position).outcomes();
            var cursor = new OperationCursor(
                    batches.get(position).bank(), batches.get(position).operations());
            for (int i = 0; i < outcomes.size() && cursor.next(); i++) {
                transfer(stored.height(), index++, cursor, outcomes.get(i));
            }
        }
        flush();
    }

    private void transfer(long height, int index, OperationCursor operation, Outcome outcome) {
        if (operation.kind() != Kind.TRANSFER && operation.kind() != Kind.CANCEL) return;
        text.append(height)
                .append(',')
                .append(index)
                .append(',')
                .append(operation.id())
                .append(',');
        if (operation.kind() == Kind.CANCEL) text.append(",,");
        else {
            account(operation.bank(), AccountId.numberOf(operation.accountKey()));
            account(AccountId.bankOf(operation.counterpartyKey()), AccountId.numberOf(operation.counterpartyKey()));
            text.append(spelling.amount(operation.amount()));
        }
        text.append(',')
                .append(outcome.status())
                .append(',')
                .append(outcome.reason())
                .append('\n');
    }

    private StringBuilder account(int bank, long number) {
        return text.append(spelling.bank(bank)).append('-').append(number).append(',');
    }

    void flush() throws IOException {
        out.write(text.toString().getBytes(UTF_8));
        text.setLength(0);
    }
}
