package meridian.protocol.proof;

import java.util.UUID;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// An open hold's record in the state, with its path to the state root.
public record HoldProof(Bytes record, TreePath path, StateSummary summary) implements Writable {
    private static final int RECORD_BYTES = 49;
    private static final int HOLD = 1;

    /// Whether the commit vouches for [#hold]. The caller checks the commit's certificate.
    public boolean isIn(Commit commit) {
        return record.array()[0] == HOLD
                && summary.isIn(commit)
                && StateTree.leads(path, Merkle.leaf(record.array()), summary.holds());
    }

    /// Without its reference. Ask only once [#isIn] holds.
    public Operation.Hold hold() {
        var in = new Reader(record.array());
        in.u8();
        return new Operation.Hold(
                new UUID(in.i64(), in.i64()),
                AccountId.ofKey(in.i64()),
                AccountId.ofKey(in.i64()),
                in.u64(),
                in.u64(),
                Reference.NONE);
    }

    public boolean isOf(Operation.Hold placed) {
        Operation.Hold held = hold();
        return held.id().equals(placed.id())
                && held.from().equals(placed.from())
                && held.to().equals(placed.to())
                && held.amount() == placed.amount();
    }

    public static HoldProof read(Reader in) {
        return new HoldProof(new Bytes(in.raw(RECORD_BYTES)), TreePath.read(in), StateSummary.read(in));
    }

    @Override
    public void write(Writer out) {
        out.raw(record.array()).put(path).put(summary);
    }
}
