package meridian.gateway.csv;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Finds a row whose text has an unquoted separator, and which leaves out as many cells at its end. Its count of cells
/// is right, and under `#note,amount,#checked` the cells `Invoices 12,13,75.50` would pay 13.
///
/// A file whose rows are all whole is read as it stands. Where some row leaves cells out, none may have a second
/// reading: with longer texts, and an id, account or amount in each needed column. A control total rules out only the
/// readings of another amount.
final class ShiftedCells {
    private static final Pattern TIME_MS = Pattern.compile("[0-9]{13}");

    /// Ids, accounts, numbers, and all else.
    private static final List<Pattern> SHAPES = List.of(
            Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
            Pattern.compile("\\p{Alpha}\\w*-[0-9]+"),
            Pattern.compile("[0-9]+([.,][0-9]+)?"));

    private final List<String> names;
    private final String separator;
    private final Columns columns;
    private final int firstText;
    private final int lastNeeded;
    private final boolean shiftsOnlyOne;
    private final int width;
    private boolean hasShortRow;
    private @Nullable MalformedException doubt;

    ShiftedCells(Header header, Columns columns) {
        this.columns = columns;
        names = header.names();
        width = header.namedWidth();
        separator = header.format().getDelimiterString();
        lastNeeded = columns.required().stream().mapToInt(names::indexOf).max().orElseThrow();
        firstText =
                IntStream.range(0, lastNeeded).filter(this::isText).findFirst().orElse(-1);
        shiftsOnlyOne = columns.required().stream()
                        .filter(name -> names.indexOf(name) > firstText)
                        .count()
                == 1;
    }

    void see(CsvInput.Row row, CSVRecord cells) {
        hasShortRow |= cells.size() < width;
        int mostShift = cells.size() - 1 - lastNeeded;
        // The shape of a directory's cell does not show whether it could stand in another column.
        if (doubt != null || firstText < 0 || mostShift <= 0 || !columns.kinds().isEmpty()) return;
        // By how many cells the columns so far can have been pushed along.
        var shifts = new BitSet();
        int suspect = firstText;
        for (int column = firstText; column <= lastNeeded; column++) {
            String cell = Cells.trim(cells.get(column));
            if (isText(column)) {
                if (shifts.isEmpty()) suspect = column;
                // A text that holds the separator was quoted.
                int least = cell.isEmpty() || cell.contains(separator) ? shifts.nextSetBit(0) : 1;
                if (least > 0) shifts.set(least, mostShift + 1);
                continue;
            }
            for (int shift = 1; shift <= mostShift; shift++) {
                if (shifts.get(shift) && !couldStandFor(column, cell, column + shift, cells)) shifts.clear(shift);
            }
        }
        if (shifts.isEmpty()) return;
        String last = names.get(lastNeeded);
        doubt = row.failure(
                "its %s could be %s or, if the text %s goes on in the next cell, %s; give every row all its cells"
                        .formatted(
                                last,
                                Cells.quote(cells.get(lastNeeded)),
                                Cells.quote(cells.get(suspect)),
                                Cells.quote(cells.get(lastNeeded + shifts.nextSetBit(0)))));
    }

    void requireClear() {
        if (doubt != null && hasShortRow) throw doubt;
    }

    private boolean isText(int column) {
        return !columns.has(names.get(column)) || names.get(column).equals("reference");
    }

    private boolean couldStandFor(int column, String cell, int otherColumn, CSVRecord cells) {
        String other = Cells.trim(cells.get(otherColumn));
        Columns.Sum sum = columns.sum();
        if (sum != null && sum.column().equals(names.get(column))) {
            if (other.equals(cell)) return !shiftsOnlyOne;
            if (sum.isVouchedFor()) return false;
            boolean isDeadline = names.indexOf("deadline_ms") == otherColumn
                    && TIME_MS.matcher(other).matches();
            return !isDeadline && isAmount(other, sum);
        }
        if (cell.isEmpty() || other.isEmpty()) return !columns.required().contains(names.get(column));
        return SHAPES.stream()
                .allMatch(shape ->
                        shape.matcher(cell).matches() == shape.matcher(other).matches());
    }

    private static boolean isAmount(String text, Columns.Sum sum) {
        if (text.chars().noneMatch(Character::isDigit)) return false;
        try {
            return sum.minorUnits().applyAsLong(text) > 0 || sum.column().equals("balance");
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
