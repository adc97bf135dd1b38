package meridian.cli.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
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
            for (int i = 0; i < cells.length; i++) append(defused(cells[i]).toString(), i == 0);
            FORMAT.println(line);
            out.append(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// The library takes a lock for each cell, and most need none of its care.
    private void append(String cell, boolean isFirst) throws IOException {
        if (!isPlain(cell) || (isFirst && cell.isEmpty())) FORMAT.print(cell, line, isFirst);
        else line.append(isFirst ? "" : ",").append(cell);
    }

    private static boolean isPlain(String cell) {
        for (int i = 0; i < cell.length(); i++) {
            if (cell.charAt(i) <= ',') return false;
        }
        return true;
    }

    private static Object defused(@Nullable Object cell) {
        if (cell instanceof BigDecimal amount) return amount.toPlainString();
        if (cell instanceof Number) return cell;
        String text = cell == null ? "" : cell.toString();
        return !text.isEmpty() && FORMULA_STARTS.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }
}
