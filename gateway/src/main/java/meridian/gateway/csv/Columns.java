package meridian.gateway.csv;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// The columns of one kind of table, in lower case.
///
/// @param required those that the header must have
/// @param rowWithNoAccount knows such a row from a title by its cells, the needed ones first; null if all rows have one
/// @param onUnread hears why a filled column is not read; null if that refuses the file
public record Columns(
        List<String> required,
        List<String> optional,
        @Nullable Predicate<List<String>> rowWithNoAccount,
        @Nullable Sum sum,
        @Nullable Consumer<String> onUnread) {
    /// A column of amounts, which a last row named `Total` may add up. It is vouched for if the caller knows what the
    /// sum must be, and so would notice a cut. `minorUnits` throws `IllegalArgumentException` with its reason.
    public record Sum(String column, ToLongFunction<String> minorUnits, boolean isVouchedFor) {
        int decimals() {
            return Long.toString(minorUnits.applyAsLong("1")).length() - 1;
        }
    }

    public static Columns needing(String... required) {
        return new Columns(List.of(required), List.of(), null, null, null);
    }

    public Columns allowing(String... others) {
        return new Columns(required, List.of(others), rowWithNoAccount, sum, onUnread);
    }

    public Columns withRowsWithNoAccount(Predicate<List<String>> isRow) {
        return new Columns(required, optional, isRow, sum, onUnread);
    }

    public Columns summing(String column, ToLongFunction<String> minorUnits, boolean isVouchedFor) {
        return new Columns(required, optional, rowWithNoAccount, new Sum(column, minorUnits, isVouchedFor), onUnread);
    }

    public Columns warningOfOthers(Consumer<String> warning) {
        return new Columns(required, optional, rowWithNoAccount, sum, warning);
    }

    boolean has(String name) {
        return required.contains(name) || optional.contains(name);
    }

    String describe() {
        return String.join(", ", required) + (optional.isEmpty() ? "" : ", " + String.join(", ", optional));
    }
}
