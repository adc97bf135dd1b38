package meridian.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.protocol.proof.Spelling;
import meridian.replica.follower.Follower;
import meridian.replica.ledger.Snapshot;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import meridian.server.http.HttpError;
import meridian.server.http.Request;
import meridian.server.http.Response;

/// A node's own state and blocks as CSV, while it carries on. Only what is certified is exported. These methods block.
final class Exports {
    private static final int MAX_RUNNING = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(20);

    /// What is read in one task of the storage loop, which live blocks also need.
    private static final int STEP_BYTES = 512 << 10;

    private final Follower follower;
    private final Semaphore running = new Semaphore(MAX_RUNNING);

    private record Prepared(long height, Response.Stream body) {}

    Exports(Follower follower) {
        this.follower = follower;
    }

    Response balances(Request request) {
        request.allowOnly(Set.of("min_height", "limits"));
        boolean withLimits = request.queryFlag("limits");
        long minHeight = request.queryNumber("min_height", 0, Long.MAX_VALUE);
        return limited(() -> {
            Snapshot snapshot = freeze(minHeight);
            return new Prepared(snapshot.manifest().commit().height(), out -> {
                try (snapshot) {
                    Spelling spelling = spelling();
                    int chunks = snapshot.balanceChunks();
                    Response.measure(
                            out,
                            trial -> new CsvRows(trial, spelling).balances(chunks, snapshot::readBalances, withLimits));
                    new CsvRows(out, spelling).balances(chunks, snapshot::takeBalances, withLimits);
                }
            });
        });
    }

    Response transfers(Request request) {
        request.allowOnly(Set.of("from", "to"));
        long from = request.queryNumber("from", -1, Long.MAX_VALUE);
        long to = request.queryNumber("to", follower.status().certifiedHeight(), Long.MAX_VALUE);
        return limited(() -> {
            awaitStored(to, request.query("to") != null);
            List<HeightRange> ranges = held(from, to);
            Spelling spelling = spelling();
            Response.Stream all = out -> {
                var rows = new CsvRows(out, spelling);
                rows.beginTransfers();
                for (HeightRange range : ranges) copy(range, rows);
                rows.flush();
            };
            return new Prepared(ranges.isEmpty() ? 0 : ranges.getLast().last(), out -> {
                Response.measure(out, all);
                all.writeTo(out);
            });
        });
    }

    private Response limited(Supplier<Prepared> prepare) {
        if (!running.tryAcquire()) throw new HttpError(429, "overloaded", MAX_RUNNING + " exports are already running");
        try {
            Prepared export = prepare.get();
            Response response = Response.stream(Response.CSV, out -> {
                try {
                    export.body.writeTo(out);
                } finally {
                    running.release();
                }
            });
            return response.withHeader("Meridian-Height", Long.toString(export.height));
        } catch (RuntimeException e) {
            running.release();
            throw e;
        }
    }

    private Snapshot freeze(long minHeight) {
        var frozen = new CompletableFuture<Optional<Snapshot>>();
        follower.freeze(minHeight, PATIENCE, snapshot -> frozen.complete(Optional.ofNullable(snapshot)));
        return frozen.join().orElseThrow(() -> behind(minHeight));
    }

    /// A block reaches the log a moment after it is certified.
    private void awaitStored(long height, boolean required) {
        long deadline = System.nanoTime() + (required ? PATIENCE : POLL.multipliedBy(25)).toNanos();
        while (onLog(BlockStore::newestHeight) < height) {
            if (System.nanoTime() - deadline > 0) {
                if (required) throw behind(height);
                return;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private List<HeightRange> held(long from, long to) {
        long last = Math.min(to, onLog(BlockStore::newestHeight));
        return unbroken(onLog(store -> store.holdings().ranges()), from, last);
    }

    /// A gap is refused. Without a `from`, which is then negative, it begins at the oldest block that the node holds.
    static List<HeightRange> unbroken(List<HeightRange> held, long from, long last) {
        long first = from >= 0 || held.isEmpty()
                ? Math.max(from, 1)
                : held.getFirst().first();
        List<HeightRange> ranges = held.stream()
                .filter(range -> Math.max(range.first(), first) <= Math.min(range.last(), last))
                .map(range -> new HeightRange(Math.max(range.first(), first), Math.min(range.last(), last)))
                .toList();
        if (first <= last && !ranges.equals(List.of(new HeightRange(first, last)))) {
            throw new HttpError(410, "not_held", "this node lacks some blocks from " + first + " to " + last);
        }
        return ranges;
    }

    private void copy(HeightRange range, CsvRows rows) throws IOException {
        for (long next = range.first(); next <= range.last(); ) {
            long first = next;
            var read = new CompletableFuture<List<byte[]>>();
            follower.withChain(first, chain -> read.complete(chain.blocks().read(first, range.last(), STEP_BYTES)));
            List<byte[]> records = read.join();
            if (records.isEmpty()) throw new IOException("block " + first + " is pruned, damaged or out of reach");
            for (byte[] record : records) rows.transfers(StoredBlock.decode(record));
            next += records.size();
        }
    }

    private <T> T onLog(Function<BlockStore, T> read) {
        var result = new CompletableFuture<T>();
        follower.withBlocks(store -> result.complete(read.apply(store)));
        return result.join();
    }

    private Spelling spelling() {
        return Spelling.of(follower.genesis(), follower.status().roster());
    }

    private static HttpError behind(long height) {
        return new HttpError(503, "unavailable", "this node has no certified state at height " + height + " or later");
    }
}
