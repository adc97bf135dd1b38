package meridian.protocol.witness;

import java.util.List;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;

/// What a host was given through [Host#proved] and [Host#forked] in its earlier lives.
public record CaseFile(List<Charge> charges, List<LedgerFork> forks) {}
