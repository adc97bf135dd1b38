package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.protocol.act.Act;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// Approves and enacts in one step, in a folder that holds the keys of enough banks.
final class Sandboxed {
    private Sandboxed() {}

    static boolean canEnact(Cluster cluster, Roster roster) throws IOException {
        return banksIn(cluster, roster).size() >= Approval.needed(roster);
    }

    static void enact(Cluster cluster, Proposal proposal) throws IOException, InterruptedException {
        var approvals = enoughBanks(cluster).stream()
                .map(bank -> bank.approve(proposal))
                .toList();
        try (var nodes = new OwnNodes(cluster)) {
            nodes.enact(new Act.Governance(proposal, Approvals.merged(approvals.stream())));
        }
    }

    static void enact(Cluster cluster, List<Motion> motions) throws IOException, InterruptedException {
        List<OwnBank> banks = enoughBanks(cluster);
        var approved = motions.stream()
                .map(motion -> banks.parallelStream()
                        .map(bank -> motion.approvedBy(bank, Readiness.Statement.NONE))
                        .reduce(Motion::pooledWith)
                        .orElseThrow())
                .toList();
        new Enacting(cluster, approved).run(false);
    }

    static List<OwnBank> enoughBanks(Cluster cluster) throws IOException {
        Roster roster = OwnNodes.stateOf(cluster).roster();
        List<OwnBank> banks = banksIn(cluster, roster);
        if (banks.size() >= Approval.needed(roster)) return banks.subList(0, Approval.needed(roster));
        throw new CommandFailure("--enact takes the governance keys of " + Approval.needed(roster) + " banks, and "
                + cluster.dir() + " holds " + banks.size() + "; leave it out, and have the banks approve the file");
    }

    private static List<OwnBank> banksIn(Cluster cluster, Roster roster) throws IOException {
        var banks = new ArrayList<OwnBank>();
        var domain = cluster.genesis().domain(Ed25519.SCHEME);
        for (Bank bank : roster.governors()) {
            var own = new OwnBank(cluster, bank.name(), domain);
            if (!bank.suspended() && Files.isReadable(own.governanceKey()) && own.hasPresentKeyIn(roster))
                banks.add(own);
        }
        return banks;
    }
}
