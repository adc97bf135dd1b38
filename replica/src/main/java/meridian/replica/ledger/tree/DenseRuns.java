package meridian.replica.ledger.tree;

import static meridian.protocol.proof.AccountLeaf.CAPACITY;

import java.util.Arrays;
import meridian.protocol.operation.AccountId;

/// For each bank, its longest row of neighbouring leaves in which every number is an account. No account can be opened
/// in such a leaf, so it never splits, and the place of each of its accounts follows from the number for good.
final class DenseRuns {
    private static final class Run {
        final long firstKey;
        final int firstLeaf;
        int leaves;

        Run(long firstKey, int firstLeaf) {
            this.firstKey = firstKey;
            this.firstLeaf = firstLeaf;
        }
    }

    private static final Run NONE = new Run(0, 0);

    private Run[] longest = new Run[0];
    private Run current = new Run(0, 0);

    /// Call for each leaf that has no gap, in the order of the tree.
    void add(long firstKey, int leaf) {
        boolean continues = leaf == current.firstLeaf + current.leaves
                && firstKey == current.firstKey + (long) current.leaves * CAPACITY
                && AccountId.bankOf(firstKey) == AccountId.bankOf(current.firstKey);
        if (!continues) current = new Run(firstKey, leaf);
        current.leaves++;
        int bank = AccountId.bankOf(firstKey);
        while (longest.length <= bank) {
            longest = Arrays.copyOf(longest, longest.length + 1);
            longest[longest.length - 1] = NONE;
        }
        if (current.leaves > longest[bank].leaves) longest[bank] = current;
    }

    /// The account's slot, or [AccountTable#NO_SLOT] if it is in no run.
    long slotOf(long key) {
        int bank = AccountId.bankOf(key);
        Run run = bank < longest.length ? longest[bank] : NONE;
        long ahead = key - run.firstKey;
        boolean isInRun = ahead >= 0 && ahead < (long) run.leaves * CAPACITY;
        return isInRun ? (long) run.firstLeaf * CAPACITY + ahead : AccountTable.NO_SLOT;
    }
}
