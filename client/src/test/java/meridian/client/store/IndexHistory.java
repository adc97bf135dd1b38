package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import meridian.client.StampedIds;
import meridian.client.core.port.GatewayStore;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.port.IdHash;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// Writes a data folder's index one run at a time, as this release does or as 4.0.0 did. Run `n` is batch `n` of the
/// chain, and its ids are stamped at millisecond `n`. The odd ones are long, and the even ones have a single id.
final class IndexHistory implements AutoCloseable {
    /// From so many ids on, release 4.0.0 wrote a table file and no log.
    private static final int LONG_RUN = 1024;

    enum Release {
        PRESENT,
        FOURTH
    }

    private final RocksResources resources;
    private final Path index;
    private final IdRecords records;
    private IndexSummary summary;
    private @Nullable StoredIds present;
    private @Nullable RocksDB fourth;

    IndexHistory(RocksResources resources, Path data, int bank, long salt) throws IOException {
        this.resources = resources;
        index = Files.createDirectories(data.resolve(RocksStore.INDEX));
        records = new IdRecords(salt);
        summary = new IndexSummary(SampleIds.LEDGER, bank, salt, 0, Marker.START);
    }

    void start(Release release) throws RocksDBException {
        stop();
        if (release == Release.PRESENT) present = new StoredIds(resources, index);
        else fourth = RocksDB.open(resources.options(), index.toString());
    }

    /// @param hasHorizon each long run then drops the long one before it, and so leaves the count as it was
    void write(int runs, boolean hasHorizon) throws RocksDBException {
        for (int i = 0; i < runs; i++) {
            int run = (int) summary.chainLength() + 1;
            var ids = new RecentIds(summary.ids(), sizeOf(run));
            for (int n = 0; n < sizeOf(run); n++)
                ids.add(IdHash.of(summary.salt(), high(run), low(n)), high(run), low(n), 0, n, run);
            Sweeper sweeper =
                    present != null ? present.sweeper() : new Sweeper(requireNonNull(fourth), new ReadOptions());
            sweeper.resume(summary.forgotten());
            sweeper.releaseLogBefore(summary.ids());
            if (hasHorizon) sweeper.raiseFloor(timeOf(run - 1), Duration.ofDays(1));
            summary = summary.with(summary.ids() + ids.count(), SampleIds.marker(run, run));
            if (present != null) {
                present.write(ids, summary, records);
                present.awaitDurable();
            } else {
                writeAsFourth(requireNonNull(fourth), sweeper, ids);
            }
            summary = summary.with(sweeper.forgotten());
        }
    }

    private void writeAsFourth(RocksDB database, Sweeper sweeper, RecentIds ids) throws RocksDBException {
        boolean isLogged = ids.count() < LONG_RUN;
        try (var batch = new WriteBatch();
                var how = new WriteOptions().setDisableWAL(!isLogged);
                var waiting = new FlushOptions().setWaitForFlush(true)) {
            var forgotten = sweeper.sweep(batch, ids);
            for (int n : ids.sorted()) batch.put(records.key(ids.high(n), ids.low(n)), records.record(ids, n));
            HashLog.append(batch, ids.idsBefore(), ids.hashesFrom(0));
            batch.put(IndexSummary.KEY, summary.with(forgotten).encoded());
            database.write(how, batch);
            if (!isLogged) database.flush(waiting);
        }
    }

    /// Of the chain up to a marker, no id may look new: it is found, or is behind the floor.
    static void assertWhole(GatewayStore store, Marker reach) {
        for (int run = 1; run <= reach.head().sequence(); run++) {
            if (timeOf(run) < store.floorMs()) continue;
            for (int n = 0; n < sizeOf(run); n += 7) {
                var entry = store.find(high(run), low(n), new byte[0], 0, 0);
                assertTrue(entry != null && entry.height() == run && entry.index() == n, "it lacks run " + run);
            }
        }
    }

    @Override
    public void close() {
        stop();
    }

    void stop() {
        if (present != null) present.close();
        if (fourth != null) fourth.close();
        present = null;
        fourth = null;
    }

    private static int sizeOf(int run) {
        return run % 2 == 1 ? LONG_RUN : 1;
    }

    private static long timeOf(int run) {
        return StampedIds.EARLIEST_MS + 1000 + run;
    }

    private static long high(int run) {
        return StampedIds.lowestHighAt(timeOf(run)) | 0x7000;
    }

    private static long low(int n) {
        return Long.MIN_VALUE + n;
    }
}
