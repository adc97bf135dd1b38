package meridian.client.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.port.IdHash;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// Decides whether an index holds every id that its summary stands for.
///
/// This release writes an id and its summary into one table file, and RocksDB's list of files names each by a random
/// number. So whatever opens is the whole index of some part of the chain. Each write says so by a second copy of the
/// summary. Release 4.0.0 also wrote summaries to a log, which can outlive table files or meet another copy's. It
/// leaves the second copy behind, and such an index is read in full. See `journal/whole-index.md`.
final class IndexAudit {
    /// No id has this length.
    private static final byte[] VOUCHED = "summary-whole".getBytes(US_ASCII);

    /// Only the ledger can tell whether the index is whole: ids that it has lost look just like those that it forgot.
    static final class UncheckableException extends RuntimeException {
        private final IndexSummary summary;

        UncheckableException(IndexSummary summary) {
            super("release 4.0.0 has dropped ids from it by a horizon, which may hide a loss");
            this.summary = summary;
        }

        IndexSummary summary() {
            return summary;
        }
    }

    private IndexAudit() {}

    /// Ends a write to an index that is known to be whole.
    static void putVouched(WriteBatch write, IndexSummary summary) throws RocksDBException {
        write.put(IndexSummary.KEY, summary.encoded());
        write.put(VOUCHED, summary.encoded());
    }

    static boolean isVouchedFor(RocksDB database) throws RocksDBException {
        return Arrays.equals(database.get(IndexSummary.KEY), database.get(VOUCHED));
    }

    /// Reads every id, and compares them with the summary's count, and by its salt with the [HashLog].
    ///
    /// @throws DamagedIndexException if they differ
    /// @throws UncheckableException if agreement proves nothing
    static void readAll(RocksDB database, IndexSummary summary) throws RocksDBException {
        try (var scanning = new ReadOptions().setFillCache(false);
                RocksIterator records = database.newIterator(scanning)) {
            var hashes = new LongSummaryStatistics();
            long found = StoredIds.scan(
                    records, () -> true, (high, low) -> hashes.accept(IdHash.of(summary.salt(), high, low)));
            if (found != summary.heldIds())
                throw new DamagedIndexException("it has " + found + " of " + summary.heldIds() + " ids", null);
            if (summary.forgotten().ids() > 0) {
                if (!isVouchedFor(database)) throw new UncheckableException(summary);
            } else if (HashLog.sum(records) != hashes.getSum()) {
                throw new DamagedIndexException("its ids and its summary are of two different indexes", null);
            }
        }
    }
}
