package meridian.cli.restart;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.SharedFile;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Startup;
import meridian.cli.consortium.Approvals;
import meridian.cli.consortium.LastMove;
import meridian.cli.consortium.OwnBank;
import meridian.cli.consortium.OwnNodes;
import meridian.cli.restart.RestartFiles.PlanFile;
import meridian.cli.restart.RestartFiles.ReportFile;
import meridian.client.store.EarlyFile;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Restart;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Ballot;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.KnownBanks;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.Reports;
import meridian.replica.restart.Voter;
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
                + " governors that are not suspended.")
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
                    List<Path> gatewayData,
            @Option(
                            names = "--highest-seen",
                            paramLabel = "HEIGHT",
                            description =
                                    "The highest height of any answer or receipt in your bank's own books, or 0. No plan voids it unasked.")
                    @Nullable
                    Long highestSeen)
            throws IOException, InterruptedException {
        Cluster cluster = party.dir.open();
        List<OwnBank> banks = party.banks();
        List<Path> otherGateways = Objects.requireNonNullElse(gatewayData, List.of());
        for (Path data : otherGateways) {
            if (EarlyFile.read(data).isEmpty()) throw new CommandFailure(data + " holds no gateway's certificates");
        }
        if (highestSeen != null && highestSeen < 0) throw new CommandFailure("--highest-seen cannot be negative");
        OptionalLong seen = highestSeen == null ? OptionalLong.empty() : OptionalLong.of(highestSeen);
        new Standstill(cluster).require();
        DurableFiles.createFolder(out);
        Roster known = OwnNodes.bestKnownRoster(cluster);
        for (OwnBank bank : banks) {
            for (Entry node : bank.nodes()) new LastMove(cluster, node).requireHere(known);
        }
        Withdrawal.holdGateways(cluster, party.allBanks());
        for (OwnBank bank : banks) {
            if (abandons) Withdrawal.abandonBranch(bank);
            Report.Signed made = Withdrawal.report(bank, otherGateways, seen);
            Bank listed = known.bankNamed(bank.name());
            boolean hasVote = listed == null ? !bank.nodes().isEmpty() : Doubt.hasVote(listed);
            Report.Signed report = hasVote ? made : Withdrawal.redate(bank);
            var otherKeys = bank.approveWithEveryKey(report.report()).stream()
                    .filter(each -> !each.signature().equals(report.signature()))
                    .toList();
            PublicFiles.publish(
                    out.resolve(bank.name() + ".report.json"),
                    Json.toBytes(party.files().toJson(new ReportFile(report, otherKeys))));
        }
        // Also a governor's, since it may not know that it has lost its vote.
        new HindsightFiles(party).publish(banks, out);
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
            @Option(
                            names = "--ballot",
                            paramLabel = "NUMBER",
                            description =
                                    "A higher one supersedes a lower (default: above all that your bank has signed).")
                    @Nullable
                    Long ballot,
            @Parameters(paramLabel = "REPORT", arity = "1..*") List<Path> reports)
            throws IOException, InterruptedException {
        var promises = party.banks().stream().map(Promises::new).toList();
        Optional<PlanFile> locked = promises.stream()
                .flatMap(own -> own.locked().stream())
                .max(Comparator.comparingLong(file -> file.votes().number()));
        long highest = promises.stream()
                .mapToLong(own -> own.voter().highest())
                .reduce(locked.map(file -> file.votes().number()).orElse(0L), Math::max);
        long number = Votes.requireNumber(Objects.requireNonNullElse(ballot, highest + 1));
        if (number <= highest) throw new CommandFailure("--ballot must be above " + highest);
        PlanFile file;
        if (locked.isPresent()) {
            Votes earlier = locked.get().votes();
            Terminal.note("The plan of ballot " + earlier.number() + " may be chosen, so this one repeats it");
            file = new PlanFile(locked.get().plan(), locked.get().approvals(), earlier.carriedTo(number));
        } else {
            var given = reports.stream().map(party.files()::readReportFile).toList();
            SigningDomain domain = party.founding().domain();
            Roster founders = party.dir.open().genesis().roster();
            boolean noneHasABlock = given.stream()
                    .allMatch(each -> each.under(founders, domain).report().certificate() == null);
            try (var node = party.stopBestNode(noneHasABlock)
                    .orElseThrow(
                            () -> new CommandFailure("no node here holds the ledger, so another bank must plan"))) {
                var rehearsal = node.rehearse(List.of());
                Roster roster = rehearsal.roster();
                Plan plan = rehearsal.plan(
                        given.stream().map(each -> each.under(roster, domain)).toList(),
                        Objects.requireNonNullElse(members, List.of()));
                losses.review(plan, party.keysSince(plan).admitted(), new HindsightFiles(party).beside(reports, plan));
                var countersignatures = given.stream().flatMap(each -> each.countersignatures(roster, domain));
                file = new PlanFile(plan, List.of(), Votes.none(number, countersignatures.toList()));
            }
        }
        Terminal.note(summary(file.plan()));
        PublicFiles.publish(out, Json.toBytes(party.files().toJson(file)));
    }

    @Command(
            description =
                    "Step 3, every governor, in three rounds: replay the plan on your own node, and add your signatures to its file. Your nodes then stay out until a restart is finished.")
    void sign(
            @Mixin Party party,
            @Mixin Losses losses,
            @Option(
                            names = "--members-gone",
                            description =
                                    "Go on although the old committee could certify more if absent members came back. All of that is void.")
                    boolean membersGone,
            @Parameters(
                            paramLabel = "PLAN",
                            arity = "1..*",
                            description = "Copies of the plan, whose signatures are pooled in the first.")
                    List<Path> files)
            throws IOException, InterruptedException {
        var copies = files.stream().map(party.files()::readPlan).toList();
        Reports reports = copies.getFirst().plan().check(party.founding());
        var rounds = new Rounds(
                copies,
                party.founding(),
                new Rounds.Waivers(losses.accepted, membersGone),
                party.keysSince(copies.getFirst().plan()));
        List<OwnBank> banks = party.votersOn(rounds.plan());
        try (var _ = party.lockPromises()) {
            Withdrawal.requireHeld(party.dir.open());
            banks.forEach(rounds::requireOpenTo);
            var newcomers = banks.stream()
                    .filter(bank -> !new Promises(bank).hasVotedFor(rounds.ballot()))
                    .toList();
            if (!newcomers.isEmpty()) {
                new Scrutiny(party, losses, rounds, new HindsightFiles(party).beside(files, rounds.plan()))
                        .checkAndAbstain(newcomers, reports);
            }
            rounds.sign(banks);
        }
        SharedFile.add(files.getFirst(), real -> {
            if (!rounds.pool(party.files().readPlan(real), party.founding()))
                throw new CommandFailure(
                        files.getFirst() + " has just been replaced by another ballot; read it, and sign again");
            return Json.toBytes(party.files().toJson(rounds.file()));
        });
        Terminal.note(summary(rounds.plan()));
        Terminal.out().println(rounds.describe());
    }

    @Command(
            description =
                    "Step 4, every bank that reported: check the signatures, give the restart to your node, and start everything.")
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
        long ceremony = plan.ceremony(party.founding());
        for (OwnBank bank : party.allBanks()) requireNotOutdated(bank, plan, ceremony);
        var offered = new ArrayList<>(approvalsIn(copies, party));
        try (var stopped = new StoppedNodes(cluster)) {
            StoppedNode node = party.stopBestNode(plan.banks().isOfGenesis())
                    .map(stopped::hold)
                    .orElse(null);
            // The last signer may have shown its signature only to nodes.
            if (node != null
                    && node.storedEpochs().endOf(plan.last().epoch()) instanceof Handover.Restarted(var heard, var _)
                    && heard.order().equals(plan.order())) offered.addAll(heard.approvals());
            List<Handover> handovers = handoversOf(plan, offered, underLaterKeys(copies, party), party.founding());
            for (OwnBank bank : party.allBanks()) {
                // Once it has finished, its files may hold acts from after the restart.
                if (new Promises(bank).voter().ceremony() <= ceremony) new LostActs(bank, plan).settle(stopped);
            }
            if (node != null) install(node, plan, reports, handovers);
            Hash ledger = cluster.genesis().hash();
            var contacts = plan.ending() == null
                    ? new RosterFile(
                            ledger,
                            plan.banks().certificate().statement().height(),
                            plan.banks().roster(),
                            handovers)
                    : new RosterFile(ledger, plan.last().height(), plan.ending().roster(), handovers);
            for (Path roster : cluster.besideGenesis(cluster.processes(), RosterFile.NAME))
                DurableFiles.replace(roster, contacts.toJson());
            byte[] restarts = Json.toBytes(
                    EpochsFile.toJson(cluster.genesis(), party.founding().extend(handovers), 1));
            DurableFiles.replace(cluster.dir().resolve(EpochsFile.RESTARTS), restarts);
            for (Path copy : cluster.besideGenesis(cluster.processes(), EpochsFile.RESTARTS))
                DurableFiles.replace(copy, restarts);
        }
        try (var _ = party.lockPromises()) {
            for (OwnBank bank : party.allBanks()) {
                new Promises(bank).finished(plan, ceremony);
                Withdrawal.forgetAbandonedBranches(bank);
            }
            Withdrawal.end(cluster, party.allBanks());
        }
        new Startup(cluster).startListening(cluster.localProcesses());
        Terminal.out().println(summary(plan));
    }

    @Command(
            description =
                    "Give up this plan's ballot and all earlier ones. Enough refusals free the banks that have signed in them.")
    void refuse(
            @Mixin Party party,
            @Option(names = "--out", defaultValue = ".", paramLabel = "DIR", description = "Default: here.") Path out,
            @Parameters(paramLabel = "PLAN") Path file)
            throws IOException, InterruptedException {
        PlanFile refused = party.files().readPlan(file);
        Ballot ballot = refused.plan().ballot(refused.votes().number(), party.founding());
        DurableFiles.createFolder(out);
        try (var _ = party.lockPromises()) {
            for (OwnBank bank : party.votersOn(refused.plan())) {
                boolean isRevoked = new EarlierSignatures(party).isRevoked(bank, refused.plan());
                CallOff callOff = new Promises(bank).refuse(refused.plan(), ballot, isRevoked);
                PublicFiles.publish(
                        out.resolve(bank.name() + ".refusal.json"),
                        Json.toBytes(party.files().toJson(callOff, bank.approveWithEveryKey(callOff))));
            }
        }
    }

    @Command(description = "Call the ceremony off at your bank once the ledger runs without it, and start everything.")
    void cancel(
            @Mixin Party party,
            @Option(
                            names = "--signed",
                            paramLabel = "PLAN",
                            description = "The plan that your bank signed under release 1.0.0 or 2.0.0, if any.")
                    @Nullable
                    Path signed,
            @Parameters(paramLabel = "REFUSAL", description = "If you have signed a plan: the other banks' refusals.")
                    @Nullable
                    List<Path> files)
            throws IOException, InterruptedException {
        Cluster cluster = party.dir.open();
        var refusals = new ArrayList<CallOff.Refusal>();
        for (Path file : Objects.requireNonNullElse(files, List.<Path>of()))
            refusals.addAll(party.files().readRefusal(file));
        try (var _ = party.lockPromises()) {
            boolean hadSigned = false;
            for (OwnBank bank : party.allBanks()) {
                var promises = new Promises(bank);
                hadSigned |= promises.voter().last() != null;
                promises.callOff(refusals, party.latestBanks());
                if (signed != null)
                    hadSigned |= promises.callOffEarlierRelease(
                            party.files().readPlan(signed).plan(), party.founding(), refusals, party.latestBanks());
            }
            for (OwnBank bank : party.allBanks()) new EarlierSignatures(party).requireNoneOpen(bank);
            try (var stopped = new StoppedNodes(cluster)) {
                for (Entry node : cluster.nodes()) new WayBack(cluster, node).undo(stopped);
            }
            try (var nodes = new OwnNodes(cluster)) {
                // With no node it cannot look first, and is then no worse off than a participant that never reported.
                if (!cluster.nodes().isEmpty() && !nodes.awaitProgress()) {
                    throw new CommandFailure((hadSigned ? "the plan is called off, but " : "")
                            + "no node here sees the ledger advance, so the gateways stay stopped: sign another plan,"
                            + " or cancel again once 'meridian status' shows it running");
                }
            }
            Withdrawal.end(cluster, party.allBanks());
        }
        new Startup(cluster).startListening(cluster.localProcesses());
        Terminal.note("The ceremony is called off here");
    }

    /// Without those under a key that was replaced before the restart. A later change of key says nothing of them.
    private static List<Approval> approvalsIn(List<PlanFile> copies, Party party) throws IOException {
        Plan plan = copies.getFirst().plan();
        boolean hasFollowed = party.latestBanks().restarts()
                > KnownBanks.of(plan, party.founding()).restarts();
        LaterKeys later = party.keysSince(plan);
        var countersignatures = countersignaturesIn(copies);
        return copies.stream()
                .flatMap(copy -> copy.approvals().stream())
                .distinct()
                .filter(each -> hasFollowed || later.counts(each, plan.order(), countersignatures))
                .toList();
    }

    private static List<Approval> countersignaturesIn(List<PlanFile> copies) {
        return copies.stream()
                .flatMap(copy -> copy.votes().countersignatures().stream())
                .toList();
    }

    /// None before the switch, since release 4.0.0 refuses a restart that has them.
    private static List<Approval> underLaterKeys(List<PlanFile> copies, Party party) throws IOException {
        Cluster cluster = party.dir.open();
        boolean hasSwitched = FourthRules.holdUnder(cluster.genesis().rulesVersion())
                || cluster.processes().stream()
                        .anyMatch(each -> Files.exists(cluster.dataOf(each).resolve(FourthRules.FOLDER_MARK)));
        Plan plan = copies.getFirst().plan();
        return hasSwitched ? party.keysSince(plan).among(countersignaturesIn(copies), plan.order()) : List.of();
    }

    /// From the genesis to the new committee. Refuses unless the consortium has signed.
    private static List<Handover> handoversOf(
            Plan plan, List<Approval> offered, List<Approval> later, EpochChain founding) {
        var approvals = Approvals.valid(
                offered.stream().distinct().toList(), plan.order(), plan.banks().roster(), founding.domain());
        int needed = Approval.needed(plan.banks().roster());
        if (approvals.size() < needed) {
            throw new CommandFailure("too few approvals: " + approvals.size() + " of the " + needed
                    + " needed. Banks approve in the third round of 'meridian restart sign'");
        }
        var banks = approvals.stream().map(Approval::bank).toList();
        var all = Stream.concat(approvals.stream(), later.stream().filter(each -> banks.contains(each.bank())));
        EpochChain chain = founding.extend(plan.handovers())
                .extend(new Restart(plan.order(), plan.banks(), all.toList()).handovers());
        return chain.handoversTo(chain.epoch());
    }

    /// The file of an earlier ceremony must not end a later one.
    private static void requireNotOutdated(OwnBank bank, Plan plan, long ceremony) {
        Voter voter = new Promises(bank).voter();
        if (voter.ceremony() > plan.last().epoch() + 1)
            throw new CommandFailure("this plan is outdated: " + bank.name() + " knows of a later restart");
        Certificate<Commit> reported = Withdrawal.hasReported(bank)
                ? Withdrawal.reportOf(bank).report().certificate()
                : null;
        if ((voter.ceremony() > ceremony && voter.last() != null)
                || (reported != null
                        && reported.statement().epoch() > plan.last().epoch()))
            throw new CommandFailure("this plan ends an earlier epoch than " + bank.name()
                    + " has since reported on. If that was the old committee's, report with --abandon-branch");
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
                            + " without this restart, so the old committee has gone on, or another restart was finished");
        }
        boolean isBehind = node.isBehind(plan);
        var rehearsal = node.rehearse(plan.handovers());
        try {
            rehearsal.confirm(plan, reports);
        } catch (MalformedException e) {
            if (!isBehind) throw e;
            Terminal.note(
                    node.name() + " is behind the plan, and will fetch the restart from a bank that has finished");
            return;
        }
        rehearsal.install(handovers);
    }

    private static String summary(Plan plan) {
        return "The ledger goes on after height " + plan.last().height() + " with "
                + plan.members().stream().map(Member::name).collect(Collectors.joining(", "));
    }
}
