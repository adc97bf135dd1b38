package meridian.replica.liveness;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// What each member has used of its turn: time, and bytes that execution refused. The time bounds whatever
/// [Obligations] miss, such as a withheld act, a rationed bank or a clock that is held back.
///
/// Liars can end a view or an epoch and have the turn again, so an account outlives both. It is cleared only when f
/// other members have had a block made final since, and so an honest one among any f+1.
public final class TurnAccounts {
    private static final int TOLERATED_WASTE_BYTES = 256 << 10;

    private static final class Account {
        final Set<Peer.Node> ledSince = new HashSet<>();
        long heldNanos;
        long wasteBytes;
    }

    private final Timing timing;
    private final Map<Peer.Node, Account> accounts = new HashMap<>();
    private Peer.@Nullable Node holder;

    /// The holder's time in this turn, which joins its account when the turn passes.
    private long turnNanos;

    public TurnAccounts(Timing timing) {
        this.timing = timing;
    }

    /// The turn has come to this member.
    public void began(Peer.Node leader) {
        if (holder != null) {
            of(holder).heldNanos += turnNanos;
            of(holder).ledSince.clear();
        }
        holder = leader;
        turnNanos = 0;
    }

    /// More views in a row have failed than liars can lead, so the time that they took says nothing of their leaders.
    public void forgive() {
        accounts.clear();
        holder = null;
    }

    /// The turn has lasted this much longer.
    public void held(long nanos) {
        turnNanos += nanos;
    }

    /// Takes each final block in turn, and says whether its proposer has now wasted too much.
    public boolean led(Peer.Node proposer, long wasteBytes, int faults) {
        Account own = of(proposer);
        accounts.values().forEach(account -> account.ledSince.add(proposer));
        own.ledSince.clear();
        own.wasteBytes += wasteBytes;
        accounts.values().removeIf(account -> account.ledSince.size() >= faults);
        return wasteBytes > 0 && own.wasteBytes > TOLERATED_WASTE_BYTES;
    }

    /// What the member may yet waste.
    public long spareBytes(Peer.Node leader) {
        return TOLERATED_WASTE_BYTES - of(leader).wasteBytes;
    }

    /// Whether the member's turn has outlasted what others said of it before it began.
    public boolean isUnderWay(Peer.Node leader) {
        return leader.equals(holder) && turnNanos > timing.nanos(Span.DOUBT) + timing.nanos(Span.HEARTBEAT_INTERVAL);
    }

    /// Whether the member should hand over.
    public boolean isUsedUp(Peer.Node leader) {
        return heldNanos(leader) >= timing.nanos(Span.TURN) || spareBytes(leader) < TOLERATED_WASTE_BYTES / 2;
    }

    /// Whether it should have by now, even if it was idle and its last block took the whole timeout.
    public boolean isOverdrawn(Peer.Node leader, long timeoutNanos) {
        return heldNanos(leader) > timing.nanos(Span.TURN) + timing.nanos(Span.IDLE_INTERVAL) + timeoutNanos;
    }

    private long heldNanos(Peer.Node member) {
        return of(member).heldNanos + (member.equals(holder) ? turnNanos : 0);
    }

    private Account of(Peer.Node member) {
        return accounts.computeIfAbsent(member, _ -> new Account());
    }
}
