package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signer;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Rehearsal;
import meridian.replica.restart.Report;
import meridian.replica.restart.Salvage;
import meridian.replica.restart.StoppedReplica;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;

/// The known issues of signatures on a restart that should no longer count. Seven banks have a node each, and four of
/// those have seats. Five banks must sign.
class KnownRestartSignaturesTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(3).banks(7).start();
    private final Dice dice = consortium.newDice();
    private final EpochChain founding =
            EpochChain.of(consortium.genesis(), consortium.domain().scheme());
    private final SimNode honest = consortium.members().get(0);
    private final SimNode liar = consortium.members().get(1);
    private final List<SimNode> absent = consortium.members().subList(2, 4);
    private final List<SimNode> present =
            consortium.nodes().stream().filter(node -> !absent.contains(node)).toList();
    private final List<SimNode> standbys = present.stream()
            .filter(node -> !consortium.members().contains(node))
            .toList();

    @Test
    @KnownBug("a late signature forks the ledger")
    void aRestartCannotBeFinishedOnceItsSignersHaveGoneOnWithoutIt() {
        SimAccount alice = consortium.accountHolding(100);
        SimAccount bob = consortium.accountHolding(0);
        consortium.runFor(ofSeconds(1));
        absent.forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);

        // The liar reports from a copy of its folder, and so keeps its voting key.
        var reports = new ArrayList<Report.Signed>();
        for (SimNode node : present) {
            if (!node.equals(liar)) node.expectFence();
            reports.add(signed(report(node, node.equals(liar) ? _ -> newKey() : StoppedReplica::replaceVotingKey)));
        }
        Plan plan = plan(honest, reports);
        var approvals = new ArrayList<Approval>();
        for (SimNode node : present) {
            if (!node.equals(liar)) approvals.add(approval(plan.order(), bankOf(node)));
        }
        assertThrows(MalformedException.class, () -> finish(honest, plan, approvals));

        // Two signers stay down. The other two call the ceremony off, which they may once the epoch has ended.
        List<SimNode> down = standbys.subList(0, 2);
        consortium.hosts().stream().filter(host -> !down.contains(host)).forEach(Host::start);
        consortium.awaitNextCommittee();
        consortium.awaitService();
        long paidAt = consortium.awaitCertificate(alice.pay(bob, 60)).answer().height();
        assertTrue(paidAt > plan.last().height());
        assertNotEquals(plan.last(), consortium.chain().commitAt(plan.last().height()));

        approvals.add(approval(plan.order(), bankOf(liar)));
        assertThrows(
                MalformedException.class,
                () -> finish(down.getFirst(), plan, approvals),
                "a late signature forks the ledger");
    }

    @Test
    @KnownBug("a replaced key counts")
    void aNodeThatHasExecutedAChangeOfGovernanceKeyRefusesARestartThatNeedsTheOldKey() {
        consortium.runFor(ofSeconds(1));
        ProvenRoster earlier = plan(
                        liar, reportsOfCopies().stream().map(this::signed).toList())
                .banks();
        present.forEach(Host::start);
        consortium.runFor(ofSeconds(3));
        consortium.awaitService();
        Bank robbed = bankOf(standbys.getFirst());
        Signer next = consortium.keyring().newKey(dice);
        var change = new Change.AddKey(
                robbed.name(), Change.KeyKind.GOVERNANCE, ProvenKey.of(next, robbed.name(), consortium.domain()));
        Plots.enact(consortium, consortium.leader(), change, List.of(robbed));
        consortium.runFor(ofSeconds(1));
        assertEquals(next.key(), bankOf(standbys.getFirst()).governanceKey());
        absent.forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);

        // The order does not depend on who signed the reports, so the liar can work it out too.
        List<Report> reports = reportsOfCopies();
        Plan sound = plan(liar, reports.stream().map(this::signed).toList());
        List<Bank> signers = present.stream()
                .map(node -> node.equals(standbys.getFirst()) ? robbed : bankOf(node))
                .toList();
        var forged = new ArrayList<Report.Signed>();
        for (int i = 0; i < reports.size(); i++) forged.add(signed(reports.get(i), signers.get(i)));
        var approvals =
                signers.stream().map(bank -> approval(sound.order(), bank)).toList();
        Function<ProvenRoster, Plan> under =
                banks -> new Plan(sound.handovers(), banks, forged, sound.order(), sound.dropped());
        assertThrows(MalformedException.class, () -> finish(honest, under.apply(sound.banks()), approvals));

        assertThrows(
                MalformedException.class,
                () -> finish(honest, under.apply(earlier), approvals),
                "a replaced key counts");
    }

    /// These leave the nodes' voting keys as they are.
    private List<Report> reportsOfCopies() {
        present.forEach(Host::kill);
        return present.stream().map(node -> report(node, _ -> newKey())).toList();
    }

    private Report report(SimNode node, Function<StoppedReplica, PublicKey> offer) {
        return node.whileStopped(stopped -> {
            var held = new Salvage();
            held.add(stopped);
            var seat = new Act.Restart.Seat(node.name(), offer.apply(stopped));
            return held.report(bankOf(node).name(), nowMillis(), List.of(seat));
        });
    }

    private Plan plan(SimNode node, List<Report.Signed> reports) {
        return node.whileStopped(stopped -> new Rehearsal(stopped, nowMillis()).plan(reports, List.of()));
    }

    /// What `restart finish` does on a node that is still in the plan's epoch.
    private void finish(SimNode node, Plan plan, List<Approval> approvals) {
        var reports = plan.check(founding);
        EpochChain chain = founding.extend(plan.handovers())
                .extend(new Restart(plan.order(), plan.banks(), approvals).handovers());
        node.whileStopped(stopped -> {
            var rehearsal = new Rehearsal(stopped, nowMillis());
            rehearsal.confirm(plan, reports);
            rehearsal.install(chain.handoversTo(chain.epoch()));
            return rehearsal.played();
        });
    }

    private Report.Signed signed(Report report) {
        return signed(report, consortium.roster().requireBank(report.bank()));
    }

    private Report.Signed signed(Report report, Bank bank) {
        return new Report.Signed(report, approval(report, bank).signature());
    }

    private Approval approval(Signable subject, Bank bank) {
        return Approval.of(
                subject, bank.name(), consortium.keyring().signerOf(bank.governanceKey()), consortium.domain());
    }

    private Bank bankOf(SimNode node) {
        return consortium
                .roster()
                .bank(consortium.roster().requireNode(node.name()).bank());
    }

    private PublicKey newKey() {
        return consortium.keyring().newKey(dice).key();
    }

    private long nowMillis() {
        return consortium.chain().commitAt(consortium.chain().height()).timeMillis();
    }
}
