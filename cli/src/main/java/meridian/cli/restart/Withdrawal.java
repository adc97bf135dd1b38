package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.cluster.Processes;
import meridian.cli.consortium.OwnBank;
import meridian.client.store.EarlyFile;
import meridian.node.AbandonedBranch;
import meridian.node.RestartApprovals;
import meridian.protocol.act.Act;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Restart;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.restart.Report;
import meridian.replica.restart.Rivals;
import meridian.replica.restart.Salvage;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// A bank's first step in a restart: it stops believing the old committee, for good, and hands in what it holds.
///
/// Each step is on disk before the next destroys anything, so the command can be run again after a crash.
final class Withdrawal {
    private static final String SEEN = "restart.seen";
    private static final String SALVAGED = "restart.salvaged";
    private static final String ABANDONED = "restart.abandoned";
    private static final String REPORT = RestartApprovals.REPORT;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private Withdrawal() {}

    /// Notes the height that each gateway has seen certified, stops them, and keeps them from starting.
    ///
    /// @param banks all of the folder, since their gateways are held together
    static void holdGateways(Cluster cluster, List<OwnBank> banks) throws IOException, InterruptedException {
        Path pending = cluster.dir().resolve(RosterFile.RESTART_PENDING);
        // The gateways have been free to run since any report that is still here.
        if (!Files.exists(pending)) {
            for (OwnBank bank : banks) reopen(bank);
        }
        for (Path hold : holds(cluster)) DurableFiles.replace(hold, new byte[0]);
        for (OwnBank bank : banks) {
            long height = Math.max(seenHeight(bank), heightAt(cluster, bank.gateways()));
            DurableFiles.replace(
                    bank.folder().resolve(SEEN), new Writer().u64(height).toBytes());
        }
        new Processes(cluster).stop(cluster.localGatewayProcesses());
    }

    /// The highest certified height that any of these gateways has seen, or 0 if none answers.
    static long heightAt(Cluster cluster, List<Entry> gateways) throws IOException {
        try (var http = new ClusterHttp(cluster)) {
            return gateways.stream().map(gateway -> http.probe(gateway, "/v1/status", TIMEOUT)).toList().stream()
                    .flatMap(status -> status.join().stream())
                    .filter(answer -> answer.statusCode() == 200)
                    .mapToLong(answer -> Json.integer(Json.parse(answer.body()), "height"))
                    .max()
                    .orElse(0);
        }
    }

    /// Makes way for a new report, which keeps all that the old one held.
    private static void reopen(OwnBank bank) throws IOException {
        if (hasReported(bank))
            DurableFiles.move(bank.folder().resolve(REPORT), bank.folder().resolve(SALVAGED));
    }

    /// Run again, it gives the same report unless there is more to hand in, and keeps the keys that it has offered.
    ///
    /// @param otherGateways the data folders of gateways that the cluster does not list
    /// @param highestSeen none to keep the word of the earlier report
    static Report.Signed report(OwnBank bank, List<Path> otherGateways, OptionalLong highestSeen)
            throws IOException, InterruptedException {
        try (var stopped = new StoppedNodes(bank.cluster())) {
            var nodes = new ArrayList<StoppedNode>();
            for (Entry node : bank.nodes()) nodes.add(stopped.stop(node));
            if (hasReported(bank) && isOutrun(reportOf(bank).report(), nodes)) reopen(bank);
            Report earlier = hasReported(bank) ? reportOf(bank).report() : null;
            Report held = salvaged(bank, nodes, otherGateways, earlier);
            var offers = new ArrayList<Act.Restart.Seat>();
            for (StoppedNode node : nodes) {
                if (bank.cluster().node(node.name()).kind() != ProcessKind.WATCHER)
                    offers.add(offerOf(node, earlier == null ? List.of() : earlier.offers()));
            }
            OptionalLong seen = highestSeen.isEmpty() && earlier != null ? earlier.highestSeen() : highestSeen;
            if (earlier != null
                    && offers.equals(earlier.offers())
                    && seen.equals(earlier.highestSeen())
                    && earlier.rivals().equals(held.rivals())
                    && earlier.backing().results().containsAll(held.backing().results())) return reportOf(bank);
            return keep(bank, bank.folder().resolve(REPORT), held.offering(offers, seen, System.currentTimeMillis()));
        }
    }

    /// Gives the report the present time. That is for a bank with no vote: release 5.0.0 goes by its date.
    static Report.Signed redate(OwnBank bank) throws IOException {
        Report own = reportOf(bank).report();
        return keep(
                bank,
                bank.folder().resolve(REPORT),
                own.offering(own.offers(), own.highestSeen(), System.currentTimeMillis()));
    }

    /// Destroys any voting key but one that was made for this ceremony.
    private static Act.Restart.Seat offerOf(StoppedNode node, List<Act.Restart.Seat> earlier) throws IOException {
        PublicKey key = node.replica().votingKey();
        boolean isOffered = key != null && earlier.contains(new Act.Restart.Seat(node.name(), key));
        return new Act.Restart.Seat(
                node.name(), key != null && isOffered ? key : node.replica().replaceVotingKey());
    }

    private static boolean isOutrun(Report report, List<StoppedNode> nodes) throws IOException {
        for (StoppedNode node : nodes) {
            Certificate<Commit> newest = node.replica().newestCertificate();
            if (newest != null && report.isOutrunBy(newest.statement())) return true;
            for (Restart restart : node.storedEpochs().restarts()) {
                if (report.isSeatedBy(restart)) return true;
            }
        }
        return false;
    }

    /// After a fork: gives up the branch that the bank's nodes and gateways are on, so that its next report holds
    /// nothing. Their data is set aside, as the record of what was certified there. They stay stopped, or
    /// they could fetch that branch again.
    static void abandonBranch(OwnBank bank) throws IOException, InterruptedException {
        // The old voting keys must be destroyed, and not set aside with the rest.
        Report last = report(bank, List.of(), OptionalLong.empty()).report();
        Cluster cluster = bank.cluster();
        new Processes(cluster).stop(bank.nodes());
        Rivals rivals = last.rivals().and(Rivals.ofAbandoned(last.backing().results()));
        for (Entry node : bank.nodes()) {
            try (var stopped = new StoppedNode(cluster, node)) {
                rivals = rivals.and(stopped.replica().asAbandoned());
            }
        }
        DurableFiles.replace(bank.folder().resolve(ABANDONED), rivals.encoded());
        for (Entry node : bank.nodes()) noteKept(AbandonedBranch.setAllAside(cluster.dataOf(node)));
        for (Entry gateway : bank.gateways()) setAside(dataOf(gateway, bank));
        forget(bank);
    }

    private static Path dataOf(Entry gateway, OwnBank bank) {
        return bank.cluster().dataOf(gateway).resolve(bank.name());
    }

    /// A bank's folder lies inside its gateway's data folder. Its store stays, since nothing could bring the
    /// waiting messages back, and the gateway itself drops what a ceremony has voided.
    static void setAside(Path data) throws IOException {
        if (!Files.exists(data)) return;
        Path aside = data.resolveSibling(
                data.getFileName() + ".abandoned-" + Instant.now().getEpochSecond());
        List<Path> leaving;
        try (Stream<Path> files = Files.list(data)) {
            leaving = files.filter(file -> !file.getFileName().toString().matches("(store|letters|inbox-mark)\\..*"))
                    .toList();
        }
        if (leaving.isEmpty()) return;
        if (!Files.exists(aside)) SecretFiles.createFolder(aside);
        for (Path file : leaving) DurableFiles.move(file, aside.resolve(file.getFileName()));
        noteKept(aside);
    }

    private static void noteKept(Path aside) {
        Terminal.note("The abandoned branch is kept in " + aside);
    }

    static boolean hasReported(OwnBank bank) {
        return Files.exists(bank.folder().resolve(REPORT));
    }

    static Report.Signed reportOf(OwnBank bank) {
        if (!hasReported(bank)) throw new CommandFailure(bank.name() + " must first run 'meridian restart report'");
        return read(bank.folder().resolve(REPORT));
    }

    /// The highest certificate that the bank's gateway had seen, if it was running.
    static long seenHeight(OwnBank bank) {
        Path file = bank.folder().resolve(SEEN);
        return Files.exists(file) ? PublicFiles.read(file, bytes -> Reader.decode(bytes, Reader::u64)) : 0;
    }

    static void requireHeld(Cluster cluster) {
        if (!Files.exists(cluster.dir().resolve(RosterFile.RESTART_PENDING)))
            throw new CommandFailure(
                    "no ceremony is under way here: the bank must first run 'meridian restart report'");
    }

    static void end(Cluster cluster, List<OwnBank> banks) throws IOException {
        for (OwnBank bank : banks) forget(bank);
        for (Path hold : holds(cluster).reversed()) DurableFiles.delete(hold);
    }

    /// Only a restart settles them. After a call-off the next report must still show them.
    static void forgetAbandonedBranches(OwnBank bank) throws IOException {
        DurableFiles.delete(bank.folder().resolve(ABANDONED));
    }

    /// The folder's own comes first, since commands go by it. A gateway looks beside its genesis.
    private static List<Path> holds(Cluster cluster) throws IOException {
        var holds = new LinkedHashSet<>(List.of(cluster.dir().resolve(RosterFile.RESTART_PENDING)));
        holds.addAll(cluster.besideGenesis(cluster.gatewayProcesses(), RosterFile.RESTART_PENDING));
        return List.copyOf(holds);
    }

    private static void forget(OwnBank bank) throws IOException {
        for (String file : List.of(SEEN, SALVAGED, REPORT))
            DurableFiles.delete(bank.folder().resolve(file));
    }

    /// All above the block log lives in the signing record, which goes with the old key.
    private static Report salvaged(
            OwnBank bank, List<StoppedNode> nodes, List<Path> otherGateways, @Nullable Report earlier)
            throws IOException {
        Path file = bank.folder().resolve(SALVAGED);

        var salvage = new Salvage();
        for (StoppedNode node : nodes) salvage.add(node.replica());
        if (Files.exists(file)) salvage.include(read(file).report());
        if (earlier != null) salvage.include(earlier);
        for (Entry gateway : bank.gateways()) present(salvage, dataOf(gateway, bank));
        for (Path data : otherGateways) present(salvage, data);
        return keep(bank, file, salvage.report(bank.name(), 0, List.of()))
                .report()
                .with(rivals(bank, nodes, earlier));
    }

    private static void present(Salvage salvage, Path gatewayData) throws IOException {
        salvage.present(EarlyFile.read(gatewayData));
        EarlyFile.damageIn(gatewayData)
                .ifPresent(damage -> Terminal.note("Give --highest-seen from the bank's own records: " + damage));
    }

    private static Rivals rivals(OwnBank bank, List<StoppedNode> nodes, @Nullable Report earlier) throws IOException {
        Rivals rivals = earlier == null ? Rivals.NONE : earlier.rivals();
        Path file = bank.folder().resolve(ABANDONED);
        if (Files.exists(file))
            rivals = rivals.and(PublicFiles.read(file, bytes -> Reader.decode(bytes, Rivals::read)));
        for (StoppedNode node : nodes) rivals = rivals.and(node.replica().provedForks());
        return rivals;
    }

    private static Report.Signed keep(OwnBank bank, Path file, Report report) throws IOException {
        var signed = new Report.Signed(report, bank.approve(report).signature());
        DurableFiles.replace(file, signed.encoded());
        return signed;
    }

    private static Report.Signed read(Path file) {
        return PublicFiles.read(file, bytes -> Reader.decode(bytes, Report.Signed::read));
    }
}
