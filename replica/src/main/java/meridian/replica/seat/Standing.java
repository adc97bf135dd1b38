package meridian.replica.seat;

import java.util.Arrays;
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
public record Standing(Commit commit, List<BankState> banks, MembershipState membership, Heads heads) {
    /// Finds the heads on the caller's thread, which spares the ordering loop a walk over all banks.
    public Standing(Commit commit, List<BankState> banks, MembershipState membership) {
        this(commit, banks, membership, headsOf(banks, membership));
    }

    private static Heads headsOf(List<BankState> banks, MembershipState membership) {
        var heads = new ChainHead[banks.size()];
        for (int bank = 0; bank < heads.length; bank++) heads[bank] = membership.headOf(banks.get(bank));
        return new Heads(Arrays.asList(heads));
    }

    Roster roster() {
        return membership.roster();
    }

    long height() {
        return commit.height();
    }

    boolean mayPay(Batch batch) {
        return membership.admits(batch);
    }

    Executed asRoot() {
        return new Executed(height(), commit.block(), commit.timeMillis(), heads, roster(), membership::admits);
    }
}
