package meridian.client.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import meridian.client.core.port.IdHash;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// Ages an index with random ids that nobody paid. They are written as sorted runs of three sizes, much as merging
/// would have left them, which takes minutes where paying would take hours.
final class MadeUpHistory {
    private static final int[] SHARES = {64, 64, 64, 8, 8, 8, 1, 1, 1};
    private static final int ALL_SHARES = 219;
    private static final int LOGGED_TOGETHER = 200_000;

    private MadeUpHistory() {}

    /// @param ifEmpty stands for the summary of an index that has none
    static void add(RocksResources resources, Path index, long ids, IndexSummary ifEmpty)
            throws RocksDBException, InterruptedException, ExecutionException {
        try (var database = RocksDB.open(resources.options(), index.toString());
                var threads = Executors.newFixedThreadPool(3);
                var last = new WriteBatch();
                var unlogged = new WriteOptions().setDisableWAL(true);
                var moving = new IngestExternalFileOptions().setMoveFiles(true);
                var waiting = new FlushOptions().setWaitForFlush(true)) {
            IndexSummary stored = StoredIds.summaryOf(database);
            IndexSummary summary = stored == null ? ifEmpty : stored;
            List<Future<String>> files = new ArrayList<>();
            long total = summary.ids();
            for (int share : SHARES) {
                var run = new Run(summary.salt(), total, Math.ceilDiv(ids * share, ALL_SHARES));
                files.add(threads.submit(() -> run.write(resources.options(), index)));
                total += run.ids;
            }
            for (Future<String> file : files) database.ingestExternalFile(List.of(file.get()), moving);
            IndexAudit.putVouched(last, summary.with(total, summary.marker()));
            database.write(unlogged, last);
            database.flush(waiting);
        }
    }

    private record Run(long salt, long idsBefore, long ids) {
        String write(Options options, Path folder) throws RocksDBException {
            String name = folder.resolve("made-up-" + idsBefore).toString();
            try (var environment = new EnvOptions();
                    var file = new SstFileWriter(environment, options)) {
                file.open(name);
                var key = ByteBuffer.allocateDirect(IdRecords.KEY_BYTES);
                var record = ByteBuffer.allocateDirect(12);
                var random = new SplittableRandom(salt + idsBefore);
                for (long i = 0; i < ids; i++) {
                    file.put(
                            key.clear()
                                    .putLong(high(i, random))
                                    .putLong(random.nextLong())
                                    .flip(),
                            record.clear());
                }
                random = new SplittableRandom(salt + idsBefore);
                for (long first = 0; first < ids; first += LOGGED_TOGETHER) {
                    var hashes = ByteBuffer.allocate(Long.BYTES * (int) Math.min(LOGGED_TOGETHER, ids - first));
                    for (long i = first; hashes.hasRemaining(); i++) {
                        hashes.putLong(IdHash.of(salt, high(i, random), random.nextLong()));
                    }
                    file.put(HashLog.key(idsBefore + first), hashes.array());
                }
                file.finish();
            }
            return name;
        }

        private long high(long number, SplittableRandom random) {
            long gap = Long.divideUnsigned(-1, ids + 2);
            return number * gap + random.nextLong(gap);
        }
    }
}
