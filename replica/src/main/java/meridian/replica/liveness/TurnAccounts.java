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
        final long openedNanos;
        final Set<Peer.Node> ledSince = new HashSet<>();
        long heldNanos;
        long wasteBytes;

        Account(long openedNanos) {
            this.openedNanos = openedNanos;
        }
    }

    private final Timing timing;
    private final Map<Peer.Node, Account> accounts = new HashMap<>();
    private Peer.@Nullable Node holder;

    /// The holder's time in this turn, which joins its account when the turn passes.
    private long turnNanos;

    public TurnAccounts(Timing timing) {
        this.timing = timing;
    }

    /// The turn has come to this member. An old account lapses, or views that all fail would use up every member's.
    public void began(Peer.Node leader, long nowNanos) {
        if (holder != null) {
            Account last = of(holder, nowNanos);
            last.heldNanos += turnNanos;
            last.ledSince.clear();
        }
        holder = leader;
        turnNanos = 0;
        accounts.values().removeIf(account -> nowNanos - account.openedNanos > timing.nanos(Span.MEMORY));
    }

    /// The turn has lasted this much longer.
    public void held(long nanos) {
        turnNanos += nanos;
    }

    /// Takes each final block in turn, and says whether its proposer has now wasted too much.
    public boolean led(Peer.Node proposer, long wasteBytes, int faults, long nowNanos) {
        Account own = of(proposer, nowNanos);
        accounts.values().forEach(account -> account.ledSince.add(proposer));
        own.ledSince.clear();
        own.wasteBytes += wasteBytes;
        accounts.values().removeIf(account -> !account.equals(own) && account.ledSince.size() >= faults);
        return wasteBytes > 0 && own.wasteBytes > TOLERATED_WASTE_BYTES;
    }

    /// Whether the member's turn has outlasted what others said of it before it began.
    public boolean isUnderWay(Peer.Node leader) {
        return leader.equals(holder) && turnNanos > timing.nanos(Span.DOUBT) + timing.nanos(Span.HEARTBEAT_INTERVAL);
    }

    /// Whether the member should hand over.
    public boolean isUsedUp(Peer.Node leader) {
        return heldNanos(leader) >= timing.nanos(Span.TURN);
    }

    /// Whether it should have by now, even if it was idle and its last block took the whole timeout.
    public boolean isOverdrawn(Peer.Node leader, long timeoutNanos) {
        return heldNanos(leader) > timing.nanos(Span.TURN) + timing.nanos(Span.IDLE_INTERVAL) + timeoutNanos;
    }

    private long heldNanos(Peer.Node member) {
        Account account = accounts.get(member);
        return (account == null ? 0 : account.heldNanos) + (member.equals(holder) ? turnNanos : 0);
    }

    private Account of(Peer.Node member, long nowNanos) {
        return accounts.computeIfAbsent(member, _ -> new Account(nowNanos));
    }
}
