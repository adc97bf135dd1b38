package meridian.client.day;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What has been read of a bank's feed: the totals of every closed day, and for the last few and the open one the
/// debits and credits by account. Entries and totals change in one write, so a day's table always holds exactly what
/// its totals cover. After any exception it must be given up. One thread changes it. Others may read meanwhile, but not
/// during [#begin], [#abandon] or [#dropOldDays].
final class DayIndex {
    /// The closed days whose entries are kept.
    static final int KEPT_DAYS = 3;

    private static final byte[] OPEN_DAY = {0};
    private static final FeedEntry.Event[] EVENTS = FeedEntry.Event.values();

    /// What has been written of the open day.
    private record Written(long day, long firstHeight, long nextHeight) {
        static final Written NOTHING = new Written(0, 0, 0);

        static Written of(Totals open) {
            return new Written(open.day(), open.firstHeight(), open.throughHeight() + 1);
        }
    }

    private final Tables tables;
    private @Nullable Totals open;
    private volatile Written written = Written.NOTHING;

    DayIndex(Tables tables) {
        this.tables = tables;
        Totals stored = totalsAt(OPEN_DAY);
        // A table goes at once, and the totals that have moved past it may not have been saved.
        if (stored != null && has(stored.day())) {
            open = stored;
            written = Written.of(stored);
        } else {
            abandon();
        }
    }

    /// Forgets the totals of closed days too.
    static void clear(Tables tables) {
        tables.drop(Table.TOTALS);
        dropBefore(tables, Long.MAX_VALUE);
    }

    /// The day that is being read, or 0.
    long openDay() {
        return written.day;
    }

    /// The height from which the feed is to be added, or 0 if no day is being read.
    long nextHeight() {
        return written.nextHeight;
    }

    /// Starts to read at the first height of a day, and forgets all entries.
    void begin(long day, long firstHeight) {
        abandon();
        open = new Totals(day, firstHeight);
        written = Written.of(open);
    }

    /// Forgets all entries, and keeps the totals of closed days.
    void abandon() {
        open = null;
        written = Written.NOTHING;
        if (totalsAt(OPEN_DAY) != null) {
            tables.write(new TableChanges().delete(Table.TOTALS, OPEN_DAY));
            tables.save();
        }
        dropBefore(tables, Long.MAX_VALUE);
    }

    /// Adds the rows of the page that begins at [#nextHeight]. Call [#wrote] once they are written.
    void add(List<FeedEntry> entries, long throughHeight, TableChanges changes) {
        Totals totals = requireNonNull(open);
        Table table = tableOf(totals.day());
        for (FeedEntry entry : entries) {
            if (entry.event().movesMoney()) {
                totals.add(entry);
                changes.put(table, keyOf(entry), valueOf(entry));
            } else if (entry.event() == FeedEntry.Event.DAY_CLOSED) {
                if (entry.amount() != totals.day()) throw new IllegalStateException("days close out of turn");
                totals.reach(entry.height());
                changes.put(Table.TOTALS, keyOf(totals.day()), totals.encoded());
                totals = new Totals(totals.day() + 1, entry.height() + 1);
                table = tableOf(totals.day());
            }
        }
        totals.reach(throughHeight);
        changes.put(Table.TOTALS, OPEN_DAY, totals.encoded());
        open = totals;
    }

    /// Says whether a day has closed, so that it is time to [#dropOldDays].
    boolean wrote() {
        long dayBefore = written.day;
        written = Written.of(requireNonNull(open));
        return written.day != dayBefore;
    }

    void dropOldDays() {
        dropBefore(tables, written.day - KEPT_DAYS);
        tables.beginToSave();
    }

    /// Takes the totals of a closed day that was read some other way. Any thread may call it.
    void keep(Totals closed) {
        tables.write(new TableChanges().put(Table.TOTALS, keyOf(closed.day()), closed.encoded()));
        tables.save();
    }

    /// As far as they are written.
    @Nullable
    Totals openTotals() {
        return totalsAt(OPEN_DAY);
    }

    @Nullable
    Totals closed(long day) {
        return totalsAt(keyOf(day));
    }

    /// Whether it has all entries of this closed day, and all since up to [#nextHeight].
    boolean hasEntriesOf(long day) {
        return day < openDay() && has(day);
    }

    /// The first height of a day, closed or not, whose entries it has up to a height. Otherwise 0.
    long startOfKept(long day, long throughHeight) {
        Written now = written;
        if (throughHeight >= now.nextHeight || !has(day)) return 0;
        if (day == now.day) return now.firstHeight;
        Totals totals = closed(day);
        return totals == null ? 0 : totals.firstHeight();
    }

    /// The next entries of a day that it has, by account, and each account's in the ledger's order.
    ///
    /// @param after the last one of the call before
    List<FeedEntry> next(long day, int bank, @Nullable AccountId only, @Nullable FeedEntry after, int most) {
        var entries = new ArrayList<FeedEntry>();
        byte[] from = after == null
                ? keyOf(only == null ? 0 : only.number())
                : new Writer().raw(keyOf(after)).u8(0).toBytes();
        tables.scan(Table.ofDay(day), from, (stored, value) -> {
            var key = new Reader(stored);
            var account = new AccountId(bank, key.u64());
            if (only != null && !account.equals(only)) return false;
            entries.add(entry(account, key, new Reader(value)));
            return entries.size() < most;
        });
        return entries;
    }

    /// Shows `wanted` an account's entries in some days, in the ledger's order, until it says yes.
    @Nullable
    FeedEntry find(AccountId account, long firstDay, long lastDay, Predicate<FeedEntry> wanted) {
        var found = new ArrayList<FeedEntry>(1);
        for (long day : daysIn(tables).sorted().toArray()) {
            if (day < firstDay || day > lastDay || !found.isEmpty()) continue;
            tables.scanUnder(Table.ofDay(day), keyOf(account.number()), (stored, value) -> {
                var key = new Reader(stored);
                key.skip(Long.BYTES);
                FeedEntry entry = entry(account, key, new Reader(value));
                if (wanted.test(entry)) found.add(entry);
                return found.isEmpty();
            });
        }
        return found.isEmpty() ? null : found.getFirst();
    }

    private Table tableOf(long day) {
        Table table = Table.ofDay(day);
        tables.create(table);
        return table;
    }

    private boolean has(long day) {
        return tables.all().contains(Table.ofDay(day));
    }

    private static LongStream daysIn(Tables tables) {
        return tables.all().stream().flatMapToLong(table -> table.day().stream());
    }

    private static void dropBefore(Tables tables, long day) {
        daysIn(tables).filter(each -> each < day).sorted().forEach(each -> tables.drop(Table.ofDay(each)));
    }

    private @Nullable Totals totalsAt(byte[] key) {
        byte[] stored = tables.get(Table.TOTALS, key);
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
