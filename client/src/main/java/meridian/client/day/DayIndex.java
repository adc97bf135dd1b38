package meridian.client.day;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import meridian.client.Feed;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// What has been read of a bank's feed: the totals of every closed day, and for the last few and the open one the
/// debits and credits by account. Entries and totals change in one write, so a day's table always holds exactly what
/// its totals cover. After any exception it must be closed. For one thread at a time.
final class DayIndex implements AutoCloseable {
    /// The closed days whose entries are kept.
    static final int KEPT_DAYS = 3;

    /// The most that is read again after a crash. A small bank would take hours to fill a write buffer.
    static final int UNSAVED_HEIGHTS = 10_000;

    private static final byte[] OPEN_DAY = {0};
    private static final FeedEntry.Event[] EVENTS = FeedEntry.Event.values();

    private final DayTables tables;
    private @Nullable Totals open;
    private long savedHeight;

    DayIndex(Path folder) throws RocksDBException {
        tables = new DayTables(folder);
        try {
            open = totalsAt(OPEN_DAY);
            // A table goes at once, and the position that has moved past it may not have been saved.
            if (open != null && !tables.days().containsKey(open.day())) abandon();
        } catch (RocksDBException | RuntimeException e) {
            tables.close();
            throw e;
        }
    }

    /// The day that is being read, or 0.
    long openDay() {
        return open == null ? 0 : open.day();
    }

    /// The height from which the feed is to be added, or 0 if no day is being read.
    long nextHeight() {
        return open == null ? 0 : open.throughHeight() + 1;
    }

    /// Starts to read at the first height of a day, and forgets all entries.
    void begin(long day, long firstHeight) throws RocksDBException {
        abandon();
        open = new Totals(day, firstHeight);
    }

    /// Forgets all entries, and keeps the totals of closed days.
    void abandon() throws RocksDBException {
        open = null;
        try (var batch = new WriteBatch()) {
            batch.delete(OPEN_DAY);
            tables.write(batch);
        }
        // A table goes at once, so no crash may bring back a position that counts on it.
        tables.flush();
        tables.dropBefore(Long.MAX_VALUE);
    }

    /// Takes the page that begins at [#nextHeight].
    void add(Feed page) throws RocksDBException {
        Totals totals = requireNonNull(open);
        long dayBefore = totals.day();
        ColumnFamilyHandle table = tables.of(totals.day());
        try (var batch = new WriteBatch()) {
            for (FeedEntry entry : page.entries()) {
                if (entry.event().movesMoney()) {
                    totals.add(entry);
                    batch.put(table, keyOf(entry), valueOf(entry));
                } else if (entry.event() == FeedEntry.Event.DAY_CLOSED) {
                    if (entry.amount() != totals.day()) throw new IllegalStateException("days close out of turn");
                    totals.reach(entry.height());
                    batch.put(keyOf(totals.day()), totals.encoded());
                    totals = new Totals(totals.day() + 1, entry.height() + 1);
                    table = tables.of(totals.day());
                }
            }
            totals.reach(page.throughHeight());
            batch.put(OPEN_DAY, totals.encoded());
            tables.write(batch);
        }
        open = totals;
        boolean hasClosed = totals.day() != dayBefore;
        if (hasClosed) tables.dropBefore(totals.day() - KEPT_DAYS);
        if (hasClosed || totals.throughHeight() - savedHeight >= UNSAVED_HEIGHTS) {
            savedHeight = totals.throughHeight();
            tables.beginFlush();
        }
    }

    /// Takes the totals of a closed day that was read some other way.
    void keep(Totals closed) throws RocksDBException {
        try (var batch = new WriteBatch()) {
            batch.put(keyOf(closed.day()), closed.encoded());
            tables.write(batch);
        }
        tables.flush();
    }

    @Nullable
    Totals closed(long day) throws RocksDBException {
        return totalsAt(keyOf(day));
    }

    /// Whether it has all entries of this closed day, and all since up to [#nextHeight].
    boolean hasEntriesOf(long day) {
        return day < openDay() && tables.days().containsKey(day);
    }

    /// The first height of a day, closed or not, whose entries it has up to a height. Otherwise 0.
    long startOfKept(long day, long throughHeight) throws RocksDBException {
        if (throughHeight >= nextHeight() || !tables.days().containsKey(day)) return 0;
        Totals totals = day == openDay() ? open : closed(day);
        return totals == null ? 0 : totals.firstHeight();
    }

    /// The next entries of a day that it has, by account, and each account's in the ledger's order.
    ///
    /// @param after the last one of the call before
    List<FeedEntry> next(long day, int bank, @Nullable AccountId only, @Nullable FeedEntry after, int most)
            throws RocksDBException {
        var entries = new ArrayList<FeedEntry>();
        try (RocksIterator rows = tables.db().newIterator(tables.of(day))) {
            if (after == null) rows.seek(keyOf(only == null ? 0 : only.number()));
            else rows.seek(new Writer().raw(keyOf(after)).u8(0).toBytes());
            for (; rows.isValid() && entries.size() < most; rows.next()) {
                var key = new Reader(rows.key());
                var account = new AccountId(bank, key.u64());
                if (only != null && !account.equals(only)) break;
                entries.add(entry(account, key, new Reader(rows.value())));
            }
            rows.status();
        }
        return entries;
    }

    /// Shows `wanted` an account's entries in some days, in the ledger's order, until it says yes.
    @Nullable
    FeedEntry find(AccountId account, long firstDay, long lastDay, Predicate<FeedEntry> wanted)
            throws RocksDBException {
        for (var table : tables.days().subMap(firstDay, true, lastDay, true).values()) {
            try (RocksIterator rows = tables.db().newIterator(table)) {
                for (rows.seek(keyOf(account.number())); rows.isValid(); rows.next()) {
                    var key = new Reader(rows.key());
                    if (key.u64() != account.number()) break;
                    FeedEntry entry = entry(account, key, new Reader(rows.value()));
                    if (wanted.test(entry)) return entry;
                }
                rows.status();
            }
        }
        return null;
    }

    @Override
    public void close() {
        tables.close();
    }

    private @Nullable Totals totalsAt(byte[] key) throws RocksDBException {
        byte[] stored = tables.db().get(key);
        return stored == null ? null : Reader.decode(stored, Totals::read);
    }

    private static byte[] keyOf(long number) {
        return new Writer(Long.BYTES).u64(number).toBytes();
    }

    private static byte[] keyOf(FeedEntry entry) {
        var key = new Writer(21).u64(entry.account().number());
        return key.u64(entry.height()).u32(entry.index()).bool(entry.payee()).toBytes();
    }

    private static byte[] valueOf(FeedEntry entry) {
        var value = new Writer(50 + Reference.MAX_BYTES).u8(entry.event().ordinal());
        value.i64(entry.id().getMostSignificantBits()).i64(entry.id().getLeastSignificantBits());
        value.i64(entry.counterparty().key()).u64(entry.amount()).u64(entry.balance());
        value.put(entry.reference());
        if (entry.timeMs() != FeedEntry.NO_TIME) value.u64(entry.timeMs());
        return value.toBytes();
    }

    private static FeedEntry entry(AccountId account, Reader key, Reader value) {
        return new FeedEntry(
                key.u64(),
                key.u32(),
                value.oneOf(EVENTS),
                key.bool(),
                new UUID(value.i64(), value.i64()),
                account,
                AccountId.ofKey(value.i64()),
                value.u64(),
                value.u64(),
                Operation.NO_DEADLINE,
                Reference.read(value),
                value.remaining() > 0 ? value.u64() : FeedEntry.NO_TIME);
    }
}
