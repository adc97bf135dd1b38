package meridian.cli.restart;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.OwnBank;
import meridian.node.NodeSettings;
import meridian.node.ReplacedKeys;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// The banks for which a step of the restart ceremony is taken, as a picocli `@Mixin`.
final class Party {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(names = "--bank", paramLabel = "BANK", description = "Default: every bank whose keys are in the folder.")
    List<String> names = List.of();

    @Option(
            names = "--node",
            paramLabel = "NODE",
            description = "The node to replay on (default: one of the bank that reported the highest certificate).")
    @Nullable
    String node;

    List<OwnBank> banks() throws IOException {
        return names.isEmpty() ? allBanks() : banksNamed(names);
    }

    /// Their gateways are held and freed together, whichever of them are named.
    List<OwnBank> allBanks() throws IOException {
        return banksNamed(dir.open().gateways().stream().map(Entry::bank).toList());
    }

    private List<OwnBank> banksNamed(List<String> wanted) throws IOException {
        Cluster cluster = dir.open();
        var banks = new ArrayList<OwnBank>();
        for (String name : wanted) banks.add(OwnBank.of(cluster, name));
        return banks;
    }

    /// Two commands at once could each promise what the other forbids.
    FolderLock lockPromises() throws IOException {
        return FolderLock.acquire(allBanks().getFirst().folder());
    }

    /// The banks whose governance key in this roster a node of this folder has seen replaced.
    Set<String> banksWithReplacedKeys(Roster roster) throws IOException {
        Cluster cluster = dir.open();
        var nodes = cluster.nodes().stream()
                .map(entry -> NodeSettings.read(cluster.settingsOf(entry)))
                .toList();
        return roster.banks().stream()
                .filter(bank -> nodes.stream().anyMatch(own -> ReplacedKeys.includes(own, bank.governanceKey())))
                .map(Bank::name)
                .collect(Collectors.toSet());
    }

    EpochChain founding() throws IOException {
        return EpochChain.of(dir.open().genesis(), Ed25519.SCHEME);
    }

    RestartFiles files() throws IOException {
        return new RestartFiles(dir.open().genesis().hash());
    }

    /// A node that holds the ledger. Nodes go on fetching blocks from each other during the ceremony.
    Optional<StoppedNode> stopBestNode() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        if (node != null) return Optional.of(new StoppedNode(cluster, cluster.node(node)));
        var furthestFirst = banks().stream()
                .sorted(Comparator.comparingLong(bank -> Withdrawal.hasReported(bank)
                        ? -Withdrawal.reportOf(bank).report().certifiedHeight()
                        : 0))
                .flatMap(bank -> bank.nodes().stream())
                .toList();
        for (Entry candidate : furthestFirst) {
            var stopped = new StoppedNode(cluster, candidate);
            if (stopped.replica().newestCertificate() != null) return Optional.of(stopped);
            stopped.close();
        }
        return Optional.empty();
    }
}
