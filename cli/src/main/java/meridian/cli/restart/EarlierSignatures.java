package meridian.cli.restart;

import java.io.IOException;
import meridian.cli.CommandFailure;
import meridian.cli.consortium.OwnBank;
import meridian.cli.consortium.OwnNodes;
import meridian.replica.restart.Plan;

/// What a bank's own node shows about a restart that it approved under release 1.0.0 or 2.0.0. Those had no ballots,
/// and their signers' nodes may have gone on with the old committee.
record EarlierSignatures(Party party) {
    /// Whether the bank has since replaced the key that approved this plan, on a ledger that went on without a restart.
    /// No node or gateway that follows that ledger then counts the signature.
    boolean isRevoked(OwnBank bank, Plan plan) throws IOException, InterruptedException {
        long epoch = plan.order().epoch();
        if (!new Promises(bank).approvedEpochs().contains(epoch)
                || !bank.hasReplacedKeyOf(plan.banks().roster())
                || !bank.hasPresentKeyIn(OwnNodes.bestKnownRoster(bank.cluster()))) return false;
        try (var node = party.stopBestNode().orElse(null)) {
            return node != null && !node.storedEpochs().wasRestartedSince(epoch);
        }
    }

    /// Refuses if the bank has approved a restart that was neither finished nor called off.
    void requireNoneOpen(OwnBank bank) throws IOException, InterruptedException {
        var newest = new Promises(bank).approvedEpochs().stream().max(Long::compare);
        if (newest.isEmpty()) return;
        try (var node = party.stopBestNode().orElse(null)) {
            if (node != null && node.storedEpochs().wasRestartedSince(newest.get())) return;
        }
        throw new CommandFailure(bank.name() + " has signed a restart of epoch " + newest.get()
                + " under an earlier release: give its plan with --signed, and the other banks' refusals");
    }
}
