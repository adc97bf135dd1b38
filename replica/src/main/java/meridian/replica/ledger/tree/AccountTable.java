package meridian.replica.ledger.tree;

import static meridian.protocol.proof.AccountLeaf.CAPACITY;
import static meridian.protocol.proof.AccountLeaf.CELL_BYTES;

import java.util.Arrays;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// An amount and flags for each account, in [AccountLeaf]s. A full leaf splits, and the new half goes to the end of
/// the tree, so opening an account changes two leaves at most. Nothing is ever removed.
///
/// A *slot* names where an account lies. It holds until the next [#insert].
public final class AccountTable {
    public static final long NO_SLOT = -1;

    private static final int POSITION_BITS = 4;
    private static final int SEARCHED_TOGETHER = 64;

    private final RecordTree tree;
    private final LeafDirectory directory;
    private final DenseRuns runs = new DenseRuns();
    /// The accounts of each bank that has a range.
    private long[] counts = new long[0];

    /// Takes over a tree of leaves that is empty or was checked against a state root.
    public AccountTable(RecordTree tree) {
        this.tree = tree;
        this.directory = new LeafDirectory(tree::onRollBack);
        for (int leaf = 0; leaf < tree.size(); leaf++) {
            long firstKey = AccountLeaf.firstKey(tree.page(leaf), tree.offset(leaf));
            directory.addForGood(firstKey, leaf);
            if (hasNoGap(leaf)) runs.add(firstKey, leaf);
            int bank = AccountId.bankOf(firstKey);
            if (bank >= counts.length) counts = Arrays.copyOf(counts, bank + 1);
            counts[bank] += AccountLeaf.count(tree.page(leaf), tree.offset(leaf));
        }
    }

    /// Gives each bank below this index that has no range an empty leaf for all of its numbers. This cannot be rolled
    /// back.
    public void coverBanks(int banks) {
        for (int bank = counts.length; bank < banks; bank++) {
            counts = Arrays.copyOf(counts, bank + 1);
            addLeaf(AccountId.key(bank, 0), AccountId.MAX_NUMBER, 0);
        }
    }

    public long count(int bank) {
        return counts[bank];
    }

    /// The accounts of all banks.
    public long count() {
        return Arrays.stream(counts).sum();
    }

    /// A table in an empty tree, of the same banks and of those accounts whose amount is not zero.
    public AccountTable withoutZeros(RecordTree empty) {
        var copy = new AccountTable(empty);
        copy.coverBanks(counts.length);
        for (int leaf = 0; leaf < tree.size(); leaf++) {
            int bank = AccountId.bankOf(AccountLeaf.firstKey(tree.page(leaf), tree.offset(leaf)));
            for (int position = 0; position < AccountLeaf.count(tree.page(leaf), tree.offset(leaf)); position++) {
                long slot = slot(leaf, position);
                if (amount(slot) != 0) copy.insert(AccountId.key(bank, numberIn(slot)), amount(slot));
            }
        }
        return copy;
    }

    public long find(long key) {
        long slot = runs.slotOf(key);
        return slot == NO_SLOT && isCovered(key) ? findIn(directory.floor(key), key) : slot;
    }

    /// The same as [#find(long)], and faster if the slot that [#locate] gave for this key still holds it.
    public long find(long key, long hint) {
        return holds(hint, key) ? hint : find(key);
    }

    /// Replaces each key by its slot, and readies that for a change. Several threads may call this at once, while
    /// nothing changes the table.
    public void locate(long[] keys) {
        var missed = new int[Math.min(keys.length, SEARCHED_TOGETHER)];
        int misses = 0;
        for (int i = 0; i < keys.length; i++) {
            long slot = runs.slotOf(keys[i]);
            if (slot == NO_SLOT && isCovered(keys[i])) missed[misses++] = i;
            else keys[i] = slot;
            if (misses == missed.length) {
                search(keys, missed, misses);
                misses = 0;
            }
        }
        if (misses > 0) search(keys, missed, misses);
        for (long slot : keys) {
            if (slot != NO_SLOT) tree.preserve(leafOf(slot));
        }
    }

    /// Pulls the accounts in some slots into the cache. A cell may lie across two lines. See [Pages#prefetch].
    public void prefetch(long[] slots, int from, int to) {
        var pages = new byte[to - from][];
        var cells = new int[to - from];
        for (int i = 0; i < cells.length; i++) {
            long slot = Math.max(0, slots[from + i]);
            pages[i] = tree.page(leafOf(slot));
            cells[i] = cellOf(slot);
        }
        // The fewer instructions lie between two loads, the more of them are in flight.
        int sum = 0;
        for (int i = 0; i < cells.length; i++) sum += pages[i][cells[i]];
        for (int i = 0; i < cells.length; i++) sum += pages[i][cells[i] + CELL_BYTES - 1];
        Pages.keep(sum);
    }

    public long amount(long slot) {
        return AccountLeaf.amount(tree.page(leafOf(slot)), cellOf(slot));
    }

    public int flags(long slot) {
        return AccountLeaf.flags(tree.page(leafOf(slot)), cellOf(slot));
    }

    /// Returns the new amount.
    public long add(long slot, long change) {
        byte[] page = editWord(slot, Long.BYTES);
        int cell = cellOf(slot);
        long amount = AccountLeaf.amount(page, cell) + change;
        if (amount < 0) throw new IllegalStateException("an amount would be negative or overflow");
        AccountLeaf.setAmount(page, cell, amount);
        return amount;
    }

    public void setFlag(long slot, int flag, boolean set) {
        byte[] page = editWord(slot, 0);
        int flags = set ? flags(slot) | flag : flags(slot) & ~flag;
        AccountLeaf.setAccount(page, cellOf(slot), AccountLeaf.number(page, cellOf(slot)), flags);
    }

    /// Adds an account that is not there yet, of a bank that is covered, and returns its slot.
    public long insert(long key, long amount) {
        return insertInto(directory.floor(key), key, amount);
    }

    /// Like [#insert] for each of some consecutive keys, but a leaf at a time. They must be above all others, and of
    /// the
    /// bank that was covered last. This cannot be rolled back.
    public void append(long firstKey, int count, long amount) {
        for (long key = firstKey, end = firstKey + count; key < end; ) {
            int leaf = leafOf(insertInto(tree.size() - 1, key++, amount));
            byte[] page = tree.page(leaf);
            int at = tree.offset(leaf);
            int held = AccountLeaf.count(page, at);
            int more = (int) Math.min(CAPACITY - held, end - key);
            for (int position = held; position < held + more; position++) {
                AccountLeaf.setAccount(page, AccountLeaf.cell(at, position), AccountId.numberOf(key++), 0);
                AccountLeaf.setAmount(page, AccountLeaf.cell(at, position), amount);
            }
            AccountLeaf.setRange(
                    page, at, AccountLeaf.firstKey(page, at), AccountLeaf.lastNumber(page, at), held + more);
            counts[AccountId.bankOf(firstKey)] += more;
        }
    }

    /// The leaf of the settled tree that answers for the key, or null if its bank is not covered.
    public AccountProof.@Nullable Leaf prove(long key) {
        if (!isCovered(key)) return null;
        int leaf = directory.floor(key);
        // A leaf that is not settled was split from the one whose range lies before its own.
        while (leaf >= tree.settledSize())
            leaf = directory.floor(AccountLeaf.firstKey(tree.page(leaf), tree.offset(leaf)) - 1);
        return new AccountProof.Leaf(new Bytes(tree.settledCopyOf(leaf)), tree.path(leaf));
    }

    /// A cell has the account's flags and number in its first word, and the amount in its second.
    private byte[] editWord(long slot, int offset) {
        return tree.edit(leafOf(slot), AccountLeaf.cell(0, (int) slot & (CAPACITY - 1)) + offset, Long.BYTES);
    }

    private boolean isCovered(long key) {
        return AccountId.bankOf(key) < counts.length;
    }

    /// The slot must be in a leaf of the key's bank. A leaf never changes banks, so the number decides; but a cell that
    /// a split has emptied reads as number 0.
    private boolean holds(long slot, long key) {
        long number = AccountId.numberOf(key);
        return slot != NO_SLOT && number != 0 && numberIn(slot) == number;
    }

    private long numberIn(long slot) {
        return AccountLeaf.number(tree.page(leafOf(slot)), cellOf(slot));
    }

    private boolean hasNoGap(int leaf) {
        byte[] page = tree.page(leaf);
        int at = tree.offset(leaf);
        long numbers = AccountLeaf.lastNumber(page, at) - AccountId.numberOf(AccountLeaf.firstKey(page, at)) + 1;
        return numbers == CAPACITY && AccountLeaf.count(page, at) == CAPACITY;
    }

    /// Replaces the keys at the first `count` of these positions by their slots.
    private void search(long[] keys, int[] positions, int count) {
        var wanted = new long[count];
        for (int i = 0; i < count; i++) wanted[i] = keys[positions[i]];
        int[] leaves = directory.floorAll(wanted);
        tree.prefetch(leaves, 0, count);
        for (int i = 0; i < count; i++) keys[positions[i]] = findIn(leaves[i], wanted[i]);
    }

    private long findIn(int leaf, long key) {
        int position = AccountLeaf.find(tree.page(leaf), tree.offset(leaf), AccountId.numberOf(key));
        return position < 0 ? NO_SLOT : slot(leaf, position);
    }

    private long insertInto(int leaf, long key, long amount) {
        byte[] page = tree.edit(leaf);
        int at = tree.offset(leaf);
        long number = AccountId.numberOf(key);
        int count = AccountLeaf.count(page, at);
        int position = count;
        while (position > 0 && AccountLeaf.number(page, AccountLeaf.cell(at, position - 1)) > number) position--;
        if (count == CAPACITY) {
            int kept = position == CAPACITY ? CAPACITY : CAPACITY / 2;
            int upper = split(leaf, kept);
            return insertInto(position < kept ? leaf : upper, key, amount);
        }
        int cell = AccountLeaf.cell(at, position);
        if (position < count) System.arraycopy(page, cell, page, cell + CELL_BYTES, (count - position) * CELL_BYTES);
        AccountLeaf.setAccount(page, cell, number, 0);
        AccountLeaf.setAmount(page, cell, amount);
        AccountLeaf.setRange(page, at, AccountLeaf.firstKey(page, at), AccountLeaf.lastNumber(page, at), count + 1);
        counts[AccountId.bankOf(key)]++;
        tree.onRollBack(() -> counts[AccountId.bankOf(key)]--);
        return slot(leaf, position);
    }

    /// Ends a full leaf's range at its last kept account. The new leaf takes the whole gap above it: were the gap
    /// left behind, accounts opened in descending order would each get a leaf of their own.
    private int split(int leaf, int kept) {
        int at = tree.offset(leaf);
        long firstKey = AccountLeaf.firstKey(tree.page(leaf), at);
        long boundary = AccountLeaf.number(tree.page(leaf), AccountLeaf.cell(at, kept - 1));
        long upperKey = AccountId.key(AccountId.bankOf(firstKey), boundary + 1);
        int upper = addLeaf(upperKey, AccountLeaf.lastNumber(tree.page(leaf), at), CAPACITY - kept);
        byte[] page = tree.edit(leaf);
        int from = AccountLeaf.cell(at, kept);
        int bytes = (CAPACITY - kept) * CELL_BYTES;
        System.arraycopy(page, from, tree.edit(upper), AccountLeaf.cell(tree.offset(upper), 0), bytes);
        Arrays.fill(page, from, from + bytes, (byte) 0);
        AccountLeaf.setRange(page, at, firstKey, boundary, kept);
        return upper;
    }

    private int addLeaf(long firstKey, long lastNumber, int count) {
        int leaf = tree.append();
        AccountLeaf.setRange(tree.edit(leaf), tree.offset(leaf), firstKey, lastNumber, count);
        directory.add(firstKey, leaf);
        return leaf;
    }

    private static long slot(int leaf, int position) {
        return (long) leaf << POSITION_BITS | position;
    }

    private static int leafOf(long slot) {
        return (int) (slot >> POSITION_BITS);
    }

    private int cellOf(long slot) {
        return AccountLeaf.cell(tree.offset(leafOf(slot)), (int) slot & (CAPACITY - 1));
    }
}
