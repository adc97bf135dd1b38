package meridian.transport.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import meridian.protocol.port.Loop;

/// Decides whose handshake begins next. Confined to its loop.
///
/// - **Only strangers are rationed.** Each handshake takes a token, which a peer gives back by proving a key of the
///   roster. So a roster of any size comes in as fast as the lobby's threads can work.
/// - **Callers wait here,** and not on those threads, so that the order counts: nodes, then the lanes on which writers
///   pay, then the rest.
/// - **Addresses take turns.** Anyone can claim to be a node, so claims count for nothing while the ration is low.
final class Door {
    static final int STRANGERS_PER_SECOND = 250;
    static final int STRANGERS_AT_ONCE = 2000;

    /// For each node or bank: every lane of as many gateways as a bank may have.
    static final int REFUNDS_AT_ONCE = 32;

    /// If the largest roster's banks all dial without end, they add about as much as strangers can.
    private static final int SECONDS_PER_REFUND = 16;

    /// Enough to keep the lobby's threads busy.
    static final int MAX_BEGINNING = 16;

    /// The acceptor bounds the open connections, and this the closed ones that an address leaves behind.
    private static final int MAX_WAITING_EACH = 1 << 14;

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    /// A connection that waits for its handshake.
    interface Caller {
        boolean isWaiting();

        /// Must lead to [Door#begun].
        void begin();

        void turnAway();
    }

    /// In the order in which they are served.
    private enum Rank {
        NODE,
        PAYING,
        OTHER;

        static Rank claimedIn(Preamble preamble) {
            boolean pays = preamble.lane() == Lane.VOTES || preamble.lane() == Lane.DATA;
            return switch (preamble.dialler()) {
                case NODE -> NODE;
                case GATEWAY -> pays ? PAYING : OTHER;
                case SPARE -> OTHER;
            };
        }
    }

    private final Loop loop;

    /// By rank, and in each by address.
    private final List<Mailbox<Object>> waiting;

    private final TokenBucket ration;

    /// Charged as the ration is, so it is empty while half of that is spent.
    private final TokenBucket halfRation;

    private final Map<Peer, TokenBucket> refunds = new HashMap<>();
    private int beginning;
    private int servedRank;
    private boolean isTimerSet;

    Door(Loop loop) {
        this.loop = loop;
        waiting = Stream.of(Rank.values())
                .map(_ -> new Mailbox<>(loop, (long) MAX_WAITING_EACH * Mailbox.MIN_TASK_BYTES, MAX_WAIT))
                .toList();
        Duration burst = Duration.ofSeconds(STRANGERS_AT_ONCE / STRANGERS_PER_SECOND);
        ration = new TokenBucket(STRANGERS_PER_SECOND, burst, loop.nanoTime());
        halfRation = new TokenBucket(STRANGERS_PER_SECOND, burst.dividedBy(2), loop.nanoTime());
    }

    void knock(Object origin, Preamble preamble, Caller caller) {
        Rank rank = believesClaims() ? Rank.claimedIn(preamble) : Rank.OTHER;
        if (waiting.get(rank.ordinal()).add(origin, 0, () -> begin(caller), caller::turnAway)) admit();
        else caller.turnAway();
    }

    /// A lobby's thread has got round to a caller.
    void begun() {
        beginning--;
        admit();
    }

    /// A handshake has shown this peer. Call it once for each connection.
    void proved(Peer peer) {
        long nowNanos = loop.nanoTime();
        TokenBucket left = refunds.computeIfAbsent(
                peer.principal(),
                _ -> new TokenBucket(1, Duration.ofSeconds((long) REFUNDS_AT_ONCE * SECONDS_PER_REFUND), nowNanos));
        if (!left.tryTake(SECONDS_PER_REFUND, nowNanos)) return;
        ration.giveBack(1);
        halfRation.giveBack(1);
        admit();
    }

    private void begin(Caller caller) {
        if (!caller.isWaiting()) return;
        ration.take(1, loop.nanoTime());
        halfRation.take(1, loop.nanoTime());
        beginning++;
        caller.begin();
    }

    private void admit() {
        while (beginning < MAX_BEGINNING && !waiting.stream().allMatch(Mailbox::isEmpty)) {
            long waitNanos = ration.nanosUntilTokens(loop.nanoTime());
            if (waitNanos > 0) {
                admitAfter(waitNanos);
                return;
            }
            if (believesClaims()) servedRank = -1;
            do {
                servedRank = (servedRank + 1) % waiting.size();
            } while (waiting.get(servedRank).isEmpty());
            waiting.get(servedRank).runNext();
        }
    }

    private boolean believesClaims() {
        return halfRation.hasTokens(loop.nanoTime());
    }

    private void admitAfter(long nanos) {
        if (isTimerSet) return;
        isTimerSet = true;
        loop.after(nanos, () -> {
            isTimerSet = false;
            admit();
        });
    }
}
