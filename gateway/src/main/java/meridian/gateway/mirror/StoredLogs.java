package meridian.gateway.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.mirror.TwinWord.Head;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The logs in one opening of a bank's store, which is one *life* of its mirror.
///
/// A log's *position* is the chunk through which the store has all, and the follower has taken all. It is kept in a
/// view, so it is lost whenever rows may have been, and then stops at the first chunk that is missing.
final class StoredLogs {
    private static final int KEY_BYTES = Long.BYTES + Place.BYTES - Short.BYTES;

    private final Tables tables;
    private final long owner;
    private final long life;
    private final Map<Shelf, ShelfFollower> followers;
    private final NavigableMap<LogName, Head> heads = new TreeMap<>();

    /// @param owner begins each key, so that another bank's rows count for nothing
    StoredLogs(Tables tables, long owner, long life, Map<Shelf, ShelfFollower> followers) {
        this.tables = tables;
        this.owner = owner;
        this.life = life;
        this.followers = followers;
        byte[] all = new Writer().i64(owner).toBytes();
        for (byte[] first = keyFrom(all); first != null && Tables.beginsWith(first, all); ) {
            LogName log = logIn(first);
            byte[] end = keyOf(owner, log, Integer.MAX_VALUE);
            byte[] position = tables.get(Table.MIRRORED, keyOf(owner, log, 0));
            int held = position == null ? 0 : new Reader(position).u32();
            tables.scanBack(Table.MIRROR, end, (key, _) -> {
                heads.put(log, new Head(log, held, numberIn(key)));
                return false;
            });
            first = keyFrom(end);
        }
    }

    static @Nullable Chunk chunkAt(Tables tables, long owner, LogName log, int number) {
        byte[] packed = tables.get(Table.MIRROR, keyOf(owner, log, number));
        return packed == null ? null : new Chunk(number, packed);
    }

    Tables tables() {
        return tables;
    }

    long life() {
        return life;
    }

    List<Head> heads() {
        return List.copyOf(heads.values());
    }

    int count() {
        return heads.size();
    }

    Head headOf(LogName log) {
        Head head = heads.get(log);
        return head != null ? head : new Head(log, 0, 0);
    }

    boolean hasQueue() {
        return !heads.isEmpty() && heads.firstKey().shelf() == Shelf.QUEUE;
    }

    boolean knowsOfTwins() {
        return !heads.isEmpty() && heads.lastKey().shelf() == Shelf.TWINS;
    }

    /// Adds to a log of this life.
    List<MirrorRow> append(LogName log, List<byte[]> rows) {
        var chunks = new ArrayList<Chunk>();
        var placed = new ArrayList<MirrorRow>(rows.size());
        int number = headOf(log).last();
        for (List<byte[]> part : Chunk.split(rows)) {
            chunks.add(Chunk.of(++number, part));
            placed.addAll(Chunk.placed(log, number, part));
        }
        write(log, chunks);
        follow(log, chunks, placed);
        return placed;
    }

    /// Adds what another disk had.
    void takeIn(LogName log, List<Chunk> chunks) {
        int held = headOf(log).held();
        List<Chunk> news = chunks.stream().filter(each -> each.number() > held).toList();
        List<MirrorRow> rows = rowsOf(log, news);
        write(log, news);
        follow(log, news, rows);
    }

    /// Gives the follower what the store has from a chunk on, up to so many bytes. Returns the next chunk, or 0 at the
    /// end.
    int followFrom(LogName log, int from, int bytes) {
        List<Chunk> chunks = read(log, from, bytes);
        follow(log, chunks, rowsOf(log, chunks));
        return chunks.isEmpty() ? 0 : chunks.getLast().number() + 1;
    }

    /// At least one chunk, if there is any from that one on.
    List<Chunk> read(LogName log, int from, int bytes) {
        return read(log, from, bytes, UnaryOperator.identity());
    }

    /// The same in another form, whose bytes are what counts.
    List<Chunk> read(LogName log, int from, int bytes, UnaryOperator<Chunk> form) {
        var chunks = new ArrayList<Chunk>();
        int left = bytes;
        for (Chunk stored; chunks.size() < TwinWord.MOST_IN_ONE && (stored = firstFrom(log, from)) != null; ) {
            Chunk chunk = form.apply(stored);
            left -= chunk.packed().length + 2 * Integer.BYTES;
            if (left < 0 && !chunks.isEmpty()) break;
            chunks.add(chunk);
            from = chunk.number() + 1;
        }
        return chunks;
    }

    /// Deletes the logs whose last day is before this one.
    void forgetBefore(int day) {
        for (LogName log : List.copyOf(heads.keySet())) {
            if (log.lastDay() >= day) continue;
            tables.erase(Table.MIRROR, keyOf(owner, log, 0), keyOf(owner, log, Integer.MAX_VALUE));
            tables.write(new TableChanges().delete(Table.MIRRORED, keyOf(owner, log, 0)));
            heads.remove(log);
        }
    }

    private void write(LogName log, List<Chunk> chunks) {
        var changes = new TableChanges();
        for (Chunk chunk : chunks) changes.put(Table.MIRROR, keyOf(owner, log, chunk.number()), chunk.packed());
        tables.write(changes);
        // A number is never used again, even if the follower fails.
        Head head = headOf(log);
        if (!chunks.isEmpty())
            heads.put(
                    log,
                    new Head(
                            log,
                            head.held(),
                            Math.max(head.last(), chunks.getLast().number())));
    }

    private void follow(LogName log, List<Chunk> chunks, List<MirrorRow> rows) {
        if (chunks.isEmpty()) return;
        Head head = headOf(log);
        int held = head.held();
        for (Chunk chunk : chunks) {
            if (chunk.number() == held + 1) held++;
        }
        var views = new TableChanges();
        ShelfFollower follower = followers.get(log.shelf());
        if (follower != null) follower.take(rows, tables, views);
        tables.write(views.put(
                Table.MIRRORED, keyOf(owner, log, 0), new Writer(4).u32(held).finish()));
        heads.put(
                log, new Head(log, held, Math.max(head.last(), chunks.getLast().number())));
        if (follower != null) follower.taken();
    }

    private static List<MirrorRow> rowsOf(LogName log, List<Chunk> chunks) {
        var rows = new ArrayList<MirrorRow>();
        for (Chunk chunk : chunks) rows.addAll(Chunk.placed(log, chunk.number(), chunk.rows()));
        return rows;
    }

    /// A scan costs a look into every file, and is needed only to pass a gap.
    private @Nullable Chunk firstFrom(LogName log, int from) {
        if (from > headOf(log).last()) return null;
        Chunk next = chunkAt(tables, owner, log, from);
        if (next != null) return next;
        byte[] key = keyFrom(keyOf(owner, log, from));
        boolean isOfLog = key != null
                && Tables.beginsWith(key, new Writer().i64(owner).put(log).toBytes());
        return key != null && isOfLog ? chunkAt(tables, owner, log, numberIn(key)) : null;
    }

    private byte @Nullable [] keyFrom(byte[] least) {
        var found = new ArrayList<byte[]>(1);
        tables.scan(Table.MIRROR, least, (key, _) -> !found.add(key));
        return found.isEmpty() ? null : found.getFirst();
    }

    private static byte[] keyOf(long owner, LogName log, int number) {
        return new Writer(KEY_BYTES).i64(owner).put(log).u32(number).finish();
    }

    private static LogName logIn(byte[] key) {
        var in = new Reader(key);
        in.skip(Long.BYTES);
        return LogName.read(in);
    }

    private static int numberIn(byte[] key) {
        var in = new Reader(key);
        in.skip(key.length - Integer.BYTES);
        return in.u32();
    }
}
