package meridian.protocol.witness;

import java.util.List;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;

/// What a host was given through [Host#proved] and [Host#forked] in its earlier lives.
///
/// @param reachedEpoch for a host that stores no handovers: the committees before this one have left office
public record CaseFile(List<Charge> charges, List<LedgerFork> forks, long reachedEpoch) {
    public CaseFile(List<Charge> charges, List<LedgerFork> forks) {
        this(charges, forks, 0);
    }
}
