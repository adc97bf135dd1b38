package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// When the business day of each date ends. It carries the zone's offsets, since two members' time zone data may
/// differ.
///
/// @param minute of the local day, from 1 to 1440
/// @param zone only a name, which no rule reads
/// @param offsets the first also holds before its time, and the last for ever
public record ClosingTime(int minute, String zone, List<Offset> offsets) implements Writable {
    private static final int MINUTES_A_DAY = 1440;
    private static final long MILLIS_A_DAY = 86_400_000;
    private static final int MAX_OFFSETS = 256;
    private static final int MAX_ZONE_BYTES = 64;
    private static final Duration FORESIGHT = Duration.ofDays(50 * 365);
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    /// From this second of the epoch, local time is so many seconds ahead of UTC.
    public record Offset(long fromSecond, long seconds) implements Writable {
        public Offset {
            require(fromSecond >= 0 && fromSecond / 86_400 <= LAST_DAY, "an offset begins out of range");
            long most = ZoneOffset.MAX.getTotalSeconds();
            require(seconds >= -most && seconds <= most, "an offset from UTC is at most 18 hours");
        }

        @Override
        public void write(Writer out) {
            out.u64(fromSecond).i64(seconds);
        }

        private String describe() {
            return ZoneOffset.ofTotalSeconds((int) seconds) + " from " + Instant.ofEpochSecond(fromSecond);
        }
    }

    public ClosingTime {
        require(minute >= 1 && minute <= MINUTES_A_DAY, "a day closes between 00:01 and 24:00");
        require(zone.matches("[A-Za-z0-9_/+:-]{1," + MAX_ZONE_BYTES + "}"), "that is no name of a time zone");
        require(!offsets.isEmpty() && offsets.size() <= MAX_OFFSETS, "a zone has 1 to " + MAX_OFFSETS + " offsets");
        offsets = List.copyOf(offsets);
        for (int i = 1; i < offsets.size(); i++)
            require(offsets.get(i - 1).fromSecond < offsets.get(i).fromSecond, "offsets are out of order");
    }

    /// By this JVM's time zone data, for fifty years from `since`. Midnight is the end of its date.
    public static ClosingTime of(LocalTime time, ZoneId zone, Instant since) {
        var offsets = new ArrayList<Offset>();
        offsets.add(new Offset(
                since.getEpochSecond(), zone.getRules().getOffset(since).getTotalSeconds()));
        for (ZoneOffsetTransition next = zone.getRules().nextTransition(since);
                next != null && next.getInstant().isBefore(since.plus(FORESIGHT));
                next = zone.getRules().nextTransition(next.getInstant())) {
            offsets.add(new Offset(next.toEpochSecond(), next.getOffsetAfter().getTotalSeconds()));
        }
        int minute = time.toSecondOfDay() / 60;
        return new ClosingTime(minute == 0 ? MINUTES_A_DAY : minute, zone.getId(), offsets);
    }

    /// Whether this JVM's time zone data give the same offsets.
    public boolean agreesWithOwnData() {
        try {
            Instant since = Instant.ofEpochSecond(offsets.getFirst().fromSecond);
            return equals(of(LocalTime.MIDNIGHT.plusMinutes(minute), ZoneId.of(zone), since));
        } catch (DateTimeException _) {
            return false;
        }
    }

    /// A local time that comes twice counts the first time. One that is skipped counts as if the clocks had not moved.
    public long millisOn(LocalDate date) {
        long local = (date.toEpochDay() * MINUTES_A_DAY + minute) * 60;
        long offset = offsets.getFirst().seconds;
        for (Offset next : offsets) {
            if (local < next.fromSecond + Math.max(offset, next.seconds)) break;
            offset = next.seconds;
        }
        return (local - offset) * 1000;
    }

    /// The date of the first close after this time.
    public LocalDate dateAt(long timeMillis) {
        LocalDate date = LocalDate.ofEpochDay(Math.clamp(timeMillis / MILLIS_A_DAY - 1, 0, LAST_DAY));
        while (millisOn(date) <= timeMillis && date.toEpochDay() < LAST_DAY) date = date.plusDays(1);
        return date;
    }

    public String label() {
        return String.format(Locale.ROOT, "%02d:%02d %s", minute / 60, minute % 60, zone);
    }

    /// No two have the same words.
    public String describe() {
        return label() + ", whose offset is " + offsets.getFirst().describe()
                + (offsets.size() == 1
                        ? ""
                        : " and " + offsets.get(1).describe() + " (" + offsets.size() + " offsets, with the hash "
                                + Sha256.of("closing-time/1", this) + ")");
    }

    public static ClosingTime read(Reader in) {
        return new ClosingTime(
                in.u16(), in.text(MAX_ZONE_BYTES), in.list(MAX_OFFSETS, each -> new Offset(each.u64(), each.i64())));
    }

    @Override
    public void write(Writer out) {
        out.u16(minute).text(zone).list(offsets);
    }
}
