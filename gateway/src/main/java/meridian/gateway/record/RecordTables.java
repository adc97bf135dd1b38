package meridian.gateway.record;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.letter.Ticket;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The record's views in one opening of the store. Any thread may read, and only the [RowWriter]'s may write.
///
/// | Table | Has |
/// |---|---|
/// | One for each day | The rows by their [RowKey], and the [IndexSegment]s whose last row is of that day |
/// | One for each life of rows | The key of each row by its name. It is the only one whose keys are random |
/// | One in all | The checkpoint, the list of segments, the [FactArrivals], and the outcomes that are in no feed |
final class RecordTables {
    static final int CHECKPOINT = 'c';
    static final int SEGMENTS = 's';
    static final int ARRIVALS = 'a';
    private static final int NEWS = 'n';
    private static final int NAME_BYTES = 12;

    /// An outcome that is in no feed.
    record News(NewsNumber number, long timeMs, RowSubject.Name name, boolean isRejection) {}

    /// A row that was read, with its key.
    record Stored(RowKey key, RecordRow row) {}

    final Tables tables;
    private final FactShelf shelf;
    private final NavigableMap<Long, Table> days = new ConcurrentSkipListMap<>();
    /// By the first day on which each was written.
    private final NavigableMap<Long, Table> names = new ConcurrentSkipListMap<>();

    RecordTables(Tables tables, FactShelf shelf) {
        this.tables = tables;
        this.shelf = shelf;
        for (Table table : tables.all()) {
            table.paymentsDay().ifPresent(day -> days.put(day, table));
            table.paymentNamesDay().ifPresent(day -> names.put(day, table));
        }
    }

    /// For writing.
    Table tableOf(long day) {
        return days.computeIfAbsent(day, Table::ofPayments);
    }

    @Nullable
    RecordRow rowAt(RowKey key) {
        Table table = days.get(key.day());
        byte[] row = table == null ? null : tables.get(table, key.bytes());
        return row == null ? null : Reader.decode(row, RecordRow::read);
    }

    @Nullable
    Stored rowNamed(RowSubject.Name name) {
        byte[] sought = keyOf(name);
        for (Table table : names.descendingMap().values()) {
            byte[] found = tables.get(table, sought);
            if (found == null) continue;
            RowKey key = Reader.decode(found, RowKey::read);
            RecordRow row = rowAt(key);
            return row != null && row.subject().name().equals(name) ? new Stored(key, row) : null;
        }
        return null;
    }

    @Nullable
    RecordedPayment paymentOf(FeedEntry entry, boolean withXml) {
        RecordRow row = rowAt(RowKey.ofPaid(entry.timeMs(), entry.height(), entry.index(), !entry.payee()));
        return row == null ? null : RecordedPayment.of(row, textsOf(row, withXml));
    }

    void put(RowKey key, RecordRow row, TableChanges changes) {
        changes.put(tableOf(key.day()), key.bytes(), new Writer(192).put(row).toBytes());
    }

    void name(RowSubject.Name name, RowKey key, TableChanges changes) {
        changes.put(names.lastEntry().getValue(), keyOf(name), key.bytes());
    }

    void delete(RowKey key, TableChanges changes) {
        Table table = days.get(key.day());
        if (table != null) changes.delete(table, key.bytes());
    }

    /// Shows the rows of this key's stage that lie above it, or else below it, the nearest first.
    void walk(RowKey from, boolean isUpwards, Predicate<Stored> wantsMore) {
        byte[] start = from.bytes();
        var isDone = new AtomicBoolean();
        Tables.Visitor visitor = (key, row) -> {
            if (key[0] != start[0]) return false;
            if (Arrays.equals(key, start)) return true;
            isDone.set(
                    !wantsMore.test(new Stored(Reader.decode(key, RowKey::read), Reader.decode(row, RecordRow::read))));
            return !isDone.get();
        };
        for (Table table : (isUpwards ? days : days.descendingMap())
                .tailMap(from.day(), true)
                .values()) {
            if (isUpwards) tables.scan(table, start, visitor);
            else tables.scanBack(table, start, visitor);
            if (isDone.get()) return;
        }
    }

    /// Those that can still be read, the earliest first.
    List<RecordFact.Text> textsOf(RecordRow row, boolean withXml) {
        var texts = new ArrayList<RecordFact.Text>(row.texts().size());
        for (RecordRow.TextAt each : row.texts()) {
            byte[] fact = shelf.read(each.place());
            if (fact != null) texts.add((RecordFact.Text) RecordFact.read(new Reader(fact), withXml));
        }
        return texts;
    }

    /// The earliest that has its message.
    Optional<RecordFact.Text> wholeTextOf(RecordRow row) {
        return textsOf(row, true).stream().filter(text -> text.xml().size() > 0).findFirst();
    }

    void put(News news, TableChanges changes) {
        var value = new Writer(64).u64(news.timeMs).bool(news.name.isSent()).put(news.name.ref());
        changes.put(
                Table.PAYMENT_LOG,
                keyOf(news.number),
                value.bool(news.isRejection).toBytes());
    }

    /// From this number upwards.
    void walkNews(NewsNumber from, Predicate<News> wantsMore) {
        tables.scan(Table.PAYMENT_LOG, keyOf(from), (key, value) -> {
            if (key[0] != NEWS) return false;
            NewsNumber number = newsNumberIn(key);
            return wantsMore.test(Reader.decode(
                    value,
                    in -> new News(number, in.u64(), new RowSubject.Name(in.bool(), Ticket.Ref.read(in)), in.bool())));
        });
    }

    /// Null if none is this low.
    @Nullable
    NewsNumber lastNewsUpTo(NewsNumber most) {
        var found = new AtomicReference<@Nullable NewsNumber>();
        tables.scanBack(Table.PAYMENT_LOG, keyOf(most), (key, _) -> {
            if (key[0] == NEWS) found.set(newsNumberIn(key));
            return false;
        });
        return found.get();
    }

    private static NewsNumber newsNumberIn(byte[] key) {
        return NewsNumber.read(new Reader(ByteBuffer.wrap(key).position(1)));
    }

    /// Each look for a name asks every table of names, so a new one is begun only when the last has no young row.
    void beginNamesIfDue(long today, long firstDay) {
        if (names.isEmpty() || names.lastKey() < Math.min(today, firstDay))
            names.put(today, Table.ofPaymentNames(today));
    }

    /// Drops all from before this day.
    void dropBefore(long firstDay) {
        var gone = new ArrayList<Table>();
        while (!days.isEmpty() && days.firstKey() < firstDay)
            gone.add(days.pollFirstEntry().getValue());
        while (names.size() > 1 && names.higherKey(names.firstKey()) < firstDay)
            gone.add(names.pollFirstEntry().getValue());
        if (gone.isEmpty()) return;
        tables.save();
        gone.forEach(tables::drop);
    }

    /// Forgets some of the outcomes from before this time, and says whether that was all.
    boolean forgetNewsBefore(long timeMs, int most, TableChanges changes) {
        int limit = changes.rows().size() + most;
        var next = new AtomicReference<@Nullable NewsNumber>(NewsNumber.LEAST);
        for (NewsNumber from; (from = next.getAndSet(null)) != null; ) {
            walkNews(from, news -> {
                if (news.timeMs < timeMs) changes.delete(Table.PAYMENT_LOG, keyOf(news.number));
                else next.set(new NewsNumber(news.number.origin() + 1, 0));
                return news.timeMs < timeMs && changes.rows().size() < limit;
            });
        }
        return changes.rows().size() < limit;
    }

    static byte[] keyOf(int kind, long number) {
        return new Writer(1 + Long.BYTES).u8(kind).u64(number).finish();
    }

    static long numberIn(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    private static byte[] keyOf(NewsNumber number) {
        return new Writer(1 + 2 * Long.BYTES).u8(NEWS).put(number).finish();
    }

    private static byte[] keyOf(RowSubject.Name name) {
        return ByteBuffer.allocate(NAME_BYTES)
                .putLong(name.high())
                .putInt((int) name.ref().low())
                .array();
    }
}
