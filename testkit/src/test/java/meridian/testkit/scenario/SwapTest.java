package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.client.Status;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.testkit.adversary.FalseCommitter;
import meridian.testkit.adversary.Slanderer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A member that fails loses its seat to a standby, and a member that does not fail keeps it.
class SwapTest {
    static List<String> acts(Consortium consortium) {
        return consortium.chain().membership().enactments().stream()
                .map(enactment -> enactment.deed().describe())
                .toList();
    }

    @Test
    void fiveMembersInARowAreReplacedWithinTenSecondsAndNoTransferWaitsLong() {
        var consortium = Simulation.withSeed(1).cores(7).standbys(5).sites(4).start();
        var traffic = consortium.startTraffic(20);

        for (int round = 0; round < 5; round++) {
            SimNode victim =
                    round % 2 == 0 ? consortium.leader() : consortium.voters().getFirst();
            victim.kill();
            Committee next = consortium.within(ofSeconds(10)).awaitNextCommittee();
            assertEquals(Committee.NO_SEAT, next.seatOf(victim.name()));
            consortium
                    .within(ofMillis(500))
                    .await("the standby votes", consortium.members().getLast()::isVoting);
        }

        Duration end = consortium.now();
        consortium.runFor(ofSeconds(1));
        Duration longest = traffic.waitAt(1, consortium.bank(0), Duration.ZERO, end);
        assertTrue(longest.compareTo(ofMillis(500)) < 0, longest.toString());
    }

    @Test
    void twoMembersLostAtOnceAreBothReplacedAndReturnAsStandbys() {
        var consortium = Simulation.withSeed(2).cores(7).standbys(2).sites(4).start();
        var lost = List.of(consortium.leader(), consortium.voters().getFirst());
        lost.forEach(SimNode::cutPower);

        consortium
                .within(ofSeconds(10))
                .await("both are replaced", () -> consortium.nodes(Role.STANDBY).containsAll(lost));
        lost.forEach(SimNode::start);
        consortium.leader().kill();
        assertTrue(lost.contains(consortium.node(
                consortium.awaitNextCommittee().members().getLast().name())));
    }

    /// Outages that take a sixth of the time do: see [RepeatedOutagesTest].
    @Test
    void shortPausesRestartsAndOutagesCostNobodyASeat() {
        var consortium = Simulation.withSeed(3).standbys(1).start();
        SimNode member = consortium.voters().getFirst();
        for (int round = 0; round < 4; round++) {
            member.pause();
            consortium.runFor(ofSeconds(5));
            member.resume();
            consortium.runFor(ofSeconds(2));
            member.kill();
            consortium.runFor(ofSeconds(4));
            member.start();
            consortium.runFor(ofSeconds(60));
        }
        var down = List.of(member, consortium.leader());
        down.forEach(SimNode::kill);
        consortium.runFor(ofSeconds(40));
        down.getLast().start();
        consortium.awaitService();
        consortium.runFor(ofSeconds(3));
        member.start();
        consortium.runFor(ofSeconds(10));

        assertEquals(List.of(), acts(consortium));
    }

    @Test
    void withNoReadyStandbyTheSeatStaysAndAnAlarmIsRaised() {
        var consortium = Simulation.withSeed(4).standbys(1).start();
        SimNode standby = consortium.node("standby-1");
        var blinded = consortium
                .network()
                .drop(envelope -> envelope.isTo(standby) && !envelope.carries(MembershipMessage.class));
        SimNode victim = consortium.voters().getFirst();
        victim.kill();
        consortium.runFor(ofSeconds(12));

        assertEquals(List.of(), acts(consortium));
        assertEquals(
                Optional.of("the seat of " + victim + " is not refilled: no standby is ready"),
                consortium.leader().replica().membership().report().alarm());
        blinded.end();
        consortium.within(ofSeconds(5)).awaitNextCommittee();
    }

    /// With one member down, the other two and that standby would be no quorum.
    @Test
    void aStandbyThatReachesTooFewMembersTakesNoSeatThatWorks() {
        var consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .parameter(Parameter.SILENCE_MILLIS, 60_000)
                .start();
        List<SimNode> members = consortium.members();
        List<SimNode> standby = List.of(consortium.node("standby-1"));
        SimNode resting = members.getFirst();
        members.getLast().kill();
        var unheard = consortium.network().cutOneWay(standby, members.subList(2, 3));
        var deaf = consortium.network().cutOneWay(members.subList(2, 3), standby);
        var owner = consortium
                .roster()
                .bank(consortium.roster().requireNode(resting.name()).bank());

        Plots.enact(consortium, resting, new Change.RestNode(resting.name(), true), List.of(owner));
        consortium.runFor(ofSeconds(5));

        assertEquals(members, consortium.members());
        Plots.assertServes(consortium);
        unheard.end();
        deaf.end();
        consortium.within(ofSeconds(5)).awaitNextCommittee();
    }

    @Test
    void aMemberThatStaysSlowIsReplacedAndOneThatWasSlowBrieflyIsNot() {
        var consortium = Simulation.withSeed(5).standbys(1).start();
        consortium.startTraffic(20);
        SimNode slow = consortium.leader();
        var briefly = consortium.network().delay(envelope -> envelope.isFrom(slow), ofMillis(400));
        consortium.runFor(ofSeconds(5));
        briefly.end();
        consortium.runFor(ofSeconds(20));
        assertEquals(List.of(), acts(consortium));

        consortium.network().delay(envelope -> envelope.isFrom(slow), ofMillis(400));
        consortium.within(ofSeconds(15)).awaitNextCommittee();
        assertEquals(List.of("standby-1 takes the seat of " + slow + ", which was slow"), acts(consortium));
    }

    @Test
    void aMemberThatTalksButSignsNoResultsIsReplaced() {
        var consortium = Simulation.withSeed(6).standbys(1).start();
        SimNode idler = consortium.voters().getFirst();
        consortium
                .network()
                .drop(envelope -> envelope.isFrom(idler)
                        && envelope.message().statements().stream()
                                .anyMatch(signed -> signed.statement() instanceof Commit));

        consortium.within(ofSeconds(25)).awaitNextCommittee();
        assertEquals(List.of("standby-1 takes the seat of " + idler + ", which was absent"), acts(consortium));
    }

    @Test
    void aMemberThatSignsAWrongResultIsReplaced() {
        var consortium = Simulation.withSeed(7).standbys(1).start();
        SimNode liar = consortium.voters().getFirst();
        liar.corrupt(new FalseCommitter());

        assertEquals(
                Committee.NO_SEAT,
                consortium.within(ofSeconds(3)).awaitNextCommittee().seatOf(liar.name()));
    }

    /// The liars lead, complain of the victim without pause, and delay their messages to it, or never send them.
    @ParameterizedTest
    @ValueSource(ints = {0, 270})
    void twoLiarsCannotEvictAnHonestMember(int delayMillis) {
        var consortium = Simulation.withSeed(8).cores(7).standbys(2).sites(4).start();
        consortium.startTraffic(10);
        var liars = List.of(consortium.leader(), consortium.voters().getFirst());
        SimNode victim = consortium.voters().getLast();
        liars.forEach(SimNode::distrust);
        if (delayMillis == 0) consortium.network().cutOneWay(liars, List.of(victim));
        else
            consortium
                    .network()
                    .delay(
                            envelope -> envelope.isTo(victim) && liars.stream().anyMatch(envelope::isFrom),
                            ofMillis(delayMillis));

        for (int second = 0; second < 45; second++) {
            slander(consortium, liars, victim);
            consortium.runFor(ofSeconds(1));
        }
        assertTrue(consortium.roster().isSeated(victim.name()), acts(consortium).toString());
    }

    @Test
    void twoSlanderersNeitherEvictNorFenceAMemberThatRestarts() {
        var consortium = Simulation.withSeed(8).cores(7).standbys(2).start();
        consortium.startTraffic(10);
        SimNode victim = consortium.voters().getLast();
        for (SimNode liar : List.of(consortium.leader(), consortium.voters().getFirst())) {
            var slanderer = new Slanderer(victim.name());
            slanderer.steal(liar.identitySigner());
            liar.corrupt(slanderer);
        }

        consortium.runFor(ofSeconds(5));
        victim.restart();
        consortium.runFor(ofSeconds(25));

        assertEquals(1, consortium.committee().epoch(), acts(consortium).toString());
        assertEquals(0, victim.fences());
        assertTrue(victim.isVoting());
    }

    private static void slander(Consortium consortium, List<SimNode> liars, SimNode victim) {
        Commit last = consortium.chain().commitAt(consortium.height());
        var attestations = new ArrayList<Attestation.Signed>();
        for (SimNode node : consortium.nodes()) {
            if (node.equals(victim) || node.name().equals("standby-2")) continue;
            SimNode signer = liars.contains(node) || node.name().equals("standby-1") ? node : liars.getFirst();
            PublicKey key =
                    requireNonNull(consortium.roster().requireNode(node.name()).votingKey());
            var complaint = List.of(new Complaint(victim.name(), Complaint.Reason.SILENT));
            var statement = new Attestation(
                    node.name(), last.epoch(), new Moment(last.height(), last.timeMillis()), key, complaint);
            attestations.add(statement.signedBy(signer.identitySigner(), consortium.domain()));
        }
        var offer = new ConsensusMessage.OfferAct(new Act.Swap(victim.name(), "standby-1", attestations).toBytes());
        for (SimNode member : consortium.members()) {
            for (SimNode liar : liars) {
                member.replica().receive(liar.peer(), offer);
                attestations.forEach(attestation ->
                        member.replica().receive(liar.peer(), new MembershipMessage.Attested(attestation)));
            }
        }
    }

    /// The power fails everywhere at a different step of the swap each time, and only five that sit in both
    /// committees come back.
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 80, 120})
    void fiveMembersOfBothCommitteesResumeAnInterruptedSwap(int millisIntoSwap) {
        var consortium = Simulation.withSeed(100 + millisIntoSwap)
                .cores(7)
                .standbys(1)
                .sites(4)
                .parameter(Parameter.SILENCE_MILLIS, 1000)
                .start();
        var alice = consortium.accountHolding(100);
        var staying = new ArrayList<>(consortium.members());
        staying.removeLast().kill();
        var offered = new ArrayList<Envelope>();
        consortium.network().watch(envelope -> {
            if (envelope.carries(ConsensusMessage.OfferAct.class)) offered.add(envelope);
        });
        consortium.await("a swap is offered", () -> !offered.isEmpty());
        var payment = alice.pay(consortium.bank(0).account(0), 1);
        consortium.runFor(ofMillis(millisIntoSwap));
        consortium.nodes().forEach(SimNode::cutPower);
        consortium.runFor(ofSeconds(20));

        staying.remove(millisIntoSwap / 10 % staying.size());
        staying.reversed().forEach(SimNode::start);
        consortium.within(ofSeconds(10)).awaitService();
        consortium.awaitCertificate(payment);
        assertEquals(99, alice.certifiedBalance());
    }

    @Test
    void thoseWhoSleepThroughManyEpochsFollowThemFromTheGenesis() {
        var consortium = Simulation.withSeed(9)
                .standbys(3)
                .watchers(1)
                .parameter(Parameter.SILENCE_MILLIS, 500)
                .start();
        var alice = consortium.accountHolding(100);
        var sleepers = List.of(
                consortium.node("standby-3"),
                consortium.node("watcher-1"),
                alice.bank().gateway());
        sleepers.forEach(Host::kill);
        var dice = consortium.newDice();
        consortium
                .network()
                .delay(envelope -> !envelope.message().statements().isEmpty() && dice.nextInt(50) == 0, ofSeconds(3));

        while (consortium.committee().epoch() <= 30) {
            SimNode victim = consortium.leader();
            victim.kill();
            consortium.await("its seat is filled", () -> !consortium.roster().isSeated(victim.name()));
            victim.start();
            consortium.awaitCaughtUp(victim);
        }

        alice.bank().gateway().wipe();
        sleepers.forEach(Host::start);
        consortium.awaitCaughtUp(consortium.node("standby-3"));
        consortium.awaitCaughtUp(consortium.node("watcher-1"));
        assertEquals(
                Status.APPLIED,
                consortium
                        .awaitCertificate(alice.pay(consortium.bank(0).account(0), 1))
                        .status());
    }
}
