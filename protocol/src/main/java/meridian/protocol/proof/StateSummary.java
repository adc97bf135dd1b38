package meridian.protocol.proof;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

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
        long batchCount)
        implements Writable {

    public Hash root() {
        return Sha256.of("state/1", this);
    }

    public boolean isIn(Commit commit) {
        return root().equals(commit.stateRoot());
    }

    public static StateSummary read(Reader in) {
        return new StateSummary(
                TreeRoot.read(in),
                TreeRoot.read(in),
                TreeRoot.read(in),
                TreeRoot.read(in),
                TreeRoot.read(in),
                TreeRoot.read(in),
                TreeRoot.read(in),
                Hash.read(in),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64());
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
        out.put(membership).u64(supply).u64(day).u64(operationCount).u64(batchCount);
    }
}
