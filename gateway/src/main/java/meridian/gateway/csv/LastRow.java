package meridian.gateway.csv;

import java.util.BitSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Notices a file that may have been cut off inside its last row. Many whole files have no last line end, so that alone
/// says nothing: the row must also end in a cell that would mean something else if it were cut, or unlike every other.
final class LastRow {
    /// The beginning of an account, a bank's name, a deadline or a reference is another one.
    private static final Set<String> NAMING =
            Set.of("from", "to", "account", "target", "identifier", "deadline_ms", "reference");

    /// The same holds for what qualifies a directory's row, which means another customer without it too.
    private static final Set<String> QUALIFYING =
            Set.of("system", "agent", "branch", "issuer", "scheme", "account_type");

    /// Left empty, these stand for a default that may be the opposite of what was written.
    private static final Set<String> DEFAULTING = Set.of("action", "currency", "linked");

    /// `1.25` is also the beginning of `1.250,00`.
    private static final Pattern START_OF_THOUSANDS = Pattern.compile("[^0-9]*[1-9][0-9]{0,2}[.,][0-9]{1,3}");

    /// Fewer cells than this often have one length by chance.
    private static final int ROWS_THAT_SET_A_LENGTH = 5;

    private final Header header;
    private final Columns.@Nullable Sum sum;
    private final int decimals;

    // Of the earlier rows, and their last cells.
    private final BitSet lengths = new BitSet();
    private final BitSet decimalMarks = new BitSet();
    private long earlierRows;
    private int narrowest = Integer.MAX_VALUE;

    private String cell = "";
    private int width;

    LastRow(Header header, Columns.@Nullable Sum sum) {
        this.header = header;
        this.sum = sum;
        decimals = sum == null ? 0 : sum.decimals();
    }

    void see(CSVRecord row) {
        if (width > 0) {
            earlierRows++;
            narrowest = Math.min(narrowest, width);
            lengths.set(cell.length());
            if (hasAllDecimals()) decimalMarks.set(mark());
        }
        width = row.size();
        cell = Cells.trim(row.get(width - 1));
    }

    /// Why the last row is in doubt, or null. It counts only if nothing follows that row in the file.
    @Nullable
    String oddity(boolean isQuoted) {
        if (earlierRows > 0 && width < narrowest) return "it has fewer cells than every other row";
        boolean lacksATerm =
                header.names().stream().skip(width).anyMatch(name -> !name.isEmpty() && !name.startsWith("#"));
        if (earlierRows == 0 && lacksATerm) return "it has fewer cells than the header";
        if (header.names().stream().skip(width).anyMatch(QUALIFYING::contains))
            return "it has fewer cells than the header";
        if (isQuoted || width > header.namedWidth()) return null;
        String name = header.names().get(width - 1);
        String longer = "its last cell, " + Cells.quote(cell) + ", could be part of a longer one";
        if (NAMING.contains(name) || QUALIFYING.contains(name)) return longer;
        if (sum != null && sum.column().equals(name)) return sum.isVouchedFor() || isWholeAmount() ? null : longer;
        if (DEFAULTING.contains(name) && cell.isEmpty()) return "it ends where its " + name + " would be";
        boolean othersAgree = earlierRows >= ROWS_THAT_SET_A_LENGTH && lengths.cardinality() == 1;
        return othersAgree && cell.length() < lengths.length() - 1
                ? "its last cell is shorter than every other row's"
                : null;
    }

    /// It ends in its currency, or in all its decimals after a mark that cannot be one between thousands.
    private boolean isWholeAmount() {
        if (!Character.isDigit(cell.charAt(cell.length() - 1))) return true;
        if (!hasAllDecimals()) return false;
        return header.isCommaSeparated()
                || !START_OF_THOUSANDS.matcher(cell).matches()
                || (decimalMarks.get(mark()) && decimalMarks.cardinality() == 1);
    }

    private boolean hasAllDecimals() {
        if (decimals == 0 || cell.length() <= decimals) return false;
        return (mark() == '.' || mark() == ',') && cell.indexOf(mark()) == cell.length() - decimals - 1;
    }

    private char mark() {
        return cell.charAt(cell.length() - decimals - 1);
    }
}
