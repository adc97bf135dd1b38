package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The dates of business days, and when they close. Under a schedule each date has exactly one day, so a day's date
/// follows from its number, and nothing here changes when a day closes.
///
/// @param closing null while days are closed by votes
/// @param runs the latest stretches of days that had a schedule, oldest first
public record DayCalendar(@Nullable ClosingTime closing, List<Run> runs) implements Writable {
    public static final DayCalendar NONE = new DayCalendar(null, List.of());

    private static final int MAX_RUNS = 64;
    private static final long UNENDED = Long.MAX_VALUE;

    public record Run(long firstDay, LocalDate firstDate, long lastDay) implements Writable {
        @Override
        public void write(Writer out) {
            out.u64(firstDay).u32((int) firstDate.toEpochDay()).u64(lastDay);
        }
    }

    public DayCalendar {
        runs = List.copyOf(runs);
    }

    /// Empty for a day that was never open under a schedule.
    public Optional<LocalDate> dateOf(long day) {
        for (Run run : runs) {
            if (day >= run.firstDay && day <= run.lastDay)
                return Optional.of(run.firstDate.plusDays(day - run.firstDay));
        }
        return Optional.empty();
    }

    /// The ledger time from which the open day closes, if there is a schedule.
    public Optional<Long> closingMillisOf(long openDay) {
        return closing == null ? Optional.empty() : dateOf(openDay).map(closing::millisOn);
    }

    /// It takes [#on] to give the days their dates.
    public DayCalendar with(@Nullable ClosingTime other) {
        return new DayCalendar(other, runs);
    }

    /// False if the schedule has just come or gone.
    public boolean isSettled() {
        return (closing != null) == (!runs.isEmpty() && runs.getLast().lastDay == UNENDED);
    }

    /// Settles it, by beginning or ending a run at the open day. A day that has a date keeps it.
    ///
    /// @param datesRise whether a new run begins after the last date in any case, as from version 4 of the rules
    public DayCalendar on(long openDay, long timeMillis, boolean datesRise) {
        var changed = new ArrayList<>(runs);
        Run run = closing != null && dateOf(openDay).isEmpty()
                ? new Run(
                        openDay,
                        datesRise ? firstUnusedFrom(closing.dateAt(timeMillis)) : closing.dateAt(timeMillis),
                        UNENDED)
                : changed.removeLast();
        changed.add(new Run(run.firstDay, run.firstDate, closing == null ? openDay : UNENDED));
        return new DayCalendar(closing, changed.subList(Math.max(0, changed.size() - MAX_RUNS), changed.size()));
    }

    /// While every run has ended.
    private LocalDate firstUnusedFrom(LocalDate date) {
        return runs.stream()
                .map(run -> run.firstDate.plusDays(run.lastDay - run.firstDay + 1))
                .reduce(date, (one, other) -> one.isAfter(other) ? one : other);
    }

    static DayCalendar read(Reader in) {
        var calendar = new DayCalendar(
                in.optional(ClosingTime::read),
                in.list(MAX_RUNS, each -> new Run(each.u64(), LocalDate.ofEpochDay(each.u32()), each.u64())));
        require(!calendar.isNone(), "an empty calendar is left out");
        return calendar;
    }

    boolean isNone() {
        return closing == null && runs.isEmpty();
    }

    @Override
    public void write(Writer out) {
        out.optional(closing).list(runs);
    }
}
