package meridian.gateway.payer;

import java.util.NavigableSet;
import java.util.TreeSet;
import meridian.gateway.letter.Ticket;
import org.jspecify.annotations.Nullable;

/// The offers that wait for one payee's pace, the most urgent first.
final class PayeeQueue {
    private final PayeePace pace = new PayeePace();
    private final NavigableSet<OpenOffer> unsent = new TreeSet<>(OpenOffer.BY_END);

    /// Whether one has waited in vain since none waited.
    private boolean isSwamped;

    /// Whether a new one would only wait in vain too.
    boolean refuses(long lifeMs, long nowMs) {
        return isSwamped && unsent.size() >= pace.window(lifeMs, nowMs);
    }

    void add(OpenOffer offer) {
        unsent.add(offer);
    }

    /// Null if none waits.
    @Nullable
    OpenOffer first() {
        if (!unsent.isEmpty()) return unsent.first();
        isSwamped = false;
        pace.rest();
        return null;
    }

    boolean mayLeave(long lifeMs, long nowMs) {
        return pace.admits(lifeMs, nowMs);
    }

    void sent(OpenOffer offer, long nowMs) {
        unsent.remove(offer);
        pace.sent(offer.ref(), nowMs);
    }

    void waitedInVain() {
        isSwamped = true;
    }

    void answered(OpenOffer offer, long nowMs) {
        unsent.remove(offer);
        pace.answered(offer.ref(), nowMs);
    }

    /// Of a verdict on no open offer.
    void heardLate(Ticket.Ref ref, long nowMs) {
        pace.heardLate(nowMs);
    }

    void ranOut(OpenOffer offer, long nowMs) {
        unsent.remove(offer);
        pace.ranOut(offer.ref(), nowMs);
    }
}
