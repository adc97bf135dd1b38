package meridian.gateway.csv;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Finds an amount whose unquoted comma has pushed its end into the next cell. The count of cells shows that only if
/// the file's rows fill every column. Where they leave the last out, `1,250.00` would be 1.00 and a note.
/// Other rows prove nothing of this one, so only a control total or a last column that every row needs clears it.
final class SplitAmounts {
    private static final Pattern THOUSANDS = Pattern.compile("[^0-9.,]*[1-9][0-9]{0,2},[0-9]{3}(\\.[0-9]+)?[^0-9.,]*");
    private static final Pattern DECIMALS = Pattern.compile("[^0-9.,]*[0-9][0-9.'’\\h]*,([0-9]+)[^0-9.,]*");
    private static final Pattern WITH_DECIMALS = Pattern.compile(".*\\.([0-9]{1,2}|[0-9]{4,})(?![0-9]).*");

    private final int column;
    private final boolean canHide;
    private final int decimals;
    private int narrowest = Integer.MAX_VALUE;
    private boolean isPlausible;
    private int widestInDoubt;
    private @Nullable MalformedException doubt;

    SplitAmounts(Header header, Columns columns) {
        Columns.Sum sum = columns.sum();
        boolean endsInNeeded = columns.required().contains(header.names().get(header.namedWidth() - 1));
        canHide = sum != null && !sum.isVouchedFor() && !endsInNeeded;
        decimals = sum == null ? 0 : sum.decimals();
        column = (sum == null || !header.isCommaSeparated())
                ? -1
                : header.names().indexOf(sum.column());
    }

    void see(CsvInput.Row row, CSVRecord cells) {
        if (column < 0) return;
        narrowest = Math.min(narrowest, cells.size());
        String amount = Cells.trim(cells.get(column));
        String joined = column + 1 < cells.size() ? amount + "," + cells.get(column + 1) : "";
        boolean isThousands = THOUSANDS.matcher(joined).matches();
        Matcher fraction = DECIMALS.matcher(joined);
        int digits = fraction.matches() && !WITH_DECIMALS.matcher(amount).matches()
                ? significantIn(fraction.group(1))
                : Integer.MAX_VALUE;
        if (!isThousands && digits > Math.max(3, decimals)) return;
        isPlausible |= isThousands || digits <= decimals;
        if (cells.size() <= widestInDoubt) return;
        widestInDoubt = cells.size();
        doubt = row.failure(Cells.quote(joined) + " could be one amount or two cells; put such an amount in quotation"
                + " marks, or else write its decimals, or put the amounts in the last column");
    }

    /// Databases write money with four decimals. A longer number is a time or the like, however round.
    private static int significantIn(String fraction) {
        return (fraction.length() <= 4 ? fraction.replaceFirst("(?<=.)0+$", "") : fraction).length();
    }

    void requireClear() {
        if (doubt != null && (widestInDoubt > narrowest || (isPlausible && canHide))) throw doubt;
    }
}
