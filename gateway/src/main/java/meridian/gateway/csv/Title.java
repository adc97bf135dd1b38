package meridian.gateway.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// The lines above a table's header. They are passed over, so none may be a row of the table.
final class Title {
    private static final Pattern ACCOUNT = Pattern.compile("[A-Za-z][A-Za-z0-9_]*-[0-9]+");

    private final Columns columns;
    private final List<String> lines = new ArrayList<>();

    Title(Columns columns) {
        this.columns = columns;
    }

    void add(String line) {
        lines.add(line);
    }

    /// The number of a row that looks like data. They are read as a spreadsheet would, where a quoted cell may go on
    /// in the next line. Each is also read alone and with every separator, since it may come from another file.
    OptionalInt dataAbove(Header header) {
        List<List<String>> rows = header.rowsOf(String.join("\n", lines));
        return IntStream.concat(
                        IntStream.range(0, rows.size()).filter(i -> isData(rows.get(i), header)),
                        IntStream.range(0, lines.size())
                                .filter(i -> Header.splits(lines.get(i)).anyMatch(cells -> isData(cells, header))))
                .map(i -> i + 1)
                .findFirst();
    }

    /// A row of any table names an account, or else has its kind in the first needed column.
    private boolean isData(List<String> cells, Header header) {
        if (cells.stream().filter(cell -> !cell.isEmpty()).count()
                < columns.required().size()) return false;
        int kind = header.names().indexOf(columns.required().getFirst());
        return cells.stream().anyMatch(ACCOUNT.asMatchPredicate())
                || (kind < cells.size()
                        && columns.kinds().contains(cells.get(kind).toLowerCase(Locale.ROOT)));
    }
}
