package meridian.gateway.iso;

import java.time.Duration;
import java.time.LocalDate;
import java.util.OptionalLong;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.DayCalendar;
import org.jspecify.annotations.Nullable;

/// Says when a transaction is due, and by which ledger time it must be paid.
///
/// Either the ledger's time or this gateway's clock may be wrong. Where they differ, the sender's stamp shows which one
/// the sender lives by. What is left of the limit by that clock is then added to the ledger's time. A deadline that the
/// sender wrote is never moved.
///
/// @param limit of an instant payment
/// @param ownMs this gateway's clock
/// @param byBank null for a transaction that is paid unasked
record Timetable(
        Payers payers, Duration limit, long ownMs, @Nullable ByBank byBank) {
    /// A block may be a second ahead of a clock that is right, and its proof may be as far behind.
    private static final long AGREEING_MS = 2_000;

    /// A proof can be this old after a short outage.
    private static final long STALE_MS = Duration.ofMinutes(1).toMillis();

    /// @param deadlineMs in ledger time
    /// @param isClear false if one of its times cannot be read
    record Slot(boolean isDue, long deadlineMs, boolean isClear) {}

    /// By its written times alone, with no limit.
    Slot asWritten(Transaction transaction) {
        long nowMs = nowFor(transaction.identity());
        Period written = transaction.period();
        return new Slot(hasCome(dueMs(transaction, nowMs), nowMs), written.untilMs(), nowMs < written.unclearFromMs());
    }

    Slot of(Transaction transaction) {
        long nowMs = nowFor(transaction.identity());
        long dueMs = dueMs(transaction, nowMs);
        Period limited = transaction.route().limit(Period.from(dueMs), limit);
        long untilMs = limited.untilMs();
        boolean isClear = nowMs < limited.unclearFromMs();
        if (byBank != null) {
            OptionalLong startMs = byBank.startOf(transaction.identity(), nowMs);
            untilMs = Math.min(untilMs, Math.max(startMs.orElse(nowMs), dueMs) + limit.toMillis());
            isClear &= startMs.isPresent();
        }
        long leadMs = ledgerMs() - nowMs;
        Period written = transaction.period();
        if (leadMs > AGREEING_MS && untilMs < written.untilMs())
            untilMs += Math.min(leadMs, written.untilMs() - untilMs);
        return new Slot(
                hasCome(dueMs, nowMs),
                Math.min(untilMs, written.untilMs()),
                isClear && nowMs < written.unclearFromMs());
    }

    /// The present, by whichever clock this sender agrees with.
    private long nowFor(Identity identity) {
        long leadMs = ledgerMs() - ownMs;
        if (ledgerMs() == 0 || (leadMs <= AGREEING_MS && leadMs >= -STALE_MS)) return ownMs;
        Age age = Age.of(identity, byBank == null ? null : byBank.zone());
        // A stamp with no offset fits any clock, so the slower one counts, which never makes a payment early.
        if (age.earliestMs() != age.latestMs()) return Math.min(ownMs, ledgerMs());
        // Stamps get older on their way, so one that lies between the clocks is mostly the faster one's.
        long slowerMs = Math.min(ownMs, ledgerMs());
        return age.latestMs() > slowerMs + Math.abs(leadMs) / 4 ? Math.max(ownMs, ledgerMs()) : slowerMs;
    }

    /// No clock alone makes a payment early.
    private boolean hasCome(long timeMs, long nowMs) {
        return timeMs <= nowMs && (ledgerMs() == 0 || timeMs <= ledgerMs() + AGREEING_MS);
    }

    /// A settlement date is due at its sender's midnight, or once its business day is open if that is sooner.
    private long dueMs(Transaction transaction, long nowMs) {
        Period written = transaction.period();
        if (!written.isFromItsDate()) return written.fromMs();
        long opensMs = openingOf(transaction.identity().day());
        return opensMs <= ledgerMs() ? Math.min(written.fromMs(), Math.min(opensMs, nowMs)) : written.fromMs();
    }

    /// In ledger time. Copies of what was paid before version 4 of the rules are sought only from their date's
    /// midnight on, so until then no day opens early.
    private long openingOf(LocalDate date) {
        DayCalendar calendar = payers.roster().parameters().calendar();
        ClosingTime closing = calendar.closing();
        if (closing == null || !payers.hasLongSeals()) return Long.MAX_VALUE;
        long opensMs = closing.millisOn(date.minusDays(1));
        boolean hasBegun = !calendar.runs().isEmpty()
                && !date.isAfter(calendar.runs().getLast().firstDate());
        return hasBegun ? Math.min(opensMs, ledgerMs()) : opensMs;
    }

    private long ledgerMs() {
        return payers.view().timeMillis();
    }
}
