package meridian.gateway.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/// Reads a table by its column names, in one pass.
///
/// The separator may be a comma, semicolon, tab or bar. Letter case and order of the columns, a title above the header,
/// empty rows and spaces around cells make no difference. Nothing else is passed over, but a column whose name starts
/// with `#`. Whatever is out of place ends the reading with a [MalformedException] that names the row, and that may
/// come after the last row was passed on. Rows are numbered as a spreadsheet shows them.
public final class CsvInput {
    private static final int MAX_ROWS_ABOVE_HEADER = 100;
    private static final Pattern TOTAL = Pattern.compile("(grand )?(total|sum):?", Pattern.CASE_INSENSITIVE);
    private static final char UNDECODED = '\uFFFD';

    private final String name;
    private final Columns columns;
    private final List<Integer> unread = new ArrayList<>();
    private long rowNumber;
    private long sum;
    private boolean isTotalled;

    private CsvInput(String name, Columns columns) {
        this.name = name;
        this.columns = columns;
    }

    /// Passes each row of data to `rows`.
    public static void read(Path file, Columns columns, Consumer<Row> rows) throws IOException {
        if (Files.isDirectory(file)) throw new MalformedException(file + " is a folder, not a file");
        try (InputStream bytes = Files.newInputStream(file)) {
            read(file.toString(), bytes, columns, rows);
        }
    }

    /// As [#read(Path, Columns, Consumer)], with `name` standing for the stream in messages.
    public static void read(String name, InputStream bytes, Columns columns, Consumer<Row> rows) throws IOException {
        var text = Text.of(bytes);
        var lines = new BufferedReader(text, 1 << 16);
        var input = new CsvInput(name, columns);
        input.readRows(text, lines, input.findHeader(lines), rows);
    }

    private Header findHeader(BufferedReader text) throws IOException {
        List<String> required = columns.required();
        Comparator<Header> byFit =
                Comparator.comparingInt(header -> header.missing(required).size());
        String nearMiss = null;
        var title = new Title(columns);
        for (String line; rowNumber <= MAX_ROWS_ABOVE_HEADER && (line = text.readLine()) != null; ) {
            rowNumber++;
            Header header =
                    Collections.min(Header.readings(Cells.withoutMark(line)).toList(), byFit);
            List<String> missing = header.missing(required);
            if (missing.isEmpty()) {
                title.dataAbove(header).ifPresent(row -> {
                    rowNumber = row;
                    throw failure("it looks like data, but stands above the header");
                });
                return requireDistinct(header);
            }
            title.add(Cells.withoutMark(line));
            if (nearMiss == null && missing.size() < required.size()) {
                nearMiss = ", row " + rowNumber + ": the header lacks the column " + String.join(" and ", missing);
            }
        }
        if (rowNumber == 0) throw new MalformedException(name + " is empty");
        throw new MalformedException(name
                + (nearMiss != null
                        ? nearMiss
                        : " has no header with the columns " + String.join(", ", required)
                                + "; add one, and save the file as CSV in UTF-8"));
    }

    private Header requireDistinct(Header header) {
        for (int i = 0; i < header.namedWidth(); i++) {
            String column = header.names().get(i);
            if (!columns.has(column)) {
                if (!column.startsWith("#")) unread.add(i);
            } else if (header.names().indexOf(column) != i) {
                throw failure("the header has two columns named " + column);
            }
        }
        return header;
    }

    private void readRows(Text text, BufferedReader lines, Header header, Consumer<Row> rows) throws IOException {
        Columns.Sum summed = columns.sum();
        var last = new LastRow(header, summed);
        var points = new Points(header.isCommaSeparated());
        var splits = new SplitAmounts(header, columns);
        var joined = new JoinedRows(header, columns);
        var openings = new Openings(lines, header);
        var shifted = new ShiftedCells(header, columns, openings);
        boolean hasThreeDecimals = summed != null && summed.decimals() == 3;
        boolean endsInData = false;
        try (CSVParser parser = CSVParser.parse(openings, header.format())) {
            Iterator<CSVRecord> records = parser.iterator();
            while (advance(records)) {
                CSVRecord cells = records.next();
                openings.forgetBefore(cells);
                endsInData = false;
                if (isEmptyFrom(cells, 0) || header.isRepeatedBy(cells)) continue;
                if (joined.areIn(cells)) throw failure("a quotation mark in it is closed only in a later row");
                requireAligned(cells, header);
                var row = new Row(header, cells);
                if (summed != null && checkTotal(row, summed)) continue;
                requireNothingUnread(cells, header);
                rows.accept(row);
                shifted.see(row, cells);
                if (summed != null) addToSum(row, summed);
                if (summed != null && hasThreeDecimals) points.see(row, row.text(summed.column()));
                splits.see(row, cells);
                last.see(cells);
                endsInData = true;
            }
        }
        points.requireClear();
        splits.requireClear();
        shifted.requireClear();
        if (!endsInData || text.endsWithLineEnd()) return;
        rowNumber--;
        String oddity = last.oddity(text.endsWithQuote());
        if (oddity != null) {
            throw failure("the file looks cut off, since it has no last line end and " + oddity
                    + "; if it is whole, add the line end");
        }
    }

    /// Past the largest amount, or after one that is not of this ledger, it stays negative, which no total can be.
    private void addToSum(Row row, Columns.Sum summed) {
        try {
            if (sum >= 0) sum += summed.minorUnits().applyAsLong(row.text(summed.column()));
        } catch (IllegalArgumentException _) {
            sum = -1;
        }
    }

    /// Returns whether the row is the table's total, which must then be right.
    private boolean checkTotal(Row row, Columns.Sum summed) {
        if (isTotalled) throw failure("it stands below the total");
        isTotalled = isTotal(row);
        if (isTotalled && row.get(summed.column(), summed.minorUnits()::applyAsLong) != sum) {
            throw failure("the total " + row.text(summed.column()) + " is not the sum of the rows above it");
        }
        return isTotalled;
    }

    /// A row of data has its first needed cell filled, and not with that word.
    private boolean isTotal(Row row) {
        String first = row.text(columns.required().getFirst());
        if (!first.isEmpty())
            return first.indexOf('-') < 0 && TOTAL.matcher(first).matches();
        return row.cells.stream()
                .anyMatch(cell -> TOTAL.matcher(Cells.trim(cell)).matches());
    }

    /// An empty column says nothing, and nor does a first one without a name that only numbers the rows.
    private void requireNothingUnread(CSVRecord cells, Header header) {
        for (int at = unread.size() - 1; at >= 0; at--) {
            int i = unread.get(at);
            String cell = i < cells.size() ? Cells.trim(cells.get(i)) : "";
            String column = header.names().get(i);
            if (cell.isEmpty() || (i == 0 && column.isEmpty() && cell.chars().allMatch(Character::isDigit))) continue;
            MalformedException refusal =
                    failure("the column %s would be ignored, as the columns are %s; remove it, or put # before its name"
                            .formatted(
                                    column.isEmpty() ? String.valueOf(i + 1) : Cells.quote(column),
                                    columns.describe()));
            Consumer<String> warning = columns.onUnread();
            if (warning == null) throw refusal;
            warning.accept(String.valueOf(refusal.getMessage()));
            unread.remove(/* index */ at);
        }
    }

    private boolean advance(Iterator<CSVRecord> records) {
        rowNumber++;
        try {
            return records.hasNext();
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException) throw failure("a quotation mark is unclosed or out of place");
            throw e;
        }
    }

    /// An amount such as 1,250.00 without quotation marks becomes two cells, and must not be read as 1. Surplus empty
    /// cells are harmless only if the last column is one of ours: otherwise its value may be what was pushed along.
    private void requireAligned(CSVRecord cells, Header header) {
        int width = header.namedWidth();
        boolean mayBePushed = cells.size() > header.names().size()
                && !columns.required().contains(header.names().get(width - 1));
        if (mayBePushed || !isEmptyFrom(cells, width)) {
            throw failure("it has " + cells.size() + " cells and the header names " + width
                    + "; a value that contains the separator needs quotation marks");
        }
    }

    private static boolean isEmptyFrom(CSVRecord cells, int first) {
        for (int i = first; i < cells.size(); i++) {
            if (!Cells.trim(cells.get(i)).isEmpty()) return false;
        }
        return true;
    }

    private MalformedException failure(String cause) {
        return new MalformedException(name + ", row " + rowNumber + ": " + cause);
    }

    /// A row of data. It is valid only during the call that it is passed to.
    public final class Row {
        private final Header header;
        private final CSVRecord cells;

        private Row(Header header, CSVRecord cells) {
            this.header = header;
            this.cells = cells;
        }

        /// The cell's text, or an empty string if the row or the file does not have it.
        public String text(String column) {
            int index = header.names().indexOf(column);
            return index >= 0 && index < cells.size() ? Cells.trim(cells.get(index)) : "";
        }

        /// The value of a cell that must be filled.
        ///
        /// @param parser throws `IllegalArgumentException` with the reason why the text will not do
        public <T> T get(String column, Function<String, T> parser) {
            String text = text(column);
            if (text.isEmpty()) throw failure("the " + column + " cell is empty");
            try {
                if (text.indexOf(UNDECODED) >= 0) throw new IllegalArgumentException("save the file as CSV in UTF-8");
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw failure(column + " " + Cells.quote(text) + ": " + e.getMessage());
            }
        }

        /// The value of a cell that may be empty.
        public <T> T getOr(String column, Function<String, T> parser, T ifEmpty) {
            return text(column).isEmpty() ? ifEmpty : get(column, parser);
        }

        /// Whether a column that is not read holds this word, in any letter case.
        public boolean hidesWord(String word) {
            for (int i = 0; i < Math.min(cells.size(), header.namedWidth()); i++) {
                String column = header.names().get(i);
                boolean isUnread = !columns.has(column) && !column.startsWith("#");
                if (isUnread && Cells.trim(cells.get(i)).equalsIgnoreCase(word)) return true;
            }
            return false;
        }

        public long number() {
            return rowNumber;
        }

        /// A failure that names this row.
        public MalformedException failure(String cause) {
            return CsvInput.this.failure(cause);
        }
    }
}
