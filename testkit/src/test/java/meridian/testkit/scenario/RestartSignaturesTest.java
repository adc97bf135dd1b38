package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// A signature on a restart binds its bank, and counts only under a key in force.
class RestartSignaturesTest extends SevenBanks {
    @Test
    void signersStayOutOfTheOldCommitteesLedgerAndCanStillFinish() {
        Plan plan = planWhileTwoMembersAreAway(true);
        signers().forEach(node -> abstain(node, plan));
        long signedAt = standbys.getFirst().whileStopped(RestartSignaturesTest::newestHeight);

        consortium.hosts().forEach(Host::start);
        var spoken = new ArrayList<Message>();
        consortium.network().watch(sent -> {
            if (signers().stream().anyMatch(sent::isFrom) && !(sent.message() instanceof FollowMessage))
                spoken.add(sent.message());
        });
        consortium.runFor(ofSeconds(40));

        assertTrue(consortium.height() > plan.last().height(), "the liar and the two go on");
        assertEquals(plan.order().epoch(), consortium.committee().epoch());
        assertEquals(List.of(), spoken);
        assertEquals(signedAt, standbys.getFirst().whileStopped(RestartSignaturesTest::newestHeight));
        finish(standbys.getFirst(), plan, approvalsOf(plan, present));
    }

    @Test
    void aSignersNodeServesItsBlocksAndComesInOnceItHearsOfTheRestart() {
        Plan plan = planWhileTwoMembersAreAway(false);
        present.forEach(node -> abstain(node, plan));
        SimNode wiped = absent.getFirst();
        wiped.wipe();
        wiped.start();
        present.forEach(Host::start);
        long stalled = plan.banks().certificate().statement().height();
        consortium.await("the blocks of the signers", () -> wiped.height() == stalled);

        consortium.checker().restarted(finish(honest, plan, approvalsOf(plan, present)));
        honest.start();
        consortium.await(
                "the new committee's blocks",
                () -> present.stream()
                        .allMatch(node -> node.height() > plan.last().height()));
    }

    @Test
    void signersStayOutWhenTheirVolumesComeBack() {
        Plan plan = planWhileTwoVolumesAreMissing();
        consortium.nodes().forEach(Host::start);

        assertFalse(
                consortium.runUntil(
                        ofSeconds(20), () -> consortium.height() > plan.last().height()),
                "signers certify with the old committee");
    }

    @Test
    void theyStayOutWhileTheyKnowOfTheRestartAndLackItsBlock() {
        Plan plan = planWhileTwoVolumesAreMissing();
        var restart = new Restart(plan.order(), plan.banks(), approvalsOf(plan, present));
        liar.start();
        absent.forEach(Host::start);
        consortium.runFor(ofSeconds(1));
        var spoken = new ArrayList<Message>();
        consortium.network().drop(sent -> {
            if (absent.stream().anyMatch(sent::isFrom) && !(sent.message() instanceof FollowMessage))
                spoken.add(sent.message());
            return sent.message() instanceof FollowMessage;
        });
        absent.forEach(node -> node.replica().follower().adopt(restart.handovers()));
        consortium.runFor(ofSeconds(10));

        assertTrue(absent.stream().noneMatch(node -> node.replica().abstains()));
        assertEquals(0, spoken.size());
    }

    @Test
    void aSignerStaysOutWhenItLosesItsDisk() {
        Plan plan = planWhileTwoMembersAreAway(true);
        signers().forEach(node -> abstain(node, plan));
        SimNode standby = standbys.getFirst();
        standby.wipe();
        consortium.nodes().forEach(Host::start);
        consortium.await(
                "the liar and the two to go on",
                () -> consortium.height() > plan.last().height());

        assertFalse(
                consortium.runUntil(
                        ofSeconds(20), () -> standby.height() > plan.last().height()),
                "a signer follows the old committee");
    }

    /// Two members and a liar are a quorum. Only a signature takes a member out, since a volume may come back.
    @Test
    void aPlanSaysThatTheOldCommitteeMayGoOn() {
        Plan plan = planWhileTwoVolumesAreMissing();
        List<String> away = absent.stream().map(SimNode::name).toList();
        var signers = new ArrayList<>(
                present.stream().map(node -> bankOf(node).name()).toList());
        assertEquals(away, Doubt.of(plan, signers, List.of(), List.of()).atLarge());
        signers.add(bankOf(absent.getFirst()).name());
        assertEquals(List.of(), Doubt.of(plan, signers, List.of(), List.of()).atLarge());
        assertEquals(
                List.of(away.getLast(), "Oak"),
                Doubt.of(plan, signers, List.of("Oak"), List.of()).atLarge());
    }

    @Test
    void anEarlierReportDoesNotVouchForABankWithNoVoteWhoseClockIsAhead() {
        var reports = new ArrayList<>(reportsOnceTheLastBankIsSuspended());
        List<Report> earlier = reports.stream().map(Report.Signed::report).toList();
        Report own = reports.removeLast().report();
        reports.replaceAll(each ->
                signed(each.report().offering(each.report().offers(), own.highestSeen(), own.timeMillis() + 1000)));
        reports.add(signed(own.offering(own.offers(), own.highestSeen(), own.timeMillis() + 2000)));

        var hindsight = List.of(Hindsight.of(reports.getLast().report(), earlier));
        assertEquals(
                List.of(own.bank()),
                Doubt.of(plan(honest, reports), List.of(), List.of(), hindsight).unheard(),
                "its earlier report vouches");
    }

    private List<Report.Signed> reportsOnceTheLastBankIsSuspended() {
        consortium.runFor(ofSeconds(1));
        Plots.enact(
                consortium,
                consortium.leader(),
                new Change.SuspendBank(bankOf(standbys.getLast()).name(), true),
                consortium.roster().banks());
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);
        return consortium.nodes().stream()
                .map(node -> report(node, _ -> newKey()))
                .map(report -> signed(report.offering(report.offers(), OptionalLong.of(0), report.timeMillis())))
                .toList();
    }

    @Test
    void aSuspendedGovernorVouchesForItsBooksAndHasNoVote() {
        List<Report.Signed> reports = reportsOnceTheLastBankIsSuspended();
        List<String> voters = consortium.roster().banks().stream()
                .filter(bank -> !bank.suspended())
                .map(Bank::name)
                .toList();

        Report own = reports.getLast().report();
        List<Report> all = reports.stream().map(Report.Signed::report).toList();
        var hindsight = List.of(Hindsight.of(own, all));
        assertEquals(
                new Doubt(List.of(), List.of(), List.of()),
                Doubt.of(plan(honest, reports), voters, List.of(), hindsight));
        assertEquals(
                List.of(own.bank()),
                Doubt.of(plan(honest, reports), voters, List.of(), List.of(Hindsight.of(own, all.subList(1, 7))))
                        .unheard(),
                "one voter may have reported later");
        var withEarlier = new ArrayList<>(reports.subList(0, 6));
        withEarlier.add(signed(own.offering(own.offers(), own.highestSeen(), own.timeMillis() - 1000)));
        assertEquals(
                List.of(own.bank()),
                Doubt.of(plan(honest, withEarlier), voters, List.of(), hindsight)
                        .unheard(),
                "it may have cancelled that report, and paid");
        var refusal = assertThrows(MalformedException.class, () -> plan(honest, reports.subList(2, 7)));
        assertTrue(String.valueOf(refusal.getMessage()).contains("4 of the 5 needed"), refusal::toString);
    }

    @Test
    void aRestartIsCalledOffOnlyOnceNoLiarCanFinishIt() {
        Plan plan = planWhileTwoMembersAreAway(true);
        Roster roster = plan.banks().roster();
        Function<CallOff, List<CallOff.Refusal>> byAll = callOff -> roster.banks().stream()
                .map(bank -> new CallOff.Refusal(callOff, approval(callOff, bank)))
                .toList();
        var callOff = new CallOff(1, 2);
        List<CallOff.Refusal> refusals = byAll.apply(callOff);
        Consumer<List<CallOff.Refusal>> check =
                some -> CallOff.requireFinal(plan.ballot(2, founding), some, roster, consortium.domain());

        // The four others and a liar among these three would be five.
        for (List<CallOff.Refusal> tooFew : List.of(
                refusals.subList(0, 3),
                Collections.nCopies(4, refusals.getFirst()),
                byAll.apply(new CallOff(1, 1)),
                byAll.apply(new CallOff(2, 2)),
                approvalsOf(plan, present).stream()
                        .map(approval -> new CallOff.Refusal(callOff, approval))
                        .toList())) assertThrows(MalformedException.class, () -> check.accept(tooFew));
        check.accept(refusals.subList(0, 4));
    }

    @Test
    void aNodeThatHasExecutedAChangeOfGovernanceKeyRefusesARestartThatNeedsTheOldKey() {
        consortium.runFor(ofSeconds(1));
        ProvenRoster earlier = plan(
                        liar, reportsOfCopies().stream().map(this::signed).toList())
                .banks();
        present.forEach(Host::start);
        consortium.runFor(ofSeconds(3));
        consortium.awaitService();
        Bank robbed = bankOf(standbys.getFirst());
        replaceGovernanceKey(robbed);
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
                banks -> new Plan(sound.handovers(), banks, forged, sound.order(), sound.dropped(), sound.ending());
        assertThrows(MalformedException.class, () -> finish(honest, under.apply(sound.banks()), approvals));

        Plan stale = under.apply(earlier);
        assertThrows(
                MalformedException.class,
                () -> honest.whileStopped(stopped -> confirmed(stopped, stale)),
                "a replaced key reports");
        List<Handover> restart = new Restart(sound.order(), earlier, approvals).handovers();
        assertTrue(founding.extend(sound.handovers()).extend(restart).wasRestartedSince(1));

        // Nor does it follow that restart on a peer's word, while it loads its state or afterwards.
        honest.start();
        var follower = honest.replica().follower();
        follower.adopt(restart);
        consortium.await("its state", () -> {
            if (!follower.status().isFollowing()) follower.adopt(restart);
            return follower.status().isFollowing();
        });
        assertThrows(MalformedException.class, () -> follower.adopt(restart));
        assertFalse(follower.epochs().wasRestartedSince(1));

        consortium.hosts().stream().filter(host -> !host.isUp()).forEach(Host::start);
        consortium.awaitService();
        consortium.runFor(ofSeconds(1));
        var gateway = consortium.bank(0).gateway().core();
        gateway.receive(liar.peer(), new ClientMessage.Epochs(restart));
        consortium.runFor(ofSeconds(1));
        var known = consortium.bank(0).awaitRead(each -> each.core().epochs(ofSeconds(1)));
        assertFalse(known.wasRestartedSince(1), "a gateway follows it");
    }
}
