package meridian.gateway.csv;

import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Notices a file that was cut off inside its last row. Many whole files have no last line end, so that alone says
/// nothing: the row must also end unlike every other.
final class LastRow {
    private static final int LONGEST = Long.SIZE - 1;

    /// Fewer accounts than this often have one length by chance.
    private static final int ROWS_THAT_SET_A_LENGTH = 5;

    private final int column;
    private final boolean isAmount;

    /// A bit for each size that the earlier rows' last cells had: the decimals of an amount, or else the length.
    private long earlierSizes;

    private long earlierRows;
    private int narrowestEarlier = Integer.MAX_VALUE;
    private int size;
    private int width = -1;

    /// @param column the table's last
    LastRow(int column, boolean isAmount) {
        this.column = column;
        this.isAmount = isAmount;
    }

    void see(CSVRecord row) {
        if (width >= 0) {
            earlierSizes |= 1L << size;
            earlierRows++;
            narrowestEarlier = Math.min(narrowestEarlier, width);
        }
        width = row.size();
        String cell = column < width ? Cells.trim(row.get(column)) : "";
        size = Math.min(LONGEST, isAmount ? decimalsOf(cell) : cell.length());
    }

    /// How the last row differs, or null. It counts only if nothing follows that row in the file.
    @Nullable
    String oddity(boolean isSumKnown) {
        if (earlierRows == 0) return null;
        if (width < narrowestEarlier) return "it has fewer cells than every other row";
        boolean isUnlike = (earlierSizes >>> size & 1) == 0 && earlierSizes >>> size != 0;
        if (isAmount) return isUnlike && !isSumKnown ? "its amount has decimals unlike every other row's" : null;
        boolean othersAgree = earlierRows >= ROWS_THAT_SET_A_LENGTH && Long.bitCount(earlierSizes) == 1;
        return isUnlike && othersAgree ? "its last cell is shorter than every other row's" : null;
    }

    /// The digits after the last mark, whatever stands behind them.
    private static int decimalsOf(String amount) {
        int mark = Math.max(amount.lastIndexOf('.'), amount.lastIndexOf(','));
        int end = mark + 1;
        while (end < amount.length() && Character.isDigit(amount.charAt(end))) end++;
        return mark < 0 ? 0 : end - mark - 1;
    }
}
