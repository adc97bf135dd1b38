package meridian.cli.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.UUID;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/// Writes CSV that is safe to open in a spreadsheet: text that would run as a formula gets an apostrophe in front.
public final class CsvOutput {
    private static final CSVFormat FORMAT =
            CSVFormat.RFC4180.builder().setRecordSeparator('\n').get();
    private static final String FORMULA_STARTS = "=+-@\t\r";

    private final Appendable out;
    private final StringBuilder line = new StringBuilder();

    /// Writes the header at once, so that a table without rows still has one.
    public CsvOutput(Appendable out, String... header) {
        this.out = out;
        row((Object[]) header);
    }

    /// A null is an empty cell.
    public void row(@Nullable Object... cells) {
        try {
            line.setLength(0);
            for (int i = 0; i < cells.length; i++) {
                switch (cells[i]) {
                    case Long number -> nextCell(i).append(number.longValue());
                    case Integer number -> nextCell(i).append(number.intValue());
                    case UUID id -> nextCell(i).append(id);
                    case BigDecimal amount -> nextCell(i).append(amount.toPlainString());
                    case Number number -> nextCell(i).append(number);
                    case null -> appendText("", i);
                    case Object other -> appendText(other.toString(), i);
                }
            }
            FORMAT.println(line);
            out.append(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private StringBuilder nextCell(int column) {
        return column == 0 ? line : line.append(',');
    }

    /// The library takes a lock for each cell, and most need none of its care.
    private void appendText(String text, int column) throws IOException {
        String cell = !text.isEmpty() && FORMULA_STARTS.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
        if (!isPlain(cell) || (column == 0 && cell.isEmpty())) FORMAT.print(cell, line, column == 0);
        else nextCell(column).append(cell);
    }

    private static boolean isPlain(String cell) {
        for (int i = 0; i < cell.length(); i++) {
            if (cell.charAt(i) <= ',') return false;
        }
        return true;
    }
}
