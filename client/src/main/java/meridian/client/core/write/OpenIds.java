package meridian.client.core.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.core.port.IdHash;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// Where each id is that has been accepted but is not yet in the index: a table with linear probing that neither
/// allocates nor boxes for an entry. It holds only a hash of each id, so a search for a new one reads a single cache
/// line. The id itself is in its parcel.
///
/// Ids are numbered as they come, and those that are signed leave in the same order. So forgetting a parcel only moves
/// a floor, and the cells
/// below it are swept out when the table is next rebuilt.
final class OpenIds {
    static final long ABSENT = -1;
    private static final int LEAST_CAPACITY = 16;
    private static final int MOST_SIEVE_WORDS = 1 << 20;

    /// The low half of a [name's][SealNames] id, and the number of an operation that has it.
    private record Named(long low, long number) {}

    /// What other threads read. Neither loses an entry, and both are whole before they are shown.
    private record Shown(long[] cells, @Nullable NameSieve sieve) {}

    private final long seed;
    private final ArrayDeque<Named> namedInOrder = new ArrayDeque<>();

    /// By name, the numbers of its operations in order.
    private final Map<Long, ArrayDeque<Long>> named = new HashMap<>();

    /// By [ended][SealNames#ended] name, the first transfer that has left [#named] because it was declined.
    private final Map<Long, Long> declined = new HashMap<>();

    /// By the number of their first id.
    private final TreeMap<Long, Parcel> parcels = new TreeMap<>();

    /// The hash in the high half and the low half of the id's number, or zero if the cell is empty.
    private long[] cells = new long[LEAST_CAPACITY];

    /// Has every name of [#namedInOrder], so that a new payment's dozens need not be sought in the maps. It is made
    /// anew
    /// with the cells, and is null until a name comes.
    private @Nullable NameSieve sieve;

    private volatile Shown shown = new Shown(cells, null);
    private int usedCells;
    private long floor;
    private long next;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long prefetched;

    OpenIds(long seed) {
        this.seed = seed;
    }

    /// A handle for [#parcel] and [#slot] that is good until its parcel is forgotten, or [#ABSENT]. A name's id gives
    /// the first transfer with that name that has applied or still can, and its ended id one that never will.
    long find(long high, long low) {
        int hash = hash(high, low);
        for (int cell = home(hash, cells); cells[cell] != 0; cell = after(cell, cells)) {
            if (hashOf(cells[cell]) != hash) continue;
            long number = numberOf(cells[cell]);
            if (number >= floor && parcel(number).hasId(slot(number), high, low)) return number;
        }
        if (high != SealNames.ID_HIGH || sieve == null || !sieve.mayHold(low)) return ABSENT;
        long holder = findNamed(low);
        if (holder != ABSENT) return holder;
        // If this is an ended name, that notes the declines.
        var _ = findNamed(SealNames.endedLow(low));
        return declined.isEmpty() ? ABSENT : declined.getOrDefault(low, ABSENT);
    }

    /// See `GatewayStore.rulesOut`. Any thread may call it.
    boolean rulesOut(long[] ids, int count) {
        long[] table = shown.cells;
        for (int i = 0; i < 2 * count; i += 2) {
            int hash = hash(ids[i], ids[i + 1]);
            int cell = home(hash, table);
            for (long entry; (entry = table[cell]) != 0; cell = after(cell, table)) {
                if (hashOf(entry) == hash) return false;
            }
        }
        NameSieve names = shown.sieve;
        for (int i = 0; names != null && i < 2 * count; i += 2) {
            if (ids[i] == SealNames.ID_HIGH && names.mayHold(ids[i + 1])) return false;
        }
        return true;
    }

    private long findNamed(long low) {
        ArrayDeque<Long> holders = named.get(low);
        while (holders != null && !holders.isEmpty()) {
            long number = holders.getFirst();
            Answer answer = parcel(number).answerAt(slot(number));
            if (answer.status() != Status.DECLINED) return number;
            declined.putIfAbsent(SealNames.endedLow(low), number);
            forget(new Named(low, number));
        }
        return ABSENT;
    }

    /// It is the first or the last with its name, unless it has gone already.
    private void forget(Named holder) {
        named.computeIfPresent(holder.low, (_, holders) -> {
            if (holders.getFirst() == holder.number) holders.removeFirst();
            else if (holders.getLast() == holder.number) holders.removeLast();
            return holders.isEmpty() ? null : holders;
        });
    }

    /// See `GatewayStore.expect`.
    void expect(long[] ids, int count) {
        long seen = 0;
        for (int i = 0; i < count; i++) seen |= cells[home(hash(ids[2 * i], ids[2 * i + 1]), cells)];
        prefetched = seen;
    }

    Parcel parcel(long handle) {
        return requireNonNull(parcels.floorEntry(handle)).getValue();
    }

    int slot(long handle) {
        return (int) (handle - parcel(handle).firstNumber());
    }

    /// Adds an id that is absent, and that the parcel holds in this slot. A parcel's ids come together and in order.
    void put(OperationCursor operation, Parcel parcel, int slot) {
        if (slot == 0) {
            parcel.numberFrom(next);
            parcels.put(next, parcel);
        }
        if (2 * usedCells >= cells.length) rebuild();
        for (int name = SealNames.countIn(operation); name-- > 0; ) {
            long low = SealNames.idLow(operation, name, true);
            namedInOrder.add(new Named(low, next));
            named.computeIfAbsent(low, _ -> new ArrayDeque<>(1)).add(next);
            if (sieve == null) show();
            else sieve.add(low);
        }
        insert(((long) hash(operation.idHigh(), operation.idLow()) << Integer.SIZE)
                | Integer.toUnsignedLong((int) next++));
    }

    private void show() {
        sieve = null;
        if (!namedInOrder.isEmpty()) {
            sieve = new NameSieve(seed, Math.min(2 * cells.length, MOST_SIEVE_WORDS));
            for (Named each : namedInOrder) sieve.add(each.low);
        }
        shown = new Shown(cells, sieve);
    }

    /// Forgets the ids of this parcel and of all before it.
    void forgetThrough(Parcel parcel) {
        floor = Math.max(floor, parcel.firstNumber() + parcel.count());
        parcels.headMap(floor).clear();
        while (!namedInOrder.isEmpty() && namedInOrder.getFirst().number < floor) {
            Named first = namedInOrder.removeFirst();
            forget(first);
            if (!declined.isEmpty()) declined.remove(SealNames.endedLow(first.low), first.number);
        }
    }

    /// Forgets the ids of this parcel and of all after it, which were never signed. Their numbers are given again.
    void forgetFrom(Parcel parcel) {
        next = parcel.firstNumber();
        parcels.tailMap(next).clear();
        while (!namedInOrder.isEmpty() && namedInOrder.getLast().number >= next) forget(namedInOrder.removeLast());
        rebuild();
    }

    /// Gives back the memory that a burst took.
    void trim() {
        if (cells.length > LEAST_CAPACITY && next - floor < cells.length / 32) rebuild();
    }

    /// Odd, so that no entry is zero.
    private int hash(long high, long low) {
        return (int) IdHash.of(seed, high, low) | 1;
    }

    /// Cells are in the order of their hashes, so a rebuild writes them almost in sequence.
    private static int home(int hash, long[] cells) {
        return IdHash.within((long) hash << Integer.SIZE, cells.length);
    }

    private static int after(int cell, long[] cells) {
        return cell + 1 == cells.length ? 0 : cell + 1;
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    /// No entry outlasts 2^31 later ones, since a rebuild comes far sooner.
    private long numberOf(long entry) {
        return next + ((int) entry - (int) next);
    }

    private void insert(long entry) {
        int cell = home(hashOf(entry), cells);
        while (cells[cell] != 0) cell = after(cell, cells);
        cells[cell] = entry;
        usedCells++;
    }

    private void rebuild() {
        long[] old = cells;
        cells = new long[Math.toIntExact(LEAST_CAPACITY + 4 * (next - floor))];
        usedCells = 0;
        for (long entry : old) {
            if (entry != 0 && numberOf(entry) >= floor && numberOf(entry) < next) insert(entry);
        }
        show();
    }
}
