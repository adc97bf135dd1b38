package meridian.server.http;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import meridian.protocol.flow.Budget;
import meridian.protocol.flow.TokenBucket;

/// Whoever is charged for a request, with its share of the server.
final class Party {
    static final int COSTLY_AT_ONCE = 8;

    /// Bytes that are only discarded make no garbage, and a refused caller may not read until it has sent them all.
    private static final int CHEAPER_DISCARDING = 8;

    private final Door door;
    private final TokenBucket discards;
    private final Quota bytes;
    private final Budget.Share heap;
    private final Quota connections;
    private final TokenBucket uploads;
    private final TokenBucket expansions;
    private final TokenBucket costlyCalls;
    private final long nanosPerSecond;
    private final Map<EventLoop, ThreadShare> threadTime = new ConcurrentHashMap<>();
    private final Executor workers;
    private final Map<String, Turns> turns = new ConcurrentHashMap<>();
    private final Map<String, Executor> blocking = new ConcurrentHashMap<>();

    Party(
            Quota bytes,
            Budget.Share heap,
            Quota connections,
            long bytesPerSecond,
            long nanosPerSecond,
            long costlyPerSecond,
            Executor workers,
            Door.Hall hall) {
        this.door = new Door(hall);
        this.costlyCalls = new TokenBucket(costlyPerSecond, Duration.ofSeconds(1), System.nanoTime());
        this.uploads = new TokenBucket(bytesPerSecond, Duration.ofMillis(100), System.nanoTime());
        this.expansions = new TokenBucket(bytesPerSecond, Duration.ofMillis(100), System.nanoTime());
        this.discards = new TokenBucket(
                (long) ((double) CHEAPER_DISCARDING * bytesPerSecond), Duration.ofMillis(100), System.nanoTime());
        this.nanosPerSecond = nanosPerSecond;
        this.bytes = bytes;
        this.heap = heap;
        this.connections = connections;
        this.workers = workers;
    }

    Door door() {
        return door;
    }

    /// Paces the bodies of its refused requests.
    TokenBucket discards() {
        return discards;
    }

    /// Requests and their answers, from the first byte that arrives to the last that leaves.
    Quota bytes() {
        return bytes;
    }

    /// The same by the memory that handling them takes, of which the process has one budget for all parties.
    Budget.Share heap() {
        return heap;
    }

    Quota connections() {
        return connections;
    }

    /// Paces its bodies, since all parties pay for the garbage that they make.
    TokenBucket uploads() {
        return uploads;
    }

    /// The part of [#uploads] that shows only once a body is read. Slower reading comes too late for the bodies that
    /// are here already, so those wait for this.
    TokenBucket expansions() {
        return expansions;
    }

    /// The nanoseconds that its requests may take of a thread that all parties share.
    ThreadShare timeOn(EventLoop thread) {
        return threadTime.computeIfAbsent(thread, _ -> new ThreadShare(nanosPerSecond, System.nanoTime()));
    }

    TokenBucket costlyCalls() {
        return costlyCalls;
    }

    /// For large bodies and costly calls, which would hold up all the other connections of a socket thread.
    Executor workers() {
        return workers;
    }

    /// Bounds the party's [costly][Routes.Handler#costly] calls of one route.
    Turns turnsAt(String route) {
        return turns.computeIfAbsent(route, _ -> new Turns(COSTLY_AT_ONCE));
    }

    /// Each route has its own, so that one whose calls hang holds up no other.
    Executor blockingThreadsAt(String route) {
        return blocking.computeIfAbsent(
                route, _ -> new PartyThreads("http-blocking", COSTLY_AT_ONCE, Integer.MAX_VALUE));
    }
}
