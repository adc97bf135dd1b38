package meridian.replica.audit;

import java.util.List;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// What a node has found so far.
///
/// @param charges the proofs of cheating that it holds
/// @param epochs leads from the genesis to their committees, once the node has loaded its state
/// @param halt why it has halted, if it has
/// @param alarm the lowest certified height that it found wrong
/// @param checked on a watcher, the newest result that it has checked. Its ledger time gives the lag
public record AuditReport(
        List<Charge> charges,
        EpochChain epochs,
        @Nullable String halt,
        @Nullable Alarm alarm,
        @Nullable Commit checked) {
    /// The proofs as files that `meridian verify` checks.
    public List<MisbehaviourFile> files() {
        return charges.stream()
                .filter(charge -> charge.committee()
                        .equals(epochs.committeeOf(charge.proof().epoch())))
                .map(charge -> new MisbehaviourFile(charge.proof(), epochs))
                .toList();
    }
}
