package meridian.gateway.iso;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import meridian.protocol.operation.Operation;

/// When a transaction's sender lets it settle, in milliseconds since 1970.
///
/// @param isClear false if one of its times has no date or no offset from UTC, or is no time at all
public record Period(long fromMs, long untilMs, boolean isClear) {
    private static final Period ANY = new Period(Long.MIN_VALUE, Operation.NO_DEADLINE, true);
    private static final Period UNCLEAR = new Period(Long.MIN_VALUE, Operation.NO_DEADLINE, false);

    /// @param from a date and time, or empty
    /// @param limits likewise; the earliest counts
    static Period of(String from, List<String> limits) {
        try {
            long untilMs = ANY.untilMs;
            for (String limit : limits) {
                if (!limit.isEmpty()) untilMs = Math.min(untilMs, Math.max(0, millis(limit)));
            }
            if (!from.isEmpty()) return new Period(millis(from), untilMs, true);
            return untilMs == ANY.untilMs ? ANY : new Period(ANY.fromMs, untilMs, true);
        } catch (DateTimeParseException | ArithmeticException _) {
            return UNCLEAR;
        }
    }

    private static long millis(String dateTime) {
        return OffsetDateTime.parse(dateTime).toInstant().toEpochMilli();
    }
}
