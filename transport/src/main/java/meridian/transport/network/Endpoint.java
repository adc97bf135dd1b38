package meridian.transport.network;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Budget;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Lane;
import meridian.protocol.port.Receiver;
import org.jspecify.annotations.Nullable;

/// What all the connections of one network share: who we are, whom we accept, and who hears of it. Thread-safe.
final class Endpoint {
    private static final long SHARED_BUFFER_BYTES = 128 << 20;
    private static final int FREE_BUFFER_BYTES = 64 << 10;
    private static final long PACED_BYTES_PER_SECOND = 8 << 20;
    private static final Duration PACED_BURST = Duration.ofMillis(250);

    /// For all the gateways in this process, since each would otherwise queue megabytes for a node that has paused.
    private static final Budget UNSENT = new Budget(Runtime.getRuntime().maxMemory() / 16);

    private static final Map<Peer.Node, Budget.Share> UNSENT_BY_NODE = new ConcurrentHashMap<>();

    /// With what each message is charged, three times the questions that a node answers.
    private static final long QUESTION_BYTES_PER_SECOND = 32 << 20;

    /// As much as a standby relays for one bank. See `journal/letters.md`.
    private static final long LETTER_BYTES_PER_SECOND = 64 << 20;

    /// Each costs a signature check. A connection has up to 32 gateways, and refused ones try again every two seconds.
    static final int JOINS_PER_SECOND = 64;

    static final Duration JOIN_BURST = Duration.ofSeconds(8);

    private record Way(Peer principal, Lane lane) {}

    private final Map<Way, TokenBucket> joins = new ConcurrentHashMap<>();
    private final Queue<Budget.Claim> unsent = new ConcurrentLinkedQueue<>();
    private final Hash ledger;
    private final Peer self;
    private final long session;
    private final TlsIdentity tls;
    private final NetworkThreads threads;
    private final List<Traffic> traffic =
            Arrays.stream(Lane.values()).map(_ -> new Traffic()).toList();
    private final Set<Stream> streams = ConcurrentHashMap.newKeySet();
    private final Commons<Peer, Stream> buffers = new Commons<>(SHARED_BUFFER_BYTES, this::evict);
    private final Map<Way, TokenBucket> readingRates = new ConcurrentHashMap<>();
    private final AtomicLong evictions = new AtomicLong();
    private final AtomicLong bytesAwaitingLanes = new AtomicLong();

    private volatile Directory directory;
    private volatile boolean isStandby;
    private volatile @Nullable Receiver receiver;
    private volatile BooleanSupplier yields = () -> false;
    private volatile boolean closed;

    Endpoint(Hash ledger, Peer self, long session, TlsIdentity tls, NetworkThreads threads, Directory directory) {
        this.ledger = ledger;
        this.self = self;
        this.session = session;
        this.tls = tls;
        this.threads = threads;
        this.directory = directory;
        isStandby = directory.isStandby(self);
    }

    Hash ledger() {
        return ledger;
    }

    Peer self() {
        return self;
    }

    long session() {
        return session;
    }

    TlsIdentity tls() {
        return tls;
    }

    NetworkThreads threads() {
        return threads;
    }

    /// The thread for a connection with this peer, who has proved its name or is to be dialled.
    EventLoop threadFor(Peer peer, Lane lane) {
        return directory.isUrgent(peer) ? threads.next(lane, peer) : threads.nextForWatcher();
    }

    Traffic traffic(Lane lane) {
        return traffic.get(lane.ordinal());
    }

    Directory directory() {
        return directory;
    }

    void yieldWhile(BooleanSupplier isSpare) {
        yields = isSpare;
    }

    /// Whether it dials as a spare gateway.
    boolean yields() {
        return yields.getAsBoolean();
    }

    void start(Receiver listener) {
        receiver = listener;
    }

    /// No connection is made before the start or after the close.
    boolean isRunning() {
        return receiver != null && !closed;
    }

    Receiver receiver() {
        Receiver listener = receiver;
        if (listener == null) throw new IllegalStateException("the network has not been started");
        return listener;
    }

    /// How fast this peer is read on this lane, or null for as fast as it sends. Watchers and gateways have little to
    /// say on the votes lane. A gateway's bulk lane carries its letters, for which only a standby has much time.
    /// Even a question that is refused costs an answer.
    @Nullable
    TokenBucket readingRate(Peer peer, Lane lane) {
        boolean isPaced =
                lane == Lane.VOTES ? directory.isOneOfMany(peer) : lane != Lane.DATA && peer instanceof Peer.Gateway;
        if (!isPaced) return null;
        return readingRates.computeIfAbsent(
                new Way(peer.principal(), lane),
                _ -> new TokenBucket(() -> paceOf(lane), PACED_BURST, System.nanoTime()));
    }

    /// A standby that takes a seat reads letters at a member's pace from then on.
    private long paceOf(Lane lane) {
        if (lane == Lane.QUERIES) return QUESTION_BYTES_PER_SECOND;
        return lane == Lane.BULK && isStandby ? LETTER_BYTES_PER_SECOND : PACED_BYTES_PER_SECOND;
    }

    /// Whether one more gateway may ask to join a connection of this peer. Dialling anew gains it nothing.
    boolean mayJoin(Peer dialler, Lane lane) {
        long nowNanos = System.nanoTime();
        return joins.computeIfAbsent(
                        new Way(dialler.principal(), lane),
                        _ -> new TokenBucket(JOINS_PER_SECOND, JOIN_BURST, nowNanos))
                .tryTake(1, nowNanos);
    }

    Budget.Claim claimForFramesTo(Peer.Node node) {
        if (self instanceof Peer.Node) return Budget.unbounded().newShare().newClaim();
        Budget.Claim claim =
                UNSENT_BY_NODE.computeIfAbsent(node, _ -> UNSENT.newShare()).newClaim();
        unsent.add(claim);
        return claim;
    }

    /// The frames for all gateways that have yet to dial the lanes for them.
    AtomicLong bytesAwaitingLanes() {
        return bytesAwaitingLanes;
    }

    /// Whether a stream holds too little to be charged, so that ordinary traffic takes no lock. All such streams
    /// together hold no more than those that are charged may.
    boolean isFreeToBuffer(long bytes) {
        return bytes < FREE_BUFFER_BYTES && bytes * streams.size() <= SHARED_BUFFER_BYTES;
    }

    /// Charges a watcher or a gateway for the bytes that a stream has half read or not yet sent. Any number of
    /// them may lie, so a bound for each stream would add up to more than the heap.
    void buffered(Peer peer, Stream stream, long bytes) {
        buffers.hold(peer.principal(), stream, bytes);
    }

    private void evict(Stream stream) {
        evictions.incrementAndGet();
        stream.connection().close("greedy: the peer holds most of the shared buffers");
    }

    long evictions() {
        return evictions.get();
    }

    /// Pins a new set of keys, and cuts off whoever is no longer in it.
    void pin(Directory next) {
        directory = next;
        isStandby = next.isStandby(self);
        for (Stream stream : streams) {
            Stream.Remote remote = stream.remote();
            if (remote != null && !next.pins(remote.hello().sender(), remote.key())) {
                stream.close("revoked: the ledger no longer lists the peer's key");
            }
        }
    }

    void track(Stream stream) {
        streams.add(stream);
        if (closed) stream.close("closed: shutting down");
    }

    void forget(Stream stream) {
        streams.remove(stream);
    }

    int connectionCount() {
        return (int) streams.stream().map(Stream::connection).distinct().count();
    }

    void close() {
        closed = true;
        unsent.forEach(Budget.Claim::end);
        streams.forEach(stream -> stream.close("closed: shutting down"));
    }
}
