package meridian.gateway.payer;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import meridian.gateway.letter.Ticket;

/// Whether one payee would come to another offer in time. Its *backlog* is the offers that it has yet to reach. That
/// may be only a few at first, and each verdict shows how many more.
///
/// A payee that takes seconds for a verdict cannot be tried out within an offer's life, and may well think about any
/// number at once. So it is *paced* only from a quick verdict or offers that run out, and only for as long as it
/// behaves as a queue does: its verdicts keep coming, and in about the order of the offers.
final class PayeePace {
    private static final int FIRST_BACKLOG = 16;
    private static final int LEAST_BACKLOG = 2;

    /// For each round of verdicts.
    private static final int GROWTH = 4;

    /// So many earlier offers count as reached with each verdict, since a payee may put some aside.
    private static final int OVERTAKEN = 3;

    private static final long QUICK_MS = 1_000;

    /// The least work that a payee is given. The less it has, the more can its pace fall before an offer runs out.
    private static final long LEAST_WORK_MS = 3_000;

    /// One that says nothing for this long is down, and gets all offers when it is back.
    private static final long SILENT_MS = 8_000;

    /// An offer in the backlog, and how far the payee had come when it left.
    private record Sent(long number, long atMs, long reached, long reachedMs) {}

    private final SequencedMap<Ticket.Ref, Sent> backlog = new LinkedHashMap<>();
    private long sent;
    private long reached;
    private long reachedMs;
    private boolean wasHeard;
    private long heardMs;
    private boolean hasRunOut;
    private boolean isPaced;

    /// The last verdict has shown so many offers reached in so much time. None is known after a rest.
    private long roundOffers;

    private long roundMs;

    /// The longest wait for a verdict since the last rest, as between two polls of the payee's system.
    private long pauseMs;

    /// The backlog below which an offer with this much time left may leave.
    long window(long lifeMs, long nowMs) {
        isPaced &= backlog.isEmpty() || nowMs - Math.max(heardMs, oldest().atMs) < QUICK_MS;
        if (!isPaced && !backlog.isEmpty() && nowMs - oldest().atMs >= QUICK_MS) return Long.MAX_VALUE;
        if (roundOffers == 0) return FIRST_BACKLOG;
        long workMs = Math.min(Math.max(LEAST_WORK_MS, GROWTH * pauseMs), lifeMs * 2 / 3);
        return Math.clamp(
                roundOffers * workMs / roundMs,
                isPaced ? LEAST_BACKLOG : FIRST_BACKLOG,
                Math.max(FIRST_BACKLOG, GROWTH * roundOffers));
    }

    boolean admits(long lifeMs, long nowMs) {
        return backlog.size() < window(lifeMs, nowMs);
    }

    void sent(Ticket.Ref offer, long nowMs) {
        if (backlog.isEmpty()) reachedMs = nowMs;
        backlog.put(offer, new Sent(sent++, nowMs, reached, reachedMs));
    }

    /// Of a verdict on no open offer, which may also be a second gateway's.
    void heardLate(long nowMs) {
        if (hasRunOut) heard(nowMs);
    }

    private void heard(long nowMs) {
        wasHeard = true;
        heardMs = nowMs;
    }

    void answered(Ticket.Ref offer, long nowMs) {
        heard(nowMs);
        Sent left = backlog.remove(offer);
        if (left == null) return;
        boolean isInOrder = backlog.isEmpty() || left.atMs - oldest().atMs < QUICK_MS;
        isPaced = isInOrder && (isPaced || nowMs - left.atMs < QUICK_MS);
        reached++;
        for (int i = 0; i < OVERTAKEN && !backlog.isEmpty() && oldest().number < left.number; i++) {
            backlog.pollFirstEntry();
            reached++;
        }
        roundOffers = reached - left.reached;
        roundMs = Math.max(1, nowMs - left.reachedMs);
        pauseMs = Math.max(pauseMs, nowMs - reachedMs);
        reachedMs = nowMs;
    }

    void ranOut(Ticket.Ref offer, long nowMs) {
        hasRunOut = true;
        isPaced |= backlog.remove(offer) != null && backlog.size() > FIRST_BACKLOG && isUp(nowMs);
    }

    /// No offer waits to leave.
    void rest() {
        if (!backlog.isEmpty()) return;
        roundOffers = 0;
        pauseMs = 0;
        hasRunOut = false;
    }

    private boolean isUp(long nowMs) {
        return wasHeard && nowMs - heardMs < SILENT_MS;
    }

    private Sent oldest() {
        return backlog.firstEntry().getValue();
    }
}
