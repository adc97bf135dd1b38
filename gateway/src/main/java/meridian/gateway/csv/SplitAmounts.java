package meridian.gateway.csv;

import java.util.regex.Pattern;
import meridian.protocol.wire.MalformedException;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/// Finds an amount whose unquoted comma has pushed its end into the next cell. The count of cells shows that only if
/// the file's rows fill every column. Where they leave the last out, `1,250.00` would be 1.00 and a note.
final class SplitAmounts {
    private static final Pattern THOUSANDS = Pattern.compile("[^0-9.,]*[1-9][0-9]{0,2},[0-9]{3}(\\.[0-9]+)?[^0-9.,]*");
    private static final Pattern DECIMALS = Pattern.compile("[^0-9.,]*[0-9][0-9. ]*,[0-9]{1,3}[^0-9.,]*");
    private static final Pattern WITH_DECIMALS = Pattern.compile(".*\\.[0-9]{1,2}(?![0-9]).*");

    private final int column;
    private int narrowest = Integer.MAX_VALUE;
    private boolean hasClearRow;
    private boolean looksLikeThousands;
    private int widestInDoubt;
    private @Nullable MalformedException doubt;

    SplitAmounts(Header header, Columns.@Nullable Sum sum) {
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
        if (!isThousands
                && (!DECIMALS.matcher(joined).matches()
                        || WITH_DECIMALS.matcher(amount).matches())) {
            hasClearRow = true;
            return;
        }
        looksLikeThousands |= isThousands;
        if (cells.size() <= widestInDoubt) return;
        widestInDoubt = cells.size();
        doubt = row.failure(Cells.quote(joined) + " could be one amount or two cells; put such an amount in quotation"
                + " marks, or else write its decimals and give every row all its cells");
    }

    void requireClear() {
        if (doubt != null && (widestInDoubt > narrowest || (looksLikeThousands && !hasClearRow))) throw doubt;
    }
}
