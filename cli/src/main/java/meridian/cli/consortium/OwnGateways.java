package meridian.cli.consortium;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.cluster.Processes;
import meridian.gateway.access.Scope;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;

/// The way to the ledger's membership from a folder that has no node, as a participant's has none.
final class OwnGateways {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(200);

    private OwnGateways() {}

    static boolean areAllOf(Cluster cluster) {
        return cluster.nodes().isEmpty() && !cluster.gateways().isEmpty();
    }

    /// Also where the folder's nodes are only proposed, or have been removed.
    static boolean areTheOnlyWayFrom(Cluster cluster) throws IOException {
        if (areAllOf(cluster)) return true;
        var processes = new Processes(cluster);
        if (cluster.nodes().stream().anyMatch(node -> processes.find(node).isPresent())) return false;
        return ConfirmedRoster.ask(cluster)
                .filter(file ->
                        cluster.nodes().stream().allMatch(node -> file.roster().node(node.name()) == null))
                .isPresent();
    }

    /// As a quorum confirms it now. A gateway that runs has time to connect, as it must after a change of its key.
    static Roster rosterOf(Cluster cluster) throws IOException, InterruptedException {
        return await(cluster, _ -> true).orElseThrow(() -> OwnNodes.noneServes(cluster));
    }

    /// Returns once a bank's own act has taken effect, and prints it.
    static void enact(Cluster cluster, Act.Governance act) throws IOException, InterruptedException {
        Change change = act.proposal().change();
        List<Entry> gateways = change instanceof Change.Own && act.approvals().size() == 1
                ? cluster.gatewaysOf(act.approvals().getFirst().bank())
                : List.of();
        if (gateways.isEmpty())
            throw new CommandFailure(
                    "with no node, " + cluster.dir() + " enacts only its own bank's acts; give the file to a governor");
        var _ = rosterOf(cluster);
        offer(cluster, gateways, act);
        if (await(cluster, roster -> shows(roster, change)).isEmpty())
            throw new CommandFailure(
                    "the act has taken effect, but no roster that shows it could be read; see 'meridian status'");
        Terminal.out().println("in force: " + change.describe());
    }

    private static void offer(Cluster cluster, List<Entry> gateways, Act act) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            for (Entry gateway : gateways) {
                var request = ClusterHttp.request(
                        BankTokens.forScope(cluster, gateway, Scope.OPERATE),
                        "/v1/acts?timeout_ms=" + PATIENCE.toMillis(),
                        PATIENCE.plusSeconds(5));
                try {
                    http.exchange(
                            gateway,
                            request.setHeader("Content-Type", "application/octet-stream")
                                    .POST(BodyPublishers.ofByteArray(
                                            act.toBytes().array())));
                    return;
                } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow _) {
                    // A spare may offer the same act, which takes effect once.
                }
            }
        }
        throw new CommandFailure(
                "the act was not seen to take effect, and may have. A gateway whose own key is revoked hears no more; see 'meridian status' and 'meridian roster banks'");
    }

    private static boolean shows(Roster roster, Change change) {
        return switch (change) {
            case Change.AddKey(var bank, var _, var added) ->
                roster.requireBank(bank).keys().anyMatch(added.key()::equals);
            case Change.RevokeKey(var bank, var key) ->
                roster.requireBank(bank).keys().noneMatch(key::equals);
            default -> true;
        };
    }

    private static Optional<Roster> await(Cluster cluster, Predicate<Roster> expected)
            throws IOException, InterruptedException {
        var processes = new Processes(cluster);
        for (long start = System.nanoTime(); ; Thread.sleep(POLL)) {
            Optional<Roster> confirmed = ConfirmedRoster.ask(cluster).map(RosterFile::roster);
            Optional<Roster> roster = confirmed.filter(expected);
            boolean runs = confirmed.isPresent()
                    || cluster.gatewayProcesses().stream()
                            .anyMatch(gateway -> processes.find(gateway).isPresent());
            if (roster.isPresent() || !runs || System.nanoTime() - start > PATIENCE.toNanos()) return roster;
        }
    }
}
