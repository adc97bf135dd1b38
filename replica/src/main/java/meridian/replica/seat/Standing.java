package meridian.replica.seat;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.proof.BankState;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.consensus.Executed;
import meridian.replica.membership.MembershipState;
import meridian.replica.pool.Heads;

/// The ledger after a block, as far as ordering cares.
public record Standing(Commit commit, List<BankState> banks, MembershipState membership) {
    Roster roster() {
        return membership.roster();
    }

    List<ChainHead> heads() {
        return banks.stream().map(membership::headOf).toList();
    }

    long height() {
        return commit.height();
    }

    boolean mayPay(Batch batch) {
        return membership.admits(batch);
    }

    Executed asRoot() {
        return new Executed(
                height(), commit.block(), commit.timeMillis(), new Heads(heads()), roster(), membership::admits);
    }
}
