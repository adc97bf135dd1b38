package meridian.gateway.csv;

import java.util.List;
import java.util.Set;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Notices a file that was cut off inside its last row. Many whole files have no last line end, so that alone says
/// nothing: the row must also end unlike every other, or in a cell that would mean something else if it were cut.
final class LastRow {
    private static final int LONGEST = Long.SIZE - 1;

    /// The beginning of an account, or of a bank's name, is another one.
    private static final Set<String> NAMING = Set.of("from", "to", "account", "target", "identifier");

    /// Left empty, these stand for a default that may be the opposite of what was written.
    private static final Set<String> DEFAULTING = Set.of("action", "currency");

    /// Fewer cells than this often have one length by chance.
    private static final int ROWS_THAT_SET_A_LENGTH = 5;

    private final List<String> names;
    private final int column;
    private final boolean isAmount;

    /// A bit for each size that the earlier rows' last cells had: the decimals of an amount, or else the length.
    private long earlierSizes;

    private long earlierRows;
    private int narrowestEarlier = Integer.MAX_VALUE;
    private String lastCell = "";
    private int size;
    private int width = -1;

    LastRow(Header header, boolean isAmount) {
        names = header.names();
        column = header.namedWidth() - 1;
        this.isAmount = isAmount;
    }

    void see(CSVRecord row) {
        if (width >= 0) {
            earlierSizes |= 1L << size;
            earlierRows++;
            narrowestEarlier = Math.min(narrowestEarlier, width);
        }
        width = row.size();
        lastCell = row.get(width - 1);
        String cell = column < width ? Cells.trim(row.get(column)) : "";
        size = Math.min(LONGEST, isAmount ? decimalsOf(cell) : cell.length());
    }

    /// Why the last row is in doubt, or null. It counts only if nothing follows that row in the file.
    @Nullable
    String oddity(boolean isQuoted, boolean isSumKnown) {
        String name = isQuoted || width > names.size() ? "" : names.get(width - 1);
        if (NAMING.contains(name)) return "its last cell, " + Cells.quote(lastCell) + ", could be part of a longer one";
        if (DEFAULTING.contains(name) && lastCell.isEmpty()) return "it ends where its " + name + " would be";
        if (earlierRows == 0) return null;
        if (width < narrowestEarlier) return "it has fewer cells than every other row";
        boolean isUnlike = (earlierSizes >>> size & 1) == 0 && earlierSizes >>> size != 0;
        if (isAmount)
            return isUnlike && !isQuoted && !isSumKnown ? "its amount has decimals unlike every other row's" : null;
        boolean othersAgree = earlierRows >= ROWS_THAT_SET_A_LENGTH && Long.bitCount(earlierSizes) == 1;
        return isUnlike && othersAgree && !isQuoted ? "its last cell is shorter than every other row's" : null;
    }

    /// The digits after the last mark, whatever stands behind them.
    private static int decimalsOf(String amount) {
        int mark = Math.max(amount.lastIndexOf('.'), amount.lastIndexOf(','));
        int end = mark + 1;
        while (end < amount.length() && Character.isDigit(amount.charAt(end))) end++;
        return mark < 0 ? 0 : end - mark - 1;
    }
}
