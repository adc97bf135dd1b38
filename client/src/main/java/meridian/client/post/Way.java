package meridian.client.post;

import meridian.protocol.committee.Peer;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The relay that one [Line] takes: the last that brought news. If that fails it tries the next standby, and then
/// members and standbys in turn, since the other end may reach no standby that this one does.
///
/// Each end also [draws][#approach] the line to a standby near itself, and the other end follows. A relay in either
/// one's site makes the way as short as a direct one. See `journal/letters.md`.
final class Way {
    /// Members have better things to do, so after this the standbys get another try.
    private static final long DETOUR_NANOS = 5_000_000_000L;

    /// For so long, frames that the other end still sends by the old way do not end a try.
    private static final long TRY_NANOS = 500_000_000;

    /// Between two approaches. The pause doubles whenever a near relay fails, since each such try delays letters.
    private static final long LEAST_PAUSE_NANOS = 5_000_000_000L;

    private static final long LONGEST_PAUSE_NANOS = 64 * LEAST_PAUSE_NANOS;

    private final Loop loop;
    private final Relays relays;
    private Peer.Node relay;
    private int standbyTurn;
    private int memberTurn;
    private boolean isMembersTurn;
    private long directNanos;
    private long triedNanos;
    private long approachedNanos;
    private long pauseNanos = LEAST_PAUSE_NANOS;
    private boolean isApproaching;

    /// @param turn spreads the lines over the relays
    Way(Loop loop, Relays relays, Peer.Node first, int turn) {
        this.loop = loop;
        this.relays = relays;
        relay = first;
        standbyTurn = memberTurn = turn;
        directNanos = loop.nanoTime();
        triedNanos = directNanos - TRY_NANOS;
        approachedNanos = directNanos - pauseNanos;
        // A member may only have been quicker with the greeting.
        if (relays.isDetour(first)) review(true);
    }

    Peer.Node relay() {
        return relay;
    }

    /// Call it before letters leave, since only their receipts show whether the new relay works.
    void approach() {
        long now = loop.nanoTime();
        if (now - approachedNanos < pauseNanos || relays.isNear(relay) || relays.isDetour(relay)) return;
        Peer.Node near = relays.pickNear(standbyTurn);
        if (near == null) return;
        relay = near;
        approachedNanos = now;
        isApproaching = true;
    }

    void heardThrough(Peer.Node carrier) {
        if (!relays.isLive(carrier)) return;
        if (isApproaching && loop.nanoTime() - approachedNanos < TRY_NANOS) return;
        if (relays.isDetour(carrier) && !relays.isDetour(relay) && loop.nanoTime() - triedNanos < TRY_NANOS) return;
        relay = carrier;
        isMembersTurn = false;
    }

    /// @param hasFailed whether a frame is overdue
    void review(boolean hasFailed) {
        if (!relays.isDetour(relay)) directNanos = loop.nanoTime();
        if (!hasFailed && relays.isLive(relay) && loop.nanoTime() - directNanos <= DETOUR_NANOS) return;
        if (!hasFailed) triedNanos = loop.nanoTime();
        if (hasFailed && relays.isNear(relay)) shunTheNear();
        isApproaching = false;
        Peer.Node next = next();
        if (relay.equals(next)) next = next();
        if (next != null) relay = next;
        isMembersTurn = !isMembersTurn && relays.pickMember(0) != null;
        directNanos = loop.nanoTime();
    }

    private void shunTheNear() {
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        approachedNanos = loop.nanoTime();
    }

    private Peer.@Nullable Node next() {
        return isMembersTurn ? relays.pickMember(memberTurn--) : relays.pick(++standbyTurn);
    }
}
