package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.CERTIFIED_IS_TRUE;
import static meridian.testkit.invariant.Promise.PROGRESS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Signable;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Rehearsal;
import meridian.replica.restart.Report;
import meridian.replica.restart.Salvage;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// The banks' four steps of a restart ceremony, with the production code that the commands call.
public final class Ceremony {
    /// Nodes go on fetching blocks from each other while the files change hands.
    private static final Duration BETWEEN_STEPS = Duration.ofSeconds(3);

    private final Consortium consortium;
    private final Dice dice;
    private final Roster roster;
    private final EpochChain founding;
    private final long nowMillis;
    private final Set<Commit> presented = new HashSet<>();
    private final Set<Integer> volunteers = new HashSet<>();
    private final List<Bank> formerGovernors = new ArrayList<>();
    private UnaryOperator<Report> retold = UnaryOperator.identity();
    private @Nullable Owed owed;
    private @Nullable Plan lastPlan;

    /// Every node of the roster takes part, with whatever its disk holds.
    public Ceremony(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
        this.roster = consortium.roster();
        this.founding = EpochChain.of(consortium.genesis(), consortium.domain().scheme());
        this.nowMillis =
                consortium.chain().commitAt(consortium.chain().height()).timeMillis();
    }

    /// Has each bank change its report before it signs it.
    public Ceremony reporting(UnaryOperator<Report> change) {
        retold = change;
        return this;
    }

    /// Has this participant report too.
    public Ceremony joinedBy(SimBank participant) {
        volunteers.add(participant.index());
        return this;
    }

    /// Holds the plan to these certificates, the early ones included.
    public Ceremony owing(Owed certificates) {
        owed = certificates;
        return this;
    }

    /// Holds the ceremony and starts everything, and says whether the run can go on. It cannot if the plan rightly
    /// drops a block that only a lost member had signed, since the checker cannot take a block back. Nor can it if
    /// old blocks went with the disks, since a gateway may need them to open.
    public boolean hold() {
        stopGateways();
        List<Report.Signed> reports = new ArrayList<>();
        for (Bank bank : roster.banks()) {
            if (!takesPart(bank.index())) continue;
            Report.Signed report = report(bank);
            // A suspended bank has no vote, so a plan must also do without its word.
            if (!bank.suspended()) reports.add(report);
        }
        nodes().forEach(Host::start);
        consortium.runFor(BETWEEN_STEPS);

        SimNode planner = nodes().stream()
                .filter(node -> consortium.checker().trusts(node.name()))
                .max(Comparator.comparingLong(Ceremony::newestBlock))
                .orElseThrow();
        boolean lostHistory = consortium.firstMissingBlock() <= newestBlock(planner);
        List<Block> played = planner.whileStopped(stopped -> plan(new Rehearsal(stopped, nowMillis), reports));
        Plan plan = plan();
        boolean keepsAll = owed == null || owed.judge(plan, played, presented);
        CERTIFIED_IS_TRUE.require(
                plan.last().height() > consortium.height(),
                () -> "the ceremony ends at " + plan.last() + ", though " + consortium.height() + " was certified");
        CERTIFIED_IS_TRUE.require(
                played.stream().noneMatch(block -> block.height() <= consortium.height() && replacesOne(block)),
                () -> "the ceremony replaces a block that was certified");
        requireSilentBanksNamed(reports);
        if (lostHistory || !keepsAll || played.stream().anyMatch(this::replacesOne)) return false;

        abstain(plan);
        consortium.checker().restarted(finish(planner, plan));
        for (SimNode node : dice.some(dice.nextInt(nodes().size()), nodes())) {
            if (!node.equals(planner)
                    && node.height() == plan.banks().certificate().statement().height())
                finishUnlessSetBack(node, plan);
        }
        nodes().forEach(Host::start);
        consortium.banks().forEach(bank -> bank.gateway().start());
        return true;
    }

    /// What the commands would ask the banks to waive, once all that reported have accepted the [#plan].
    public Doubt doubt() {
        List<Report> reports =
                plan().reports().stream().map(Report.Signed::report).toList();
        return Doubt.of(
                plan(),
                reports.stream().map(Report::bank).toList(),
                List.of(),
                reports.stream().map(own -> Hindsight.of(own, reports)).toList());
    }

    private void requireSilentBanksNamed(List<Report.Signed> reports) {
        List<String> unheard = doubt().unheard();
        for (Bank bank : plan().banks().roster().banks()) {
            CERTIFIED_IS_TRUE.require(
                    unheard.contains(bank.name())
                            || reports.stream()
                                    .anyMatch(each -> each.report().bank().equals(bank.name())),
                    () -> "the ceremony goes on unasked, though " + bank.name() + " is silent");
        }
    }

    private boolean takesPart(int bank) {
        return roster.bank(bank).governs() || volunteers.contains(bank);
    }

    /// Some banks may not sign, and their nodes then hear of the restart with no mark.
    private void abstain(Plan plan) {
        var banks =
                roster.governors().stream().filter(bank -> !bank.suspended()).toList();
        var signers = banks.stream()
                .skip(nowMillis % (banks.size() - Approval.needed(roster) + 1))
                .map(Bank::index)
                .toList();
        for (Node node : roster.nodes()) {
            if (signers.contains(node.bank()))
                consortium.node(node.name()).abstain(plan.order().epoch());
        }
    }

    /// The plan that [#hold] drew up.
    public Plan plan() {
        return requireNonNull(lastPlan);
    }

    /// Returns the blocks that the plan adds to this node's chain.
    private List<Block> plan(Rehearsal rehearsal, List<Report.Signed> reports) {
        recallFormerGovernors(rehearsal, reports);
        try {
            lastPlan = rehearsal.plan(reports, List.of());
        } catch (MalformedException refusal) {
            throw PROGRESS.broken("the banks can make no plan: " + refusal.getMessage());
        }
        return rehearsal.played();
    }

    /// A plan needs over two thirds of the governors at the planner's last stored block too. If the reports fall short
    /// of that by the checker's own count, the refusal must name just the missing banks, which then take part.
    private void recallFormerGovernors(Rehearsal rehearsal, List<Report.Signed> reports) {
        List<Bank> governors = consortium.chain().rosterAt(rehearsal.height()).governors().stream()
                .filter(bank -> !bank.suspended())
                .map(bank -> roster.bank(bank.index()))
                .toList();
        List<Bank> missing = governors.stream()
                .filter(bank -> !takesPart(bank.index()) || bank.suspended())
                .toList();
        if (3 * missing.size() < governors.size()) return;
        String names = String.join(", ", missing.stream().map(Bank::name).toList());
        try {
            rehearsal.plan(reports, List.of());
            throw CERTIFIED_IS_TRUE.broken("a plan was made without " + names);
        } catch (MalformedException refusal) {
            String why = String.valueOf(refusal.getMessage());
            PROGRESS.require(why.endsWith("not reported: " + names), () -> names + " must report, but: " + why);
        }
        missing.stream().filter(bank -> !bank.suspended()).forEach(formerGovernors::add);
        formerGovernors.forEach(bank -> volunteers.add(bank.index()));
        stopGateways();
        formerGovernors.forEach(bank -> reports.add(report(bank)));
    }

    /// Other participants stay silent, and their gateways go on running.
    private void stopGateways() {
        consortium.banks().stream()
                .filter(bank -> takesPart(bank.index()))
                .forEach(bank -> bank.gateways().forEach(Host::kill));
    }

    private boolean replacesOne(Block block) {
        return block.height() <= consortium.chain().height()
                && !consortium.chain().blockAt(block.height()).equals(block);
    }

    /// A node that has fetched a state and no block since refuses to plan, and says to name another.
    private static long newestBlock(SimNode node) {
        var newest = node.replica().follower().blocks().holdings().newest();
        return newest == null ? 0 : newest.statement().height();
    }

    private Report.Signed report(Bank bank) {
        var held = new Salvage();
        var offers = new ArrayList<Act.Restart.Seat>();
        for (Node node : roster.nodes()) {
            if (node.bank() != bank.index()) continue;
            SimNode machine = consortium.node(node.name());
            machine.expectFence();
            machine.whileStopped(stopped -> {
                held.add(stopped);
                return !node.isWatcher() && offers.add(new Act.Restart.Seat(node.name(), stopped.replaceVotingKey()));
            });
        }
        for (SimBank own : consortium.banks()) {
            if (own.index() != bank.index()) continue;
            for (SimGateway gateway : own.gateways()) {
                held.present(gateway.storedCertificates());
                if (!bank.suspended()) gateway.storedCertificates().forEach(stored -> presented.add(stored.commit()));
            }
        }
        Report report = retold.apply(held.report(bank.name(), nowMillis, offers));
        return new Report.Signed(report, approval(report, bank).signature());
    }

    /// A node with damaged blocks may come back far behind when it is stopped, and must then say so.
    private void finishUnlessSetBack(SimNode node, Plan plan) {
        boolean isDamaged = node.replica().follower().blocks().holdings().damageCount() > 0;
        try {
            finish(node, plan);
        } catch (MalformedException refusal) {
            if (!isDamaged || !String.valueOf(refusal.getMessage()).contains("catch up")) throw refusal;
        }
    }

    /// Returns the blocks that the restart adds to this node's chain.
    private List<Block> finish(SimNode node, Plan plan) {
        var approvals = Stream.concat(roster.governors().stream(), formerGovernors.stream())
                .filter(bank -> !bank.suspended())
                .map(bank -> approval(plan.order(), bank))
                .toList();
        EpochChain chain = founding.extend(plan.handovers())
                .extend(new Restart(plan.order(), plan.banks(), approvals).handovers());
        return node.whileStopped(stopped -> {
            var rehearsal = new Rehearsal(stopped, nowMillis);
            rehearsal.confirm(plan, plan.check(founding));
            rehearsal.install(chain.handoversTo(chain.epoch()));
            return rehearsal.played();
        });
    }

    private Approval approval(Signable subject, Bank bank) {
        return Approval.of(
                subject, bank.name(), consortium.keyring().signerOf(bank.governanceKey()), consortium.domain());
    }

    private List<SimNode> nodes() {
        return roster.nodes().stream().map(node -> consortium.node(node.name())).toList();
    }
}
