package meridian.gateway.csv;

import java.util.regex.Pattern;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Finds out what the point means in a column of amounts. With three decimals `75.000` is the ledger's own spelling of
/// 75, and a German spreadsheet's of 75,000. It is read as the former only if the rest of the file agrees.
final class Points {
    private static final Pattern EITHER = Pattern.compile("[^0-9.,]*[1-9][0-9]{0,2}\\.[0-9]{3}[^0-9.,]*");

    /// A second point, an only comma, or a last comma that cannot be one between thousands. An amount whose only
    /// comma could be that is refused by itself.
    private static final Pattern GROUPING =
            Pattern.compile(".*\\..*[.,].*|[^.,]*,[^.,]*|[^.]*,(?![0-9]{3}(?![0-9]))[^.,]*");

    private boolean isDecimalSeen;
    private boolean isGroupingSeen;
    private @Nullable MalformedException doubt;

    /// @param isCommaSeparated as by no spreadsheet that has a decimal comma
    Points(boolean isCommaSeparated) {
        isDecimalSeen = isCommaSeparated;
    }

    void see(CsvInput.Row row, String amount) {
        if (EITHER.matcher(amount).matches()) {
            if (doubt != null) return;
            doubt = row.failure("the amount " + Cells.quote(amount) + " is ambiguous, since this file's points could"
                    + " separate thousands or decimals; write it without the point, or with a fourth decimal of 0");
        } else if (GROUPING.matcher(amount).matches()) {
            isGroupingSeen = true;
        } else {
            isDecimalSeen |= amount.contains(".");
        }
    }

    void requireClear() {
        if (doubt != null && (isGroupingSeen || !isDecimalSeen)) throw doubt;
    }
}
