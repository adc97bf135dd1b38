package meridian.testkit.load.traffic;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Transfers from a CSV file with the columns `at_ms,id,from,to,amount`.
public final class ReplayTraffic implements Traffic {
    private static final Columns COLUMNS =
            Columns.needing("at_ms", "id", "from", "to", "amount").allowing("currency");
    private static final Pattern MILLIS = Pattern.compile("[0-9]{1,9}(\\.[0-9]+)?");

    private record Row(long dueNanos, long idHigh, long idLow, long from, long to, long amount) {}

    private final List<List<Row>> byBank = new ArrayList<>();

    /// Leaves out the rows that are due after `limitNanos`. Rows that are due together keep the file's order.
    public ReplayTraffic(Path file, Spellings spellings, long limitNanos) throws IOException {
        spellings.banks().forEach(_ -> byBank.add(new ArrayList<>()));
        var points = new Points();
        CsvInput.read(file, COLUMNS.summing("amount", spellings::balance, false), cells -> {
            points.see(cells);
            if (!spellings.isOurCurrency(cells.text("currency"))) throw cells.failure("not in " + spellings.currency());
            UUID id = cells.get("id", Spellings::id);
            var row = new Row(
                    cells.get("at_ms", ReplayTraffic::nanos),
                    id.getMostSignificantBits(),
                    id.getLeastSignificantBits(),
                    cells.get("from", spellings::account).key(),
                    cells.get("to", spellings::account).key(),
                    cells.get("amount", spellings::amount));
            if (row.dueNanos <= limitNanos)
                byBank.get(AccountId.bankOf(row.from)).add(row);
        });
        points.requireDecimal();
        byBank.forEach(rows -> rows.sort(Comparator.comparingLong(Row::dueNanos)));
    }

    /// A time such as `3.750` may be in thousands, unless another time in the file has a point that cannot be.
    private static final class Points {
        private static final Pattern THOUSANDS = Pattern.compile("[1-9][0-9]{0,2}\\.[0-9]{3}");

        private @Nullable RuntimeException doubt;
        private boolean isDecimal;

        void see(CsvInput.Row row) {
            String time = row.text("at_ms");
            if (isDecimal || time.indexOf('.') < 0) return;
            isDecimal = !THOUSANDS.matcher(time).matches();
            if (doubt == null)
                doubt = row.failure("at_ms " + time + " is ambiguous; write whole milliseconds, with no point");
        }

        void requireDecimal() {
            if (doubt != null && !isDecimal) throw doubt;
        }
    }

    private static long nanos(String millis) {
        if (MILLIS.matcher(millis).matches())
            return new BigDecimal(millis).movePointRight(6).longValue();
        throw new IllegalArgumentException("a time is milliseconds from the start, such as 1500");
    }

    public long total() {
        return byBank.stream().mapToLong(List::size).sum();
    }

    public long lastDueNanos() {
        return byBank.stream()
                .mapToLong(rows -> rows.isEmpty() ? 0 : rows.getLast().dueNanos)
                .max()
                .orElse(0);
    }

    @Override
    public int banks() {
        return byBank.size();
    }

    @Override
    public int count(int bank) {
        return byBank.get(bank).size();
    }

    @Override
    public long dueNanos(int bank, int sequence) {
        return byBank.get(bank).get(sequence).dueNanos;
    }

    @Override
    public void describe(int bank, int sequence, TransferFields into) {
        Row row = byBank.get(bank).get(sequence);
        into.idHigh = row.idHigh;
        into.idLow = row.idLow;
        into.from = row.from;
        into.to = row.to;
        into.amount = row.amount;
    }

    @Override
    public boolean mayRepeatIds() {
        return true;
    }

    @Override
    public int sequenceOf(int bank, long idHigh, long idLow) {
        return -1;
    }
}
