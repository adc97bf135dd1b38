package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signer;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Rehearsal;
import meridian.replica.restart.Report;
import meridian.replica.restart.Salvage;
import meridian.replica.restart.StoppedReplica;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;

/// The steps of a restart ceremony among seven banks with a node each. Four have seats, and five must sign.
abstract class SevenBanks {
    final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(3).banks(7).start();
    final Dice dice = consortium.newDice();
    final EpochChain founding =
            EpochChain.of(consortium.genesis(), consortium.domain().scheme());
    final SimNode honest = consortium.members().get(0);
    final SimNode liar = consortium.members().get(1);
    final List<SimNode> absent = consortium.members().subList(2, 4);
    final List<SimNode> present =
            consortium.nodes().stream().filter(node -> !absent.contains(node)).toList();
    final List<SimNode> standbys = present.stream()
            .filter(node -> !consortium.members().contains(node))
            .toList();

    void replaceGovernanceKey(Bank bank) {
        Signer next = consortium.keyring().newKey(dice);
        var change = new Change.AddKey(
                bank.name(), Change.KeyKind.GOVERNANCE, ProvenKey.of(next, bank.name(), consortium.domain()));
        Plots.enact(consortium, consortium.leader(), change, List.of(bank));
        consortium.runFor(ofSeconds(1));
        assertEquals(next.key(), consortium.roster().requireBank(bank.name()).governanceKey());
    }

    /// @param keepsKey whether the liar reports from a copy of its folder, and so keeps its voting key
    Plan planWhileTwoMembersAreAway(boolean keepsKey) {
        consortium.runFor(ofSeconds(1));
        absent.forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);
        var reports = new ArrayList<Report.Signed>();
        for (SimNode node : present) {
            node.expectFence();
            reports.add(signed(
                    report(node, node.equals(liar) && keepsKey ? _ -> newKey() : StoppedReplica::replaceVotingKey)));
        }
        return plan(honest, reports);
    }

    /// All report, and all but the liar sign. Then the two volumes are back, and the liar has its key again.
    Plan planWhileTwoVolumesAreMissing() {
        consortium.runFor(ofSeconds(3));
        consortium.hosts().forEach(Host::kill);
        List<SimNode> returning = List.of(liar, absent.get(0), absent.get(1));
        var volumes = returning.stream().map(node -> node.disk().copy()).toList();
        absent.forEach(SimNode::wipe);
        consortium.nodes().forEach(SimNode::expectFence);
        Plan plan = plan(
                honest,
                consortium.nodes().stream()
                        .map(node -> signed(report(node, StoppedReplica::replaceVotingKey)))
                        .toList());
        consortium.nodes().stream().filter(node -> !node.equals(liar)).forEach(node -> abstain(node, plan));
        for (int i = 0; i < returning.size(); i++) returning.get(i).restore(volumes.get(i));
        return plan;
    }

    List<SimNode> signers() {
        return present.stream().filter(node -> !node.equals(liar)).toList();
    }

    static void abstain(SimNode node, Plan plan) {
        node.abstain(plan.order().epoch());
    }

    static long newestHeight(StoppedReplica node) {
        return requireNonNull(node.newestCertificate()).statement().height();
    }

    List<Approval> approvalsOf(Plan plan, List<SimNode> nodes) {
        return nodes.stream().map(node -> approval(plan.order(), bankOf(node))).toList();
    }

    /// These leave the nodes' voting keys as they are.
    List<Report> reportsOfCopies() {
        present.forEach(Host::kill);
        return present.stream().map(node -> report(node, _ -> newKey())).toList();
    }

    Report report(SimNode node, Function<StoppedReplica, PublicKey> offer) {
        return node.whileStopped(stopped -> {
            var held = new Salvage();
            held.add(stopped);
            var seat = new Act.Restart.Seat(node.name(), offer.apply(stopped));
            return held.report(bankOf(node).name(), nowMillis(), List.of(seat));
        });
    }

    Plan plan(SimNode node, List<Report.Signed> reports) {
        return node.whileStopped(stopped -> new Rehearsal(stopped, nowMillis()).plan(reports, List.of()));
    }

    /// What `restart finish` does on a node that is still in the plan's epoch.
    List<Block> finish(SimNode node, Plan plan, List<Approval> approvals) {
        EpochChain chain = founding.extend(plan.handovers())
                .extend(new Restart(plan.order(), plan.banks(), approvals).handovers());
        return node.whileStopped(stopped -> {
            Rehearsal rehearsal = confirmed(stopped, plan);
            rehearsal.install(chain.handoversTo(chain.epoch()));
            return rehearsal.played();
        });
    }

    Rehearsal rehearsal(StoppedReplica node, Plan plan) {
        return new Rehearsal(node, nowMillis(), plan.handovers());
    }

    Rehearsal confirmed(StoppedReplica node, Plan plan) {
        Rehearsal rehearsal = rehearsal(node, plan);
        rehearsal.confirm(plan, plan.check(founding));
        return rehearsal;
    }

    Report.Signed signed(Report report) {
        return signed(report, consortium.roster().requireBank(report.bank()));
    }

    Report.Signed signed(Report report, Bank bank) {
        return new Report.Signed(report, approval(report, bank).signature());
    }

    Approval approval(Signable subject, Bank bank) {
        return Approval.of(
                subject, bank.name(), consortium.keyring().signerOf(bank.governanceKey()), consortium.domain());
    }

    Bank bankOf(SimNode node) {
        return consortium
                .roster()
                .bank(consortium.roster().requireNode(node.name()).bank());
    }

    PublicKey newKey() {
        return consortium.keyring().newKey(dice).key();
    }

    long nowMillis() {
        return consortium.chain().commitAt(consortium.chain().height()).timeMillis();
    }
}
