package meridian.gateway.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// The lines above a table's header. They are passed over, so none may be a row of the table.
final class Title {
    static final Pattern ACCOUNT = Pattern.compile("[A-Za-z][A-Za-z0-9_]*-[0-9]+");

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

    private boolean isData(List<String> cells, Header header) {
        if (cells.stream().filter(cell -> !cell.isEmpty()).count()
                < columns.required().size()) return false;
        Predicate<List<String>> isRow = columns.rowWithNoAccount();
        return cells.stream().anyMatch(ACCOUNT.asMatchPredicate())
                || (isRow != null && isRow.test(neededFirst(cells, header)));
    }

    private List<String> neededFirst(List<String> cells, Header header) {
        return IntStream.concat(
                        columns.required().stream().mapToInt(header.names()::indexOf), IntStream.range(0, cells.size()))
                .distinct()
                .mapToObj(i -> i < cells.size() ? cells.get(i) : "")
                .toList();
    }
}
