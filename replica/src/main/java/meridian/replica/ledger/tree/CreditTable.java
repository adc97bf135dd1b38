package meridian.replica.ledger.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.BigEndian;

/// A queue of credits, which can also be found by payee and id. Only its records are in the state, and all else is
/// derived from them.
///
/// A credit is its id, its amount, and then 16 bits each of its payee's bank, its payer's, its block's height and that
/// block's clock. No credit stays for 2^16 of either. A record has eight *slots*, which fill in order, and a full one
/// is followed by the lowest that is empty. An empty slot is all zeros.
public final class CreditTable {
    public static final int NONE = SlotChains.NONE;
    public static final int SLOTS = 8;

    private static final int SLOT_BYTES = 32;
    public static final int RECORD_BYTES = SLOTS * SLOT_BYTES;

    private static final int ID_HIGH = 0;
    private static final int ID_LOW = 8;
    private static final int AMOUNT = 16;
    private static final int SHORTS = 24;
    private static final int SHORT_MASK = 0xFFFF;

    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final RecordTree tree;
    private final SlotChains index = new SlotChains(this::hashOf);
    /// The records that hold credits, the oldest first.
    private final Deque<Integer> queue = new ArrayDeque<>();

    private final BitSet queued = new BitSet();
    private final int[] byPayer = new int[Roster.MAX_BANKS];
    private final BitSet changedPayers = new BitSet();
    /// Those whose credits a roll-back has taken out of the index.
    private final BitSet toRelink = new BitSet();

    /// Banks choose the ids, so they must not know which share a chain. No result depends on that.
    private final long[] seeds = new long[3];

    private Changes changes = new Changes(NONE);
    /// In the last record of the queue, or [#NONE] if that is full.
    private int nextSlot = NONE;
    /// No record below it is empty.
    private int lowestEmpty;

    /// What one block has done to the queue.
    private final class Changes {
        final int nextSlotBefore;
        final List<Integer> left = new ArrayList<>();
        int joined;

        Changes(int nextSlotBefore) {
            this.nextSlotBefore = nextSlotBefore;
        }

        /// The records still have the block's bytes.
        void undo() {
            if (!queue.isEmpty()) unlinkAll(queue.getFirst());
            if (nextSlotBefore != NONE) unlinkAll(nextSlotBefore / SLOTS);
            for (int i = 0; i < joined; i++) {
                int record = queue.removeLast();
                unlinkAll(record);
                free(record);
            }
            for (int record : left.reversed()) {
                queue.addFirst(record);
                queued.set(record);
                toRelink.set(record);
            }
            nextSlot = nextSlotBefore;
        }
    }

    /// Derives all else from the tree, given the clock of the last block.
    public CreditTable(RecordTree tree, long clock, long secret) {
        this.tree = tree;
        Arrays.setAll(seeds, i -> folded(secret + (i + 1) * ODD, ODD));
        record Ages(int record, int oldest, int newest, int end) {}
        var found = new ArrayList<Ages>();
        for (int record = 0; record < tree.size(); record++) {
            int first = record * SLOTS;
            int end = first + SLOTS;
            while (first < end && isEmpty(first)) first++;
            while (first < end && isEmpty(end - 1)) end--;
            if (first < end) found.add(new Ages(record, ageOf(first, clock), ageOf(end - 1, clock), end));
        }
        found.sort(Comparator.comparingInt((Ages each) -> -each.oldest)
                .thenComparingInt(each -> -each.newest)
                .thenComparing(each -> each.end % SLOTS != 0));
        for (Ages each : found) {
            queue.addLast(each.record);
            queued.set(each.record);
            linkAll(each.record);
            nextSlot = each.end % SLOTS == 0 ? NONE : each.end;
        }
        changedPayers.clear();
    }

    public int size() {
        return index.size();
    }

    public int countOf(int payer) {
        return byPayer[payer];
    }

    /// The payers whose counts have changed, for the caller to clear.
    public BitSet changedPayers() {
        return changedPayers;
    }

    /// Comes before a block's changes, and after its savepoint.
    public void beginBlock() {
        changes = new Changes(nextSlot);
        tree.onRollBack(changes::undo);
    }

    /// Comes after each roll-back of the tree.
    public void rolledBack() {
        toRelink.stream().filter(record -> record < tree.size()).forEach(this::linkAll);
        toRelink.clear();
        changedPayers.clear();
    }

    /// The slot of any one credit with this payee and id, or [#NONE].
    public int find(int payee, long idHigh, long idLow) {
        return matching(index.first(hashOf(payee, idHigh, idLow)), payee, idHigh, idLow);
    }

    /// That of the next with the same payee and id.
    public int nextLike(int slot) {
        return matching(index.after(slot), payeeOf(slot), word(slot, ID_HIGH), word(slot, ID_LOW));
    }

    public long amountOf(int slot) {
        return word(slot, AMOUNT);
    }

    public int payerOf(int slot) {
        return (int) (word(slot, SHORTS) >>> 32) & SHORT_MASK;
    }

    /// Lists a positive amount.
    public void add(int payee, long idHigh, long idLow, int payer, long amount, long height, long clock) {
        int slot = nextSlot == NONE ? join() * SLOTS : nextSlot;
        nextSlot = (slot + 1) % SLOTS == 0 ? NONE : slot + 1;
        byte[] page = edit(slot);
        int at = offsetOf(slot);
        BigEndian.putLong(page, at + ID_HIGH, idHigh);
        BigEndian.putLong(page, at + ID_LOW, idLow);
        BigEndian.putLong(page, at + AMOUNT, amount);
        BigEndian.putLong(
                page,
                at + SHORTS,
                (long) payee << 48 | (long) payer << 32 | (height & SHORT_MASK) << 16 | (clock & SHORT_MASK));
        link(slot);
    }

    /// Drops the credits that are at least this old, at the end of the block with this height and clock.
    ///
    /// @return the height of the last that went, or 0
    public long dropOlder(int age, long height, long clock) {
        long lastHeight = 0;
        while (!queue.isEmpty()) {
            int record = queue.getFirst();
            for (int slot = record * SLOTS; slot < (record + 1) * SLOTS; slot++) {
                if (isEmpty(slot)) continue;
                if (ageOf(slot, clock) < age) return lastHeight;
                lastHeight = height - ((height - (word(slot, SHORTS) >>> 16)) & SHORT_MASK);
                unlink(slot);
                Arrays.fill(edit(slot), offsetOf(slot), offsetOf(slot) + SLOT_BYTES, (byte) 0);
            }
            changes.left.add(queue.removeFirst());
            free(record);
        }
        nextSlot = NONE;
        return lastHeight;
    }

    private int join() {
        int record = queued.nextClearBit(lowestEmpty);
        if (record == tree.size()) tree.append();
        lowestEmpty = record + 1;
        queued.set(record);
        queue.addLast(record);
        changes.joined++;
        return record;
    }

    private void free(int record) {
        queued.clear(record);
        lowestEmpty = Math.min(lowestEmpty, record);
    }

    private void linkAll(int record) {
        for (int slot = record * SLOTS; slot < (record + 1) * SLOTS; slot++) {
            if (!isEmpty(slot)) link(slot);
        }
    }

    private void unlinkAll(int record) {
        if (toRelink.get(record)) return;
        toRelink.set(record);
        for (int slot = record * SLOTS; slot < (record + 1) * SLOTS; slot++) {
            if (!isEmpty(slot)) unlink(slot);
        }
    }

    private void link(int slot) {
        index.add(slot, hashOf(slot));
        count(payerOf(slot), 1);
    }

    private void unlink(int slot) {
        index.remove(slot, hashOf(slot));
        count(payerOf(slot), -1);
    }

    private void count(int payer, int change) {
        byPayer[payer] += change;
        changedPayers.set(payer);
    }

    private int matching(int from, int payee, long idHigh, long idLow) {
        int slot = from;
        while (slot != NONE && (word(slot, ID_LOW) != idLow || word(slot, ID_HIGH) != idHigh || payeeOf(slot) != payee))
            slot = index.after(slot);
        return slot;
    }

    private boolean isEmpty(int slot) {
        return amountOf(slot) == 0;
    }

    private int payeeOf(int slot) {
        return (int) (word(slot, SHORTS) >>> 48);
    }

    private int ageOf(int slot, long clock) {
        return (int) (clock - word(slot, SHORTS)) & SHORT_MASK;
    }

    private long word(int slot, int offset) {
        return BigEndian.getLong(tree.page(slot / SLOTS), offsetOf(slot) + offset);
    }

    private int offsetOf(int slot) {
        return tree.offset(slot / SLOTS) + slot % SLOTS * SLOT_BYTES;
    }

    private byte[] edit(int slot) {
        return tree.edit(slot / SLOTS, slot % SLOTS * SLOT_BYTES, SLOT_BYTES);
    }

    private int hashOf(int slot) {
        return hashOf(payeeOf(slot), word(slot, ID_HIGH), word(slot, ID_LOW));
    }

    private int hashOf(int payee, long idHigh, long idLow) {
        return (int) folded(folded(idHigh ^ seeds[0], idLow ^ seeds[1]) ^ payee, seeds[2] | 1);
    }

    /// The two halves of their product.
    private static long folded(long one, long other) {
        return Math.unsignedMultiplyHigh(one, other) ^ (one * other);
    }
}
