package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/// The instants that a time such as `CreDtTm` can mean.
public record Stamp(long earliestMs, long latestMs) {
    private static final ZoneOffset FARTHEST_EAST = ZoneOffset.ofHours(14);
    private static final ZoneOffset FARTHEST_WEST = ZoneOffset.ofHours(-12);

    /// One that is missing, or is no time, can mean any.
    private static final Stamp ANY = new Stamp(Long.MIN_VALUE, Long.MAX_VALUE);

    /// Reads a time as the schemas write it.
    ///
    /// @param zone of a time that has no offset, if it is known
    public static Stamp of(String text, @Nullable ZoneId zone) {
        try {
            var time = Period.parse(text);
            if (!(time instanceof LocalDateTime local)) {
                long exact = Instant.from(time).toEpochMilli();
                return new Stamp(exact, exact);
            }
            return new Stamp(
                    millis(local.atZone(zone == null ? FARTHEST_EAST : zone)),
                    millis(local.atZone(zone == null ? FARTHEST_WEST : zone).withLaterOffsetAtOverlap()));
        } catch (DateTimeException | ArithmeticException _) {
            return ANY;
        }
    }

    public boolean isKnown() {
        return !equals(ANY);
    }

    /// In any zone.
    boolean mayBeOn(LocalDate day) {
        return latestMs >= millis(day.atStartOfDay(FARTHEST_EAST))
                && earliestMs < millis(day.plusDays(1).atStartOfDay(FARTHEST_WEST));
    }

    private static long millis(ZonedDateTime time) {
        return time.toInstant().toEpochMilli();
    }
}
