package meridian.gateway.csv;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.gateway.csv.Openings.Opening;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Finds a row whose text has an unquoted separator, and which leaves out as many cells at its end. Its count of cells
/// is right, and under `#note,amount,#checked` the cells `Invoices 12,13,75.50` would pay 13.
///
/// Many right rows have such a second reading, with longer texts and an id, account or amount in each needed column.
/// So it counts only with a sign: some row leaves cells out, a space follows the separator as in a sentence, or the
/// deadline is no time of ours. A control total rules out only the readings of another amount.
final class ShiftedCells {
    private static final String ADVICE = "put the text in quotation marks";
    private static final String DEADLINE = "deadline_ms";
    private static final Pattern TIME_MS = Pattern.compile("[0-9]{13}");
    private static final Pattern ENDS_IN_A_NUMBER = Pattern.compile("[0-9]$");

    /// For each optional column, the values that no text ends in, or that mean the same as an empty cell.
    private static final Map<String, Pattern> CLEAR_TERMS = Map.of(
            DEADLINE,
            Pattern.compile("([^0-9]*[0-9]){13}.*"),
            "reference",
            Pattern.compile("\\p{XDigit}{16,}"),
            "linked",
            Pattern.compile("true|false|no|0", Pattern.CASE_INSENSITIVE),
            "currency",
            Pattern.compile(Currency.availableCurrencies()
                    .map(Currency::getCurrencyCode)
                    .collect(joining("|", "[A-Z]{3}|(?i:", ")"))));

    /// Ids, accounts, numbers, and all else.
    private static final List<Pattern> SHAPES = List.of(
            Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
            Pattern.compile("\\p{Alpha}\\w*-[0-9]+"),
            Pattern.compile("[0-9]+([.,][0-9]+)?"));

    private final List<String> names;
    private final Openings openings;
    private final Columns columns;
    private final int firstText;
    private final int lastNeeded;
    private final boolean shiftsOnlyOne;
    private final int width;
    private boolean hasShortRow;
    private @Nullable MalformedException doubt;

    ShiftedCells(Header header, Columns columns, Openings openings) {
        this.columns = columns;
        names = header.names();
        width = header.namedWidth();
        this.openings = openings;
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
        // The shape of a directory's cell does not show whether it could stand in another column.
        if (columns.rowWithNoAccount() != null) return;
        seeNeeded(row, cells);
        for (int column = lastNeeded + 1; column < Math.min(width, cells.size()); column++) seeTerm(row, cells, column);
    }

    /// Behind the last needed column a shift moves nothing that would show it, so the cell must speak for itself.
    private void seeTerm(CsvInput.Row row, CSVRecord cells, int column) {
        String name = names.get(column);
        Pattern clear = CLEAR_TERMS.get(name);
        if (clear == null || !columns.has(name)) return;
        // No deadline is short, so it is in doubt behind any text, however far back.
        if (!(name.equals(DEADLINE) ? followsOpenText(cells, column) : followsOpenNote(cells, column))) return;
        String cell = Cells.trim(cells.get(column));
        if (cell.isEmpty() || clear.matcher(cell).matches()) return;
        suspect(
                name.equals(DEADLINE) || readsAsSentence(cells, column),
                () -> row.failure("its %s %s could be the end of the text before it; %s"
                        .formatted(
                                name,
                                Cells.quote(cell),
                                name.equals(DEADLINE)
                                        ? "write a time in milliseconds since 1970, or " + ADVICE
                                        : ADVICE)));
    }

    private boolean followsOpenText(CSVRecord cells, int column) {
        return IntStream.range(0, column).anyMatch(text -> !columns.has(names.get(text)) && mayGoOn(cells, text));
    }

    private boolean followsOpenNote(CSVRecord cells, int column) {
        for (int note = column - 1; !columns.has(names.get(note)); note--) {
            if (mayGoOn(cells, note)) return true;
        }
        return false;
    }

    private boolean mayGoOn(CSVRecord cells, int column) {
        return !Cells.trim(cells.get(column)).isEmpty() && openings.of(cells, column) != Opening.QUOTE;
    }

    private void seeNeeded(CsvInput.Row row, CSVRecord cells) {
        int mostShift = cells.size() - 1 - lastNeeded;
        if (firstText < 0 || mostShift <= 0) return;
        // By how many cells the columns so far can have been pushed along.
        var shifts = new BitSet();
        int suspect = firstText;
        for (int column = firstText; column <= lastNeeded; column++) {
            String cell = Cells.trim(cells.get(column));
            if (isText(column)) {
                if (shifts.isEmpty()) suspect = column;
                int least = mayGoOn(cells, column) ? 1 : shifts.nextSetBit(0);
                if (least > 0) shifts.set(least, mostShift + 1);
                continue;
            }
            for (int shift = 1; shift <= mostShift; shift++) {
                if (shifts.get(shift) && !couldStandFor(column, cell, column + shift, cells)) shifts.clear(shift);
            }
        }
        if (shifts.isEmpty()) return;
        String last = names.get(lastNeeded);
        int text = suspect;
        int other = lastNeeded + shifts.nextSetBit(0);
        suspect(
                IntStream.rangeClosed(firstText + 1, lastNeeded)
                                .anyMatch(column -> isText(column - 1) && readsAsSentence(cells, column))
                        && (ENDS_IN_A_NUMBER.matcher(cells.get(text)).find()
                                || shifts.stream()
                                        .mapToObj(shift -> openings.of(cells, lastNeeded + shift))
                                        .anyMatch(opening -> opening == Opening.BARE || opening == Opening.QUOTE)),
                () -> row.failure("its %s could be %s or, if the text %s goes on in the next cell, %s; %s"
                        .formatted(
                                last,
                                Cells.quote(cells.get(lastNeeded)),
                                Cells.quote(cells.get(text)),
                                Cells.quote(cells.get(other)),
                                ADVICE)));
    }

    /// A file that has a space after every separator shows nothing by it.
    private boolean readsAsSentence(CSVRecord cells, int column) {
        return openings.of(cells, column) == Opening.SPACE
                && IntStream.range(1, cells.size())
                        .anyMatch(i -> !cells.get(i).isEmpty() && openings.of(cells, i) == Opening.BARE);
    }

    private void suspect(boolean hasSign, Supplier<MalformedException> refusal) {
        if (hasSign) throw refusal.get();
        if (doubt == null)
            doubt = new MalformedException(refusal.get().getMessage() + ", or give every row all its cells");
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
            boolean isDeadline = names.indexOf(DEADLINE) == otherColumn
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
