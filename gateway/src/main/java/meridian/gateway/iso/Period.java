package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.operation.Operation;

/// When a transaction's sender lets it settle, in milliseconds since 1970.
///
/// @param unclearFromMs from when it is in doubt, since one of its times has no date or no offset from UTC, or is no
///     time at all
/// @param isFromItsDate whether it begins with its settlement date, and not at a time of its own
public record Period(long fromMs, long untilMs, long unclearFromMs, boolean isFromItsDate) {
    private static final String EARLIEST_OFFSET = "+14:00";
    private static final Pattern BEYOND_NANOS = Pattern.compile("(?<=\\.[0-9]{9})[0-9]+");
    private static final Pattern END_OF_DAY = Pattern.compile("T24:00:00(\\.0+)?(?=[Z+-]|$)");
    private static final Period ANY = new Period(Long.MIN_VALUE, Operation.NO_DEADLINE, Long.MAX_VALUE);
    private static final Period UNCLEAR = new Period(Long.MIN_VALUE, Operation.NO_DEADLINE, Long.MIN_VALUE);

    public Period(long fromMs, long untilMs, long unclearFromMs) {
        this(fromMs, untilMs, unclearFromMs, false);
    }

    static Period from(long fromMs) {
        return new Period(fromMs, ANY.untilMs, ANY.unclearFromMs);
    }

    /// @param date the settlement date, or empty
    /// @param created when the message was made, or empty
    /// @param from a date and time, or empty
    /// @param limits likewise; the earliest counts
    static Period of(String date, String created, String from, List<String> limits) {
        try {
            long untilMs = ANY.untilMs;
            for (String limit : limits) {
                if (!limit.isEmpty()) untilMs = Math.min(untilMs, Math.max(0, millis(limit)));
            }
            if (!from.isEmpty()) return new Period(millis(from), untilMs, Long.MAX_VALUE);
            if (!date.isEmpty()) return new Period(beginningOf(date, created), untilMs, Long.MAX_VALUE, true);
            return untilMs == ANY.untilMs ? ANY : new Period(ANY.fromMs, untilMs, Long.MAX_VALUE);
        } catch (DateTimeException | ArithmeticException _) {
            return UNCLEAR;
        }
    }

    /// An expiry with no offset is clear until the earliest instant that it can mean.
    ///
    /// @param expiry a date and time, or empty
    Period expiringAt(String expiry) {
        return expiring(expiry, Long.MIN_VALUE, 0);
    }

    /// The same for an expiry that long after `start`, or after this period's beginning if that is later.
    Period expiringAfter(String start, long limitMs) {
        return expiring(start, fromMs, limitMs);
    }

    private Period expiring(String start, long notBeforeMs, long limitMs) {
        if (start.isEmpty()) return this;
        try {
            boolean hasOffset = offsetIn(start).isPresent();
            long startMs = Math.max(notBeforeMs, millis(hasOffset ? start : start + EARLIEST_OFFSET));
            long at = Math.max(0, Math.addExact(startMs, limitMs));
            return new Period(
                    fromMs,
                    Math.min(untilMs, at),
                    hasOffset ? unclearFromMs : Math.min(unclearFromMs, at),
                    isFromItsDate);
        } catch (DateTimeException | ArithmeticException _) {
            return UNCLEAR;
        }
    }

    /// The sender's own midnight, by the offset that it wrote in the date or else in the time of making. With neither,
    /// UTC's.
    private static long beginningOf(String date, String created) {
        ZoneOffset offset = offsetIn(date).orElse(offsetIn(created).orElse(ZoneOffset.UTC));
        LocalDate usual = UsualTime.dayIn(date);
        LocalDate day = usual == null ? LocalDate.parse(MessageReader.dayOf(date)) : usual;
        return Math.multiplyExact(day.toEpochSecond(LocalTime.MIDNIGHT, offset), 1000);
    }

    /// That at its end, if it is one that a zone can have.
    private static Optional<ZoneOffset> offsetIn(String text) {
        if (text.endsWith("Z")) return Optional.of(ZoneOffset.UTC);
        int at = text.length() - "+00:00".length();
        if (UsualTime.fits(text, at, "+00:00") || UsualTime.fits(text, at, "-00:00")) {
            int way = text.charAt(at) == '+' ? 1 : -1;
            int hours = Integer.parseInt(text, at + 1, at + 3, 10);
            int minutes = Integer.parseInt(text, at + 4, at + 6, 10);
            return hours > 14 || minutes > 59
                    ? Optional.empty()
                    : Optional.of(ZoneOffset.ofHoursMinutes(way * hours, way * minutes));
        }
        return Optional.empty();
    }

    private static long millis(String dateTime) {
        return OffsetDateTime.from(parse(dateTime)).toInstant().toEpochMilli();
    }

    /// An [OffsetDateTime], or a [LocalDateTime] if it has no offset. The schema also allows any number of
    /// decimals, and 24:00:00 for the end of a day.
    ///
    /// @throws DateTimeException if it is neither
    static Temporal parse(String dateTime) {
        Temporal usual = UsualTime.in(dateTime);
        return usual == null ? parseAnySpelling(dateTime) : usual;
    }

    static Temporal parseAnySpelling(String dateTime) {
        Matcher endOfDay = END_OF_DAY.matcher(BEYOND_NANOS.matcher(dateTime).replaceFirst(""));
        int days = endOfDay.find() ? 1 : 0;
        var time = (Temporal) DateTimeFormatter.ISO_DATE_TIME.parseBest(
                endOfDay.replaceFirst("T00:00:00"), OffsetDateTime::from, LocalDateTime::from);
        return time.plus(days, ChronoUnit.DAYS);
    }
}
