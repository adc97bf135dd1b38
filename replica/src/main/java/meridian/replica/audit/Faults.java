package meridian.replica.audit;

import java.util.Optional;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Commit;

/// What can be wrong with a certified block, in words. A watcher and the offline audit share them.
final class Faults {
    private Faults() {}

    /// Execution trusts the voters to have checked these signatures, so the audit is the only other check.
    static Optional<String> ofSignatures(Block block, SigningDomain domain) {
        return block.batches().stream()
                .filter(batch -> !batch.isSigned(domain))
                .findFirst()
                .map(batch -> "batch " + batch.hash() + " is not signed by the key that it names");
    }

    static String ofResult(Commit own, Commit certified) {
        if (!own.block().equals(certified.block())) return "another block was finalized here";
        if (!own.resultsRoot().equals(certified.resultsRoot())) return "executing it gives other outcomes";
        if (!own.stateRoot().equals(certified.stateRoot())) return "executing it gives another state";
        if (!own.historyRoot().equals(certified.historyRoot())) return "it builds on another history";
        return "executing it gives another epoch, time or committee";
    }
}
