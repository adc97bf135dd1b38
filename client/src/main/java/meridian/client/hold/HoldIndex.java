package meridian.client.hold;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.client.hold.HoldFate.Position;
import meridian.client.hold.HoldFate.State;
import meridian.client.store.RocksLogs;
import meridian.client.store.RocksOwner;
import meridian.client.store.RocksTables;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// The feed entries about holds, by hold, and the heights at which none is missing. Both change in one write, so a
/// crash loses work and nothing else. There is no log: RocksDB takes a cut list of its files for a torn write, and
/// would
/// replay the newer heights of a log over the entries that it has forgotten.
///
/// Every key begins with a *lineage*, since a restart ceremony may abandon heights that were read before it.
final class HoldIndex implements AutoCloseable {
    private static final long WRITE_BUFFER_BYTES = 4 << 20;

    static {
        RocksDB.loadLibrary();
    }

    /// For all the banks of a process.
    private static final Cache CACHE = new LRUCache(32 << 20);

    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(RocksTables.within(CACHE))
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    private final RocksDB db;

    HoldIndex(Path folder) throws RocksDBException {
        try {
            db = RocksDB.open(options, RocksLogs.checked(folder));
        } catch (RocksDBException e) {
            options.close();
            throw e;
        }
        try {
            RocksOwner.require(db, folder);
        } catch (RocksDBException e) {
            close();
            throw e;
        }
    }

    Heights heightsRead(int lineage) throws RocksDBException {
        byte[] stored = db.get(heightsKey(lineage));
        return stored == null ? new Heights() : Heights.read(new Reader(stored));
    }

    /// @param entries those of the heights that `read` has gained
    void add(int lineage, List<FeedEntry> entries, Heights read) throws RocksDBException {
        try (var batch = new WriteBatch();
                var unlogged = new WriteOptions().setDisableWAL(true)) {
            for (FeedEntry entry : entries) {
                State state = stateAfter(entry.event());
                if (state == null) continue;
                AccountId from = entry.payee() ? entry.counterparty() : entry.account();
                AccountId to = entry.payee() ? entry.account() : entry.counterparty();
                Writer key = prefix(lineage, from.bank(), entry.id())
                        .u64(entry.height())
                        .u32(entry.index());
                Writer value = new Writer().u8(state.ordinal()).i64(from.key()).i64(to.key());
                value.u64(entry.amount()).u64(entry.expiresMs()).put(entry.reference());
                batch.put(key.toBytes(), value.toBytes());
            }
            batch.put(heightsKey(lineage), read.encoded());
            db.write(unlogged, batch);
        }
    }

    /// The fate of the latest hold with this id whose placing is in the index, by the entries up to a height.
    @Nullable
    HoldFate find(int lineage, int payerBank, UUID id, long asOf) throws RocksDBException {
        byte[] prefix = prefix(lineage, payerBank, id).toBytes();
        State fate = State.OPEN;
        Position ended = null;
        try (RocksIterator entries = db.newIterator()) {
            entries.seekForPrev(prefix(lineage, payerBank, id)
                    .u64(asOf)
                    .u32(Integer.MAX_VALUE)
                    .toBytes());
            for (; entries.isValid() && Arrays.mismatch(prefix, entries.key()) == prefix.length; entries.prev()) {
                var key = new Reader(entries.key());
                key.raw(prefix.length);
                var position = new Position(key.u64(), key.u32());
                var value = new Reader(entries.value());
                State state = value.oneOf(State.values());
                if (state == State.OPEN) return new HoldFate(fate, readTerms(id, value), position, ended);
                fate = state;
                ended = position;
            }
            entries.status();
        }
        return null;
    }

    @Override
    public void close() {
        db.close();
        options.close();
    }

    private static Operation.Hold readTerms(UUID id, Reader in) {
        return new Operation.Hold(
                id, AccountId.ofKey(in.i64()), AccountId.ofKey(in.i64()), in.u64(), in.u64(), Reference.read(in));
    }

    private static @Nullable State stateAfter(FeedEntry.Event event) {
        return switch (event) {
            case HOLD_PLACED -> State.OPEN;
            case HOLD_POSTED -> State.POSTED;
            case HOLD_VOIDED -> State.VOIDED;
            case HOLD_EXPIRED -> State.EXPIRED;
            case TRANSFER, ISSUE, REDEEM, DAY_CLOSED -> null;
        };
    }

    private static byte[] heightsKey(int lineage) {
        return new Writer().u32(lineage).toBytes();
    }

    private static Writer prefix(int lineage, int payerBank, UUID id) {
        return new Writer()
                .u32(lineage)
                .u16(payerBank)
                .i64(id.getMostSignificantBits())
                .i64(id.getLeastSignificantBits());
    }
}
