package meridian.protocol.proof;

import java.util.ArrayList;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a commit's state root is the hash of: everything that later execution depends on. With a certificate it
/// also proves the supply and the business day.
///
/// @param accounts the [StateTree] of [AccountLeaf]s with every balance. Its hash is zero after some large blocks
/// @param held the same, with the amounts that holds reserve
/// @param settlements the outside references that have been issued or redeemed against
/// @param banks the binary tree of [BankState]s
/// @param supply the sum of all balances
/// @param day the business day that is open; the first is 1
/// @param operationCount all operations executed so far
/// @param batchCount all batches applied so far
/// @param window null before version 5 of the rules
public record StateSummary(
        TreeRoot accounts,
        TreeRoot held,
        TreeRoot holds,
        TreeRoot approvals,
        TreeRoot settlements,
        TreeRoot banks,
        TreeRoot bankNames,
        Hash membership,
        long supply,
        long day,
        long operationCount,
        long batchCount,
        @Nullable WindowSummary window)
        implements Writable {
    private static final int TREES = 7;

    public Hash root() {
        return Sha256.of("state/1", this);
    }

    public boolean isIn(Commit commit) {
        return root().equals(commit.stateRoot());
    }

    public static StateSummary read(Reader in) {
        var trees = new ArrayList<TreeRoot>();
        while (trees.size() < TREES) trees.add(TreeRoot.read(in));
        Hash membership = Hash.read(in);
        long supply = in.u64();
        long day = in.u64();
        long operations = in.u64();
        var batches = MarkedNumber.read(in);
        return new StateSummary(
                trees.get(0),
                trees.get(1),
                trees.get(2),
                trees.get(3),
                trees.get(4),
                trees.get(5),
                trees.get(6),
                membership,
                supply,
                day,
                operations,
                batches.number(),
                batches.moreFollows() ? WindowSummary.read(in) : null);
    }

    @Override
    public void write(Writer out) {
        out.put(accounts)
                .put(held)
                .put(holds)
                .put(approvals)
                .put(settlements)
                .put(banks)
                .put(bankNames);
        out.put(membership).u64(supply).u64(day).u64(operationCount).put(new MarkedNumber(batchCount, window != null));
        if (window != null) out.put(window);
    }
}
