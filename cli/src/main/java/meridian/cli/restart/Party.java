package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.OwnBank;
import meridian.node.KnownBanksFile;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Bank;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.KnownBanks;
import meridian.replica.restart.Plan;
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

    /// Without the participants, which sign nothing in a ceremony but a report.
    List<OwnBank> votersOn(Plan plan) throws IOException {
        var voters = banks().stream()
                .filter(bank -> {
                    Bank listed = plan.banks().roster().bankNamed(bank.name());
                    return listed == null || listed.governs();
                })
                .toList();
        if (voters.isEmpty())
            throw new CommandFailure(
                    "a participant has no vote; run 'meridian restart finish' once the governors have signed, or 'meridian restart cancel'");
        return voters;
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

    LaterKeys keysSince(Plan plan) throws IOException {
        return new LaterKeys(
                latestBanks().since(KnownBanks.of(plan, founding())),
                plan.banks().roster(),
                founding().domain());
    }

    /// The latest that any node here has noted.
    KnownBanks latestBanks() throws IOException {
        Cluster cluster = dir.open();
        var known = new ArrayList<>(List.of(KnownBanks.NONE));
        for (Entry own : cluster.nodes()) {
            Path file = KnownBanksFile.fileOf(NodeSettings.read(cluster.settingsOf(own)));
            try {
                known.add(KnownBanksFile.read(file, cluster.genesis()));
            } catch (MalformedException e) {
                throw new CommandFailure(file + " is damaged: " + e.getMessage() + "; restore it, or delete it", e);
            }
        }
        return Collections.max(known, KnownBanks.OLDEST_FIRST);
    }

    EpochChain founding() throws IOException {
        return EpochChain.of(dir.open().genesis(), Ed25519.SCHEME);
    }

    RestartFiles files() throws IOException {
        return new RestartFiles(dir.open().genesis().hash());
    }

    /// The best node for a ceremony that may begin at the genesis, which every node holds.
    Optional<StoppedNode> stopBestNode(boolean needsNoBlock) throws IOException, InterruptedException {
        Optional<StoppedNode> best = stopBestNode();
        var own = banks().stream().flatMap(bank -> bank.nodes().stream()).toList();
        if (best.isPresent() || !needsNoBlock || own.isEmpty()) return best;
        return Optional.of(new StoppedNode(dir.open(), own.getFirst()));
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
