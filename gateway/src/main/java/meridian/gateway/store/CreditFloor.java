package meridian.gateway.store;

import java.time.Duration;
import java.time.LocalDate;
import meridian.gateway.iso.Identity;
import meridian.gateway.letter.Ticket;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRegister;

/// What a store has forgotten. Every answer goes by this, and none by a setting or a clock, so it holds whatever
/// those are changed to.
///
/// @param height it has all from this one on, or 0 if it has forgotten nothing
/// @param timeMs nothing that it has forgotten is of a later ledger time
public record CreditFloor(long height, long timeMs) {
    public static final CreditFloor NONE = new CreditFloor(0, 0);

    /// No offer is paid longer than this before its deadline.
    private static final long LONGEST_WAIT_MS = Duration.ofDays(35).toMillis();

    public boolean hides(long ofHeight) {
        return ofHeight < height;
    }

    /// Whether a payment with this date may be forgotten. One is paid only once it is due, and has a day to spare for
    /// its zone. False if the text is no date.
    public boolean mayHideDay(String day) {
        if (height == 0) return false;
        LocalDate date = Identity.parsed(day);
        return date.isAfter(AgentEntry.EARLIEST) && !date.isAfter(AgentRegister.firstDayWithNotice(timeMs));
    }

    /// Whether a payment with this date is sure to be there, if it was ever credited.
    public boolean covers(String day) {
        return height == 0 || Identity.parsed(day).isAfter(AgentRegister.firstDayWithNotice(timeMs));
    }

    /// Whether another bank's credit of this payment may be forgotten.
    public boolean mayHideCopyOf(Identity offered) {
        return height > 0
                && offered.isNamed()
                && mayHideDay(offered.daysOfCopies().getLast());
    }

    /// Whether this offer may have been paid, and be forgotten.
    public boolean mayHideCreditOf(Ticket ticket) {
        return height > 0 && ticket.deadlineMs() - LONGEST_WAIT_MS <= timeMs;
    }

    /// What either has forgotten.
    public CreditFloor and(CreditFloor other) {
        return new CreditFloor(Math.max(height, other.height), Math.max(timeMs, other.timeMs));
    }
}
