package meridian.protocol.witness;

import java.util.List;
import java.util.Map;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;

/// What a host was given through [Host#proved] and [Host#forked] in its earlier lives.
///
/// @param replaced for a host that stores no handovers: each cheat's key, with an epoch by which it had left office
public record CaseFile(List<Charge> charges, List<LedgerFork> forks, Map<PublicKey, Long> replaced) {
    public CaseFile(List<Charge> charges, List<LedgerFork> forks) {
        this(charges, forks, Map.of());
    }
}
