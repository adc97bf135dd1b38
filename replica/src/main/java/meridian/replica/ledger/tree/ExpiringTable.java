package meridian.replica.ledger.tree;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.TreePath;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import org.jspecify.annotations.Nullable;

/// Entries that a bank names and that lapse on ledger time. Each takes the lowest free record of a tree: a byte 1,
/// then its encoding. An entry's reference takes one more: a byte 2, the number of the entry's record, then the
/// reference. The indexes are derived from the records, so a node that loaded them decides as any other.
public final class ExpiringTable<E extends ExpiringTable.Entry> {
    /// Has an encoding of a fixed size.
    public interface Entry extends Writable {
        Key key();

        long expiresMs();
    }

    public record Key(int bank, Hash name) {}

    /// Banks choose the names, so they are compared and never hashed.
    static final Comparator<Key> KEY_ORDER = Comparator.comparingInt(Key::bank)
            .thenComparingLong(key -> key.name().a())
            .thenComparingLong(key -> key.name().b())
            .thenComparingLong(key -> key.name().c())
            .thenComparingLong(key -> key.name().d());

    private static final byte ENTRY = 1;
    private static final byte REFERENCE = 2;
    private static final int NO_RECORD = -1;

    private record Placed<E extends Entry>(int record, E entry, int referenceRecord) {}

    private final RecordTree tree;
    private final Function<Reader, E> read;
    private final BitSet used = new BitSet();
    private final Map<Key, Placed<E>> byKey = new TreeMap<>(KEY_ORDER);
    private final TreeSet<Placed<E>> byExpiry = new TreeSet<>(
            Comparator.<Placed<E>>comparingLong(placed -> placed.entry().expiresMs())
                    .thenComparingInt(Placed::record));
    private final Map<Integer, Integer> countByBank = new HashMap<>();

    /// Takes over a tree that is empty or was checked against a state root.
    public ExpiringTable(RecordTree tree, Function<Reader, E> read) {
        this.tree = tree;
        this.read = read;
        var referenceRecords = new int[tree.size()];
        Arrays.fill(referenceRecords, NO_RECORD);
        for (int record = 0; record < tree.size(); record++) {
            var in = new Reader(tree.copyOf(record));
            if (in.u8() == REFERENCE) referenceRecords[in.u32()] = record;
        }
        for (int record = 0; record < tree.size(); record++) {
            var in = new Reader(tree.copyOf(record));
            if (in.u8() == ENTRY) index(new Placed<>(record, in.whole(read), referenceRecords[record]));
        }
    }

    public int size() {
        return byKey.size();
    }

    public int count(int bank) {
        return countByBank.getOrDefault(bank, 0);
    }

    public @Nullable E get(Key key) {
        Placed<E> placed = byKey.get(key);
        return placed == null ? null : placed.entry();
    }

    /// Gives an entry's record and its path in the settled tree, if that has it.
    public <P> Optional<P> prove(Key key, BiFunction<Bytes, TreePath, P> proof) {
        Placed<E> placed = byKey.get(key);
        int record = Objects.requireNonNullElse(tree.formerRecordOf(key), placed == null ? NO_RECORD : placed.record());
        if (record == NO_RECORD || record >= tree.settledSize()) return Optional.empty();
        byte[] settled = tree.settledCopyOf(record);
        var in = new Reader(settled);
        if (in.u8() != ENTRY || !in.whole(read).key().equals(key)) return Optional.empty();
        return Optional.of(proof.apply(new Bytes(settled), tree.path(record)));
    }

    public Reference referenceOf(Key key) {
        Placed<E> placed = byKey.get(key);
        if (placed == null || placed.referenceRecord() == NO_RECORD) return Reference.NONE;
        var in = new Reader(tree.copyOf(placed.referenceRecord()));
        in.raw(1 + Integer.BYTES);
        return Reference.read(in);
    }

    /// Adds an entry, in place of any with the same key.
    public void put(E entry) {
        put(entry, Reference.NONE);
    }

    public void put(E entry, Reference reference) {
        remove(entry.key());
        int record = fill(ENTRY, entry);
        int referenceRecord = reference.isEmpty()
                ? NO_RECORD
                : fill(REFERENCE, out -> out.u32(record).put(reference));
        var placed = new Placed<>(record, entry, referenceRecord);
        index(placed);
        tree.onRollBack(() -> unindex(placed));
    }

    public void remove(Key key) {
        Placed<E> placed = byKey.get(key);
        if (placed == null) return;
        unindex(placed);
        tree.onRollBack(() -> index(placed));
        tree.noteRemoval(key, placed.record());
        free(placed.record());
        if (placed.referenceRecord() != NO_RECORD) free(placed.referenceRecord());
    }

    /// The entry that expires first, if that is before this time.
    public @Nullable E earliestBefore(long timeMs) {
        E entry = byExpiry.isEmpty() ? null : byExpiry.first().entry();
        return entry != null && entry.expiresMs() < timeMs ? entry : null;
    }

    /// The entry that expires last, if that is after this time.
    public @Nullable E latestAfter(long timeMs) {
        E entry = byExpiry.isEmpty() ? null : byExpiry.last().entry();
        return entry != null && entry.expiresMs() > timeMs ? entry : null;
    }

    private int fill(byte tag, Writable content) {
        int record = used.nextClearBit(0);
        if (record == tree.size()) tree.append();
        used.set(record);
        byte[] bytes = content.encoded();
        byte[] page = tree.edit(record);
        page[tree.offset(record)] = tag;
        System.arraycopy(bytes, 0, page, tree.offset(record) + 1, bytes.length);
        return record;
    }

    private void free(int record) {
        int at = tree.offset(record);
        Arrays.fill(tree.edit(record), at, at + tree.recordBytes(), (byte) 0);
    }

    private void index(Placed<E> placed) {
        byKey.put(placed.entry().key(), placed);
        byExpiry.add(placed);
        countByBank.merge(placed.entry().key().bank(), 1, Integer::sum);
        setUsed(placed, true);
    }

    private void unindex(Placed<E> placed) {
        byKey.remove(placed.entry().key());
        byExpiry.remove(placed);
        countByBank.merge(placed.entry().key().bank(), -1, Integer::sum);
        setUsed(placed, false);
    }

    private void setUsed(Placed<E> placed, boolean isUsed) {
        used.set(placed.record(), isUsed);
        if (placed.referenceRecord() != NO_RECORD) used.set(placed.referenceRecord(), isUsed);
    }
}
