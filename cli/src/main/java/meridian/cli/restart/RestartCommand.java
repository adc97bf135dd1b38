package meridian.cli.restart;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Startup;
import meridian.cli.consortium.Approvals;
import meridian.cli.consortium.OwnBank;
import meridian.cli.consortium.OwnNodes;
import meridian.cli.restart.RestartFiles.PlanFile;
import meridian.client.store.EarlyFile;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Restart;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.Reports;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "restart",
        description = "Bring the ledger back after more than f members are lost for good. Takes over two thirds of the"
                + " banks that are not suspended.")
public final class RestartCommand extends CommandGroup {
    @Command(
            description =
                    "Step 1, every bank: stop the gateway, destroy the old voting keys, and report what the nodes hold. It cannot be undone.")
    void report(
            @Mixin Party party,
            @Option(names = "--out", defaultValue = ".", paramLabel = "DIR", description = "Default: here.") Path out,
            @Option(
                            names = "--abandon-branch",
                            description = "After a fork: set the bank's data aside, and report that it holds nothing.")
                    boolean abandons,
            @Option(
                            names = "--gateway-data",
                            paramLabel = "DIR",
                            description =
                                    "Also present the certificates in this data folder, of a stopped gateway that runs elsewhere or in your own program.")
                    @Nullable
                    List<Path> gatewayData)
            throws IOException, InterruptedException {
        Cluster cluster = party.dir.open();
        List<OwnBank> banks = party.banks();
        List<Path> otherGateways = Objects.requireNonNullElse(gatewayData, List.of());
        for (Path data : otherGateways) {
            if (EarlyFile.read(data).isEmpty()) throw new CommandFailure(data + " holds no gateway's certificates");
        }
        requireStalled(cluster);
        DurableFiles.createFolder(out);
        Withdrawal.holdGateways(cluster, banks);
        for (OwnBank bank : banks) {
            if (abandons) Withdrawal.abandonBranch(bank);
            PublicFiles.publish(
                    out.resolve(bank.name() + ".report.json"),
                    Json.toBytes(party.files().toJson(Withdrawal.report(bank, otherGateways))));
        }
    }

    @Command(description = "Step 2, any one bank: work out where the ledger ends, and the new committee.")
    void plan(
            @Mixin Party party,
            @Mixin Losses losses,
            @Option(
                            names = "--member",
                            paramLabel = "NODE",
                            description = "Once for each seat (default: nodes that still have the ledger).")
                    @Nullable
                    List<String> members,
            @Option(
                            names = "--out",
                            defaultValue = "restart.json",
                            paramLabel = "FILE",
                            description = "Default: ${DEFAULT-VALUE}.")
                    Path out,
            @Parameters(paramLabel = "REPORT", arity = "1..*") List<Path> reports)
            throws IOException, InterruptedException {
        var signed = reports.stream().map(party.files()::readReport).toList();
        try (var node = party.stopBestNode()
                .orElseThrow(() -> new CommandFailure("no node here holds the ledger, so another bank must plan"))) {
            Plan plan = node.rehearse().plan(signed, Objects.requireNonNullElse(members, List.of()));
            losses.review(plan);
            Terminal.note(summary(plan));
            PublicFiles.publish(out, Json.toBytes(party.files().toJson(new PlanFile(plan, List.of()))));
        }
    }

    @Command(description = "Step 3, every bank: replay the plan on your own node, and add your signature to its file.")
    void sign(@Mixin Party party, @Mixin Losses losses, @Parameters(paramLabel = "PLAN") Path file)
            throws IOException, InterruptedException {
        PlanFile offered = party.files().readPlan(file);
        Plan plan = offered.plan();
        Reports reports = plan.check(party.founding());
        List<OwnBank> banks = party.banks();
        losses.review(plan);
        for (OwnBank bank : banks) {
            requireCovered(bank, plan);
            losses.requireReached(bank, plan);
        }
        try (var node = party.stopBestNode().orElse(null)) {
            if (node == null) requireVouchedFor(offered, party.founding().domain());
            else node.rehearse().confirm(plan, reports);
        }
        var approvals = new ArrayList<>(offered.approvals());
        for (OwnBank bank : banks) approvals.add(approveOnce(bank, plan.order()));
        Terminal.note(summary(plan));
        PublicFiles.publish(
                file, Json.toBytes(party.files().toJson(new PlanFile(plan, Approvals.merged(approvals.stream())))));
    }

    @Command(
            description =
                    "Step 4, every bank: check the signatures, give the restart to your node, and start everything.")
    void finish(
            @Mixin Party party,
            @Parameters(
                            paramLabel = "PLAN",
                            arity = "1..*",
                            description = "Copies of the plan, whose signatures are pooled.")
                    List<Path> files)
            throws IOException, InterruptedException {
        Cluster cluster = party.dir.open();
        var copies = files.stream().map(party.files()::readPlan).toList();
        Plan plan = copies.getFirst().plan();
        Reports reports = plan.check(party.founding());
        var offered = copies.stream()
                .flatMap(copy -> copy.approvals().stream())
                .distinct()
                .toList();
        var approvals = Approvals.valid(
                offered, plan.order(), plan.banks().roster(), party.founding().domain());
        EpochChain chain = party.founding()
                .extend(plan.handovers())
                .extend(new Restart(plan.order(), plan.banks(), approvals).handovers());
        List<Handover> handovers = chain.handoversTo(chain.epoch());
        var contacts = new RosterFile(
                chain.domain().ledger(),
                plan.banks().certificate().statement().height(),
                plan.banks().roster(),
                handovers);

        try (var node = party.stopBestNode().orElse(null)) {
            if (node != null) install(node, plan, reports, handovers);
        }
        DurableFiles.replace(cluster.dir().resolve(RosterFile.NAME), contacts.toJson());
        Withdrawal.end(cluster, party.banks());
        new Startup(cluster).startListening(cluster.localProcesses());
        Terminal.out().println(summary(plan));
    }

    @Command(description = "Call the ceremony off at your bank once the ledger runs without it, and start everything.")
    void cancel(@Mixin Party party) throws IOException, InterruptedException {
        Cluster cluster = party.dir.open();
        List<OwnBank> banks = party.banks();
        try (var nodes = new OwnNodes(cluster)) {
            if (!nodes.seeProgress())
                throw new CommandFailure(
                        "no node here sees the ledger advance, so the ceremony may yet take place; see 'meridian status'");
        }
        long epoch = OwnNodes.bestKnownRoster(cluster).committee().epoch();
        for (OwnBank bank : banks) {
            if (Files.exists(promiseOf(bank, epoch)))
                throw new CommandFailure(bank.name() + " has signed a restart of epoch " + epoch
                        + ", which may yet void what that committee certifies");
        }
        Withdrawal.end(cluster, banks);
        new Startup(cluster).startListening(cluster.localProcesses());
        Terminal.note("The ceremony is called off here");
    }

    /// The bank's other nodes fetch the restart like any block.
    private static void install(StoppedNode node, Plan plan, Reports reports, List<Handover> handovers)
            throws IOException {
        Certificate<Commit> newest = node.replica().newestCertificate();
        if (newest != null && newest.statement().equals(plan.last())) return;
        if (newest != null && newest.statement().epoch() > plan.last().epoch()) {
            Handover end = node.storedEpochs().endOf(plan.last().epoch());
            if (end != null && end.last().equals(plan.last())) return;
            throw new CommandFailure(
                    node.name() + " has left epoch " + plan.last().epoch()
                            + " without this restart, so the old committee has gone on; see 'meridian restart cancel'");
        }
        var rehearsal = node.rehearse();
        rehearsal.confirm(plan, reports);
        rehearsal.install(handovers);
    }

    /// A guard against running the ceremony by mistake.
    private static void requireStalled(Cluster cluster) throws IOException, InterruptedException {
        long seen = Withdrawal.heightAt(cluster, cluster.gatewayProcesses());
        try (var nodes = new OwnNodes(cluster)) {
            if (nodes.seeProgress() || hasPassed(cluster, seen))
                throw new CommandFailure(
                        "the ledger is still advancing, so it needs no restart; see 'meridian status'");
        }
    }

    /// The bank's nodes may be down or cut off while its gateways pay through the others.
    private static boolean hasPassed(Cluster cluster, long seen) throws IOException, InterruptedException {
        if (seen == 0) return false;
        Thread.sleep(Duration.ofSeconds(2));
        return Withdrawal.heightAt(cluster, cluster.gatewayProcesses()) > seen;
    }

    private static Path promiseOf(OwnBank bank, long epoch) {
        return bank.folder().resolve("restart-of-epoch-" + epoch);
    }

    private static void requireCovered(OwnBank bank, Plan plan) {
        Report.Signed own = Withdrawal.reportOf(bank);
        if (plan.reports().stream().noneMatch(report -> report.signature().equals(own.signature()))) {
            throw new CommandFailure("the plan leaves out the report of " + bank.name());
        }
    }

    private static void requireVouchedFor(PlanFile file, SigningDomain domain) {
        Roster roster = file.plan().banks().roster();
        int needed = roster.committee().faults() + 1;
        if (Approvals.valid(file.approvals(), file.plan().order(), roster, domain)
                        .size()
                < needed) {
            throw new CommandFailure("no node here holds the ledger to check the plan on, so " + needed
                    + " other banks must sign it first");
        }
    }

    /// Two restarts of one epoch would be a fork, so the promise is on disk before the signature leaves.
    private static Approval approveOnce(OwnBank bank, Restart.Order order) throws IOException {
        Path promise = promiseOf(bank, order.epoch());
        if (Files.exists(promise) && !PublicFiles.read(promise, Hash::of).equals(order.hash())) {
            throw new CommandFailure(bank.name() + " has already signed another restart of epoch " + order.epoch());
        }
        DurableFiles.replace(promise, order.hash().encoded());
        return bank.approve(order);
    }

    private static String summary(Plan plan) {
        return "The ledger goes on after height " + plan.last().height() + " with "
                + plan.members().stream().map(Member::name).collect(Collectors.joining(", "));
    }
}
