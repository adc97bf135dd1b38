package meridian.protocol.agent;

import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// From version 5 of the rules, the stretch of the chain since the last switch or restart ceremony. A ceremony uses
/// heights again, so openings and acceptances name the branch, and none from a voided one can apply.
///
/// @param height that of the block which began it, and closed every bank's chain
/// @param id the first 8 bytes of that block's hash
public record CurrentBranch(long height, long id) implements Writable {
    /// Of a ledger that was founded on version 5. The id is the letters `rules5`.
    public static final CurrentBranch FOUNDING = new CurrentBranch(0, 0x72756c657335L);

    public static CurrentBranch begunBy(long height, Hash block) {
        return new CurrentBranch(height, block.a());
    }

    static CurrentBranch read(Reader in) {
        return new CurrentBranch(in.u64(), in.i64());
    }

    @Override
    public void write(Writer out) {
        out.u64(height).i64(id);
    }
}
