package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The table of what no feed can give again. Rows may come back in any order, from a backup or from damaged files. So
/// a message's end is a row of its own, which wins over the message, and each mark has a number, of which the highest
/// wins.
///
/// @param owner begins each key, so that another bank's rows count for nothing
public record KeptRows(Tables tables, long owner) {
    private static final int LETTER = 'l';
    private static final int ENDED = 'e';
    private static final int MARK = 'm';
    private static final int NOTE = 'n';
    private static final int LINE = 'o';
    private static final int GATEWAY = 'g';
    private static final int PREFIX_BYTES = Long.BYTES + 1;

    /// A mark, and its place among the others.
    record NumberedMark(long number, Mark mark) {}

    public static long ownerOf(Hash ledger, int bank) {
        return Sha256.of("kept-owner/1", out -> out.put(ledger).u16(bank)).a();
    }

    /// Shows each message that has not ended, the oldest first. It writes nothing.
    public void forEachLetter(BiConsumer<Item, byte[]> each) {
        var _ = scanLetters(each);
    }

    public List<Item> items() {
        var items = new ArrayList<Item>();
        tables.write(scanLetters((item, _) -> items.add(item)));
        return items;
    }

    /// Returns the deletion of those that have ended.
    private TableChanges scanLetters(BiConsumer<Item, byte[]> each) {
        var ended = new TableChanges();
        tables.scanUnder(Table.KEPT, prefix(LETTER).toBytes(), (key, letter) -> {
            Item item = Reader.decode(suffixOf(key), in -> readItem(in, letter.length));
            if (hasEnded(item)) ended.delete(Table.KEPT, key);
            else each.accept(item, letter);
            return true;
        });
        return ended;
    }

    public byte @Nullable [] letterOf(Item item) {
        return tables.get(Table.KEPT, keyOf(LETTER, item));
    }

    public void put(Item item, byte[] letter) {
        tables.write(
                new TableChanges().delete(Table.KEPT, keyOf(ENDED, item)).put(Table.KEPT, keyOf(LETTER, item), letter));
    }

    /// Says whether it was missing, and has not ended.
    boolean putBack(Item item, byte[] letter) {
        if (hasEnded(item) || Arrays.equals(letter, letterOf(item))) return false;
        tables.write(new TableChanges().put(Table.KEPT, keyOf(LETTER, item), letter));
        return true;
    }

    void end(Item item, long nowMs) {
        tables.write(new TableChanges()
                .put(Table.KEPT, keyOf(ENDED, item), timeOf(nowMs))
                .delete(Table.KEPT, keyOf(LETTER, item)));
    }

    public void discard(Item item) {
        tables.write(new TableChanges().delete(Table.KEPT, keyOf(LETTER, item)));
    }

    @Nullable
    NumberedMark mark() {
        var marks = new ArrayList<NumberedMark>();
        tables.scanUnder(Table.KEPT, prefix(MARK).toBytes(), (key, row) -> {
            Mark.atStartOf(row).ifPresent(mark -> marks.add(new NumberedMark(numberIn(suffixOf(key)), mark)));
            return true;
        });
        return marks.isEmpty() ? null : marks.getLast();
    }

    /// In place of the mark `before`. Its number is about the time, so that it also follows any that is missing here.
    NumberedMark putMark(Mark mark, @Nullable NumberedMark before, long nowMs) {
        var next = new NumberedMark(Math.max(nowMs, before == null ? 0 : before.number + 1), mark);
        var changes = new TableChanges().put(Table.KEPT, keyOfMark(next), mark.encoded());
        if (before != null) changes.delete(Table.KEPT, keyOfMark(before));
        tables.write(changes);
        return next;
    }

    void putBack(NumberedMark mark) {
        tables.write(new TableChanges().put(Table.KEPT, keyOfMark(mark), mark.mark.encoded()));
    }

    /// A random number that stands for this store in its backups. It is drawn at the first call.
    long line() {
        var lines = new ArrayList<Long>();
        tables.scanUnder(Table.KEPT, prefix(LINE).toBytes(), (key, _) -> lines.add(numberIn(suffixOf(key))));
        if (!lines.isEmpty()) return lines.getFirst();
        long drawn = new SecureRandom().nextLong();
        tables.write(new TableChanges().put(Table.KEPT, prefix(LINE).i64(drawn).toBytes(), new byte[0]));
        return drawn;
    }

    /// Notes the name of the gateway that uses this store. If it had another, the folder may be a copy of a twin's,
    /// whose system has acknowledged other credits. Then all are owed again, and it returns true.
    boolean passTo(String gateway, long nowMs) {
        byte[] own = prefix(GATEWAY).raw(gateway.getBytes(UTF_8)).toBytes();
        var changes = new TableChanges();
        tables.scanUnder(Table.KEPT, prefix(GATEWAY).toBytes(), (key, _) -> {
            if (!Arrays.equals(key, own)) changes.delete(Table.KEPT, key);
            return true;
        });
        boolean wasAnothers = !changes.rows().isEmpty();
        if (wasAnothers) putMark(Mark.ALL_OWED, mark(), nowMs);
        if (tables.get(Table.KEPT, own) == null) changes.put(Table.KEPT, own, new byte[0]);
        tables.write(changes);
        return wasAnothers;
    }

    /// Whether this has been [noted][#note].
    boolean has(String note) {
        return tables.get(Table.KEPT, keyOfNote(note)) != null;
    }

    void note(String note, long nowMs) {
        tables.write(new TableChanges().put(Table.KEPT, keyOfNote(note), timeOf(nowMs)));
    }

    /// Forgets the ends of messages, and the notes, from before these times.
    void forget(long endsBeforeMs, long notesBeforeMs) {
        forget(ENDED, endsBeforeMs);
        forget(NOTE, notesBeforeMs);
    }

    static void writeItem(Writer out, Item item) {
        out.u64(item.madeMs()).u8(item.side().ordinal()).u16(item.bank()).put(item.ref());
    }

    static Item readItem(Reader in, int bytes) {
        long madeMs = in.u64();
        return new Item(in.oneOf(Side.values()), in.u16(), Ticket.Ref.read(in), madeMs, bytes);
    }

    private void forget(int kind, long beforeMs) {
        var changes = new TableChanges();
        tables.scanUnder(Table.KEPT, prefix(kind).toBytes(), (key, time) -> {
            if (numberIn(time) < beforeMs) changes.delete(Table.KEPT, key);
            return true;
        });
        tables.write(changes);
    }

    private boolean hasEnded(Item item) {
        return tables.get(Table.KEPT, keyOf(ENDED, item)) != null;
    }

    private byte[] keyOf(int kind, Item item) {
        Writer key = prefix(kind);
        writeItem(key, item);
        return key.toBytes();
    }

    private byte[] keyOfMark(NumberedMark mark) {
        return prefix(MARK).u64(mark.number).toBytes();
    }

    private byte[] keyOfNote(String note) {
        return prefix(NOTE).raw(note.getBytes(UTF_8)).toBytes();
    }

    private Writer prefix(int kind) {
        return new Writer(64).i64(owner).u8(kind);
    }

    private static byte[] suffixOf(byte[] key) {
        return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
    }

    private static byte[] timeOf(long nowMs) {
        return new Writer(Long.BYTES).i64(nowMs).toBytes();
    }

    private static long numberIn(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }
}
