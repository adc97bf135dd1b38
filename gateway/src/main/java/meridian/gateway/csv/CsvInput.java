package meridian.gateway.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/// Reads a UTF-8 table by its column names, in one pass.
///
/// The separator may be a comma, semicolon, tab or bar. Letter case and order of the columns, further columns, a title
/// above the header, empty rows and spaces around cells make no difference. Anything else that is out of place ends
/// the reading with a [MalformedException] that names the row. Rows are numbered as a spreadsheet shows them.
public final class CsvInput {
    private static final int MAX_ROWS_ABOVE_HEADER = 100;

    private final String name;
    private final List<String> columns;
    private long rowNumber;

    private CsvInput(String name, List<String> columns) {
        this.name = name;
        this.columns = columns;
    }

    /// Passes each row of data to `rows`.
    ///
    /// @param columns the names that the header must have, in lower case
    public static void read(Path file, List<String> columns, Consumer<Row> rows) throws IOException {
        if (Files.isDirectory(file)) throw new MalformedException(file + " is a folder, not a file");
        try (InputStream bytes = Files.newInputStream(file)) {
            read(file.toString(), bytes, columns, rows);
        }
    }

    /// As [#read(Path, List, Consumer)], with `name` standing for the stream in messages.
    public static void read(String name, InputStream bytes, List<String> columns, Consumer<Row> rows)
            throws IOException {
        var text = new BufferedReader(new InputStreamReader(bytes, UTF_8), 1 << 16);
        var input = new CsvInput(name, columns);
        input.readRows(text, input.findHeader(text), rows);
    }

    private Header findHeader(BufferedReader text) throws IOException {
        Comparator<Header> byFit =
                Comparator.comparingInt(header -> header.missing(columns).size());
        String nearMiss = null;
        for (String line; rowNumber <= MAX_ROWS_ABOVE_HEADER && (line = text.readLine()) != null; ) {
            rowNumber++;
            Header header = Header.readings(Cells.withoutMark(line)).min(byFit).orElseThrow();
            List<String> missing = header.missing(columns);
            if (missing.isEmpty()) return requireDistinct(header);
            if (nearMiss == null && missing.size() < columns.size()) {
                nearMiss = ", row " + rowNumber + ": the header lacks the column " + String.join(" and ", missing);
            }
        }
        if (rowNumber == 0) throw new MalformedException(name + " is empty");
        throw new MalformedException(name
                + (nearMiss != null
                        ? nearMiss
                        : " has no header with the columns " + String.join(", ", columns)
                                + "; add one, and save the file as CSV in UTF-8"));
    }

    private Header requireDistinct(Header header) {
        for (String column : columns) {
            if (header.names().indexOf(column) != header.names().lastIndexOf(column)) {
                throw failure("the header has two columns named " + column);
            }
        }
        return header;
    }

    private void readRows(BufferedReader text, Header header, Consumer<Row> rows) throws IOException {
        try (CSVParser parser = CSVParser.parse(text, header.format())) {
            Iterator<CSVRecord> records = parser.iterator();
            while (advance(records)) {
                CSVRecord cells = records.next();
                if (isEmptyFrom(cells, 0) || header.isRepeatedBy(cells)) continue;
                requireAligned(cells, header);
                rows.accept(new Row(header, cells));
            }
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
                && !columns.contains(header.names().get(width - 1));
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
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw failure(column + " " + Cells.quote(text) + ": " + e.getMessage());
            }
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
