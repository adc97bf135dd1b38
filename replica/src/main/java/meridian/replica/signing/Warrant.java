package meridian.replica.signing;

import java.util.function.Function;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// The guard's leave to sign an OUTCOME of one grade for one block, given once the vote behind it is synced and sent.
/// Any thread may use it, so a result need not pass through the ordering loop on its way to the banks.
public final class Warrant {
    private final Outcome.Grade grade;
    private final BlockHeader block;
    private final Function<Outcome, Signed<Outcome>> signer;

    Warrant(Outcome.Grade grade, BlockHeader block, Function<Outcome, Signed<Outcome>> signer) {
        this.grade = grade;
        this.block = block;
        this.signer = signer;
    }

    public Outcome.Grade grade() {
        return grade;
    }

    public long view() {
        return block.view();
    }

    public long height() {
        return block.height();
    }

    /// Rule 12: refuses the result of any other block, and one that ends the epoch.
    public @Nullable Signed<Outcome> sign(Commit result) {
        boolean isOfBlock = result.block().equals(block.hash())
                && result.height() == block.height()
                && result.epoch() == block.epoch();
        if (!isOfBlock || result.endsEpoch()) return null;
        return signer.apply(new Outcome(grade, block.view(), block.descent().lineage(), result));
    }
}
