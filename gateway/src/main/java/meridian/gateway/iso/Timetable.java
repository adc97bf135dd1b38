package meridian.gateway.iso;

import java.time.Duration;
import java.time.LocalDate;
import java.util.OptionalLong;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.agent.AgentView.OpenDay;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.DayCalendar;
import org.jspecify.annotations.Nullable;

/// Says when a transaction is due, and by which ledger time it must be paid.
///
/// Either the ledger's time or this gateway's clock may be wrong. Where they differ, the sender's stamp shows which one
/// the sender lives by. What is left of the limit by that clock is then added to the ledger's time. A deadline that the
/// sender wrote is never extended.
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
    /// @param isDatedLater whether it is due only after its message was made, which a resend does not change
    record Slot(boolean isDue, long deadlineMs, boolean isClear, boolean isDatedLater) {}

    /// By its written times alone, with no limit.
    Slot asWritten(Transaction transaction) {
        long nowMs = nowFor(transaction.identity());
        Period written = transaction.period();
        return new Slot(
                hasCome(dueMs(transaction, nowMs), nowMs), written.untilMs(), nowMs < written.unclearFromMs(), false);
    }

    Slot of(Transaction transaction) {
        long nowMs = nowFor(transaction.identity());
        long dueMs = dueMs(transaction, nowMs);
        Period limited = transaction.route().limit(Period.from(dueMs), limit);
        long untilMs = limited.untilMs();
        boolean isClear = nowMs < limited.unclearFromMs();
        boolean isDue = hasCome(dueMs, nowMs);
        boolean isDatedLater = !isDue;
        if (byBank != null) {
            OptionalLong startMs = byBank.startOf(transaction.identity(), nowMs);
            untilMs = Math.min(untilMs, Math.max(startMs.orElse(nowMs), dueMs) + limit.toMillis());
            isClear &= startMs.isPresent();
            isDatedLater |= dueMs > startMs.orElse(nowMs);
        }
        long leadMs = ledgerMs() - nowMs;
        Period written = transaction.period();
        if (leadMs > AGREEING_MS && untilMs < written.untilMs())
            untilMs += Math.min(leadMs, written.untilMs() - untilMs);
        long deadlineMs = Math.min(untilMs, written.untilMs());
        if (ledgerMs() > 0 && leadMs < -STALE_MS && deadlineMs <= nowMs) {
            // A ledger that is behind would still pay it. But it had to wait for that ledger to be due.
            long lastMs = written.untilMs() <= nowMs ? Long.MIN_VALUE : dueMs + limit.toMillis();
            deadlineMs = Math.min(deadlineMs, Math.max(lastMs, ledgerMs() - 1));
        }
        return new Slot(isDue, deadlineMs, isClear && nowMs < written.unclearFromMs(), isDatedLater);
    }

    /// Null unless it travels between banks and may wait.
    @Nullable
    Leeway leewayOf(Message message, Transaction transaction, Slot slot) {
        Route.Haste haste = transaction.route().haste();
        boolean mayAlwaysWait =
                haste == Route.Haste.NOT_URGENT || message.version().startsWith(Kind.BANK_TRANSFER.type());
        if (byBank == null || !(mayAlwaysWait || (slot.isDatedLater && haste != Route.Haste.INSTANT))) return null;
        long nowMs = nowFor(transaction.identity());
        long dueMs = dueMs(transaction, nowMs);
        long writtenMs = Math.min(
                transaction.period().untilMs(),
                transaction.route().limit(Period.from(dueMs), limit).untilMs());
        ClosingTime closing = payers.roster().parameters().calendar().closing();
        if (!slot.isDue && closing != null && transaction.period().isFromItsDate())
            dueMs = Math.min(
                    dueMs, closing.millisOn(transaction.identity().day().minusDays(1)));
        // As with an instant payment, a resend has the same deadline, and a ledger that is ahead takes no time away.
        long fromMs =
                Math.max(dueMs, byBank.startOf(transaction.identity(), nowMs).orElse(nowMs));
        long waitMs = Leeway.LONGEST_WAIT.toMillis() + Math.max(0, ledgerMs() - nowMs - AGREEING_MS);
        long lastMs = fromMs + Math.min(waitMs, Long.MAX_VALUE - fromMs);
        return new Leeway(slot.isDue ? 0 : dueMs, Math.min(writtenMs, lastMs), !mayAlwaysWait);
    }

    /// The present, by whichever clock this sender agrees with.
    private long nowFor(Identity identity) {
        long leadMs = ledgerMs() - ownMs;
        if (ledgerMs() == 0 || (leadMs <= AGREEING_MS && leadMs >= -STALE_MS)) return ownMs;
        Stamp stamp = Stamp.of(identity.created(), byBank == null ? null : byBank.zone());
        // A stamp with no offset fits any clock, so the slower one counts, which never makes a payment early.
        if (stamp.earliestMs() != stamp.latestMs()) return Math.min(ownMs, ledgerMs());
        // Stamps get older on their way, so one that lies between the clocks is mostly the faster one's.
        long slowerMs = Math.min(ownMs, ledgerMs());
        return stamp.latestMs() > slowerMs + Math.abs(leadMs) / 4 ? Math.max(ownMs, ledgerMs()) : slowerMs;
    }

    /// No clock alone makes a payment early.
    private boolean hasCome(long timeMs, long nowMs) {
        return timeMs <= nowMs && (ledgerMs() == 0 || timeMs <= ledgerMs() + AGREEING_MS);
    }

    /// A settlement date is due at its sender's midnight, or once its business day is open if that is sooner.
    private long dueMs(Transaction transaction, long nowMs) {
        Period written = transaction.period();
        if (!written.isFromItsDate()) return written.fromMs();
        return Math.min(written.fromMs(), openingOf(transaction.identity().day(), nowMs));
    }

    /// When the date's business day opened, if it has. Copies of what was paid before version 4 of the rules are sought
    /// only from their date's midnight on, so until then no day opens early.
    private long openingOf(LocalDate date, long nowMs) {
        DayCalendar calendar = payers.roster().parameters().calendar();
        ClosingTime closing = calendar.closing();
        OpenDay day = payers.view().day();
        LocalDate openDate = calendar.dateOf(day.number()).orElse(null);
        if (closing == null || openDate == null || date.isAfter(openDate) || !payers.hasLongSeals())
            return Long.MAX_VALUE;
        long scheduledMs = closing.millisOn(date.minusDays(1));
        // A ledger that is ahead has passed days that are still to come for the sender.
        if (date.isBefore(openDate)) return scheduledMs;
        // The close may have been moved, or have come late in an outage.
        long openedMs = day.openedMillis() > 0 ? day.openedMillis() : scheduledMs;
        return Math.min(openedMs, Math.min(ledgerMs(), nowMs));
    }

    private long ledgerMs() {
        return payers.view().timeMillis();
    }
}
