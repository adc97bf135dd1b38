package meridian.replica.follower;

import java.util.List;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.membership.MembershipState;

/// A certified state that was loaded from disk or fetched from peers.
///
/// @param banks each bank's state, by the bank's index
/// @param epochs reaches the roster's committee, and perhaps later ones
public record Restored(
        Commit commit, StateSummary summary, List<BankState> banks, MembershipState membership, EpochChain epochs) {
    public Roster roster() {
        return membership.roster();
    }
}
