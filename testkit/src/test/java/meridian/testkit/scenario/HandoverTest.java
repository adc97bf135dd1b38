package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import meridian.client.Await;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.network.Weather;
import org.junit.jupiter.api.Test;

/// The change of epoch in a swap costs three trips, and survives an outage at any step.
class HandoverTest {
    private static final Duration TRIP = Weather.CALM.betweenSites();

    private record Sent(Duration at, String machine, Message message) {}

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .standbys(1)
            .banks(4)
            .sites(4)
            .parameter(Parameter.SILENCE_MILLIS, 1000)
            .start();
    private final SimNode newcomer = consortium.node("standby-1");
    private final List<SimNode> staying = new ArrayList<>(consortium.members());
    private final SimNode leaver = staying.removeFirst();
    private final Traffic traffic = consortium.startTraffic(250);
    private final List<Sent> sent = new ArrayList<>();

    HandoverTest() {
        consortium.network().tap((machine, message) -> sent.add(new Sent(consortium.now(), machine, message)));
        leaver.kill();
    }

    @Test
    void aSwapAddsThreeTripsToTheLongestWait() {
        // An epoch's last block gets no early certificate, so the calm wait to compare with is for COMMITs.
        consortium.banks().forEach(bank -> bank.waitFor(Await.COMMIT));
        Duration ended = await(HandoverTest::proposesAnAct).at();
        Sent proposed = await(HandoverTest::proposesInEpoch2);
        consortium.runFor(ofMillis(600));

        // One member's syncs can add up to a trip, so the trips are told apart by the COMMITs that end the third.
        List<Sent> endings = sent.stream()
                .filter(each -> each.message() instanceof Committed(var commit)
                        && commit.statement().endsEpoch())
                .toList();
        Sent own = endings.stream()
                .filter(each -> each.machine().equals(proposed.machine()))
                .findFirst()
                .orElseThrow();
        assertEquals(3, endings.getFirst().at().minus(ended).dividedBy(TRIP));
        assertEquals(0, proposed.at().minus(endings.getFirst().at()).dividedBy(TRIP));
        assertTrue(proposed.at().minus(own.at()).compareTo(TRIP.dividedBy(100)) < 0, "not with its own COMMIT");
        Duration calm = longestWait(ended.minusMillis(500), ended.minusMillis(100));
        Duration added =
                longestWait(ended.minusMillis(100), ended.plusMillis(300)).minus(calm);
        assertTrue(added.dividedBy(TRIP) <= 3, added.toString());
        assertEquals(1, consortium.view());
    }

    @Test
    void whereSyncsTakeNoTimeTheNextEpochsFirstBlockFollowsAfterThreeTrips() {
        consortium.nodes().forEach(node -> node.disk().slowSyncs(Duration.ofNanos(8)));

        Duration ended = await(HandoverTest::proposesAnAct).at();
        Duration proposed = await(HandoverTest::proposesInEpoch2).at();

        assertEquals(3, proposed.minus(ended).dividedBy(TRIP));
    }

    @Test
    void theNextEpochsFirstBlockGetsAnEarlyCertificateThoughVoidBlocksWereFinalizedAtItsHeight() {
        Duration ended = await(HandoverTest::proposesAnAct).at();
        consortium.runFor(ofMillis(400));

        long firstHeight = consortium.committee().firstHeight();
        long signers = sent.stream()
                .filter(each -> each.message() instanceof Executed(var pushes)
                        && pushes.stream()
                                .anyMatch(push -> push.signed().statement() instanceof Outcome outcome
                                        && outcome.height() == firstHeight))
                .map(Sent::machine)
                .distinct()
                .count();
        assertTrue(signers >= consortium.committee().quorum(), signers + " signed an OUTCOME");
        Duration calm = longestWait(ended.minusMillis(500), ended.minusMillis(100));
        Duration added =
                longestWait(ended.minusMillis(100), ended.plusMillis(200)).minus(calm);
        assertTrue(added.dividedBy(TRIP) <= 4, "three trips, and one for the lock: " + added);
    }

    @Test
    void membersVoteInTheNewEpochWithoutWaitingForTheirBlockLogsButCertifyNothing() {
        Duration ended = await(HandoverTest::proposesAnAct).at();
        staying.forEach(member -> member.holdUp("storage", ofMillis(200)));

        Duration locked = await(HandoverTest::finalizesInEpoch2).at();
        Duration committed = await(HandoverTest::commitsInEpoch2).at();

        assertTrue(locked.minus(ended).dividedBy(TRIP) <= 6, "five trips, and as many syncs");
        assertTrue(committed.minus(ended).compareTo(ofMillis(200)) >= 0);
    }

    @Test
    void fiveOfTheNewCommitteeResumeThoughNoBlockLogHasTheHandover() {
        await(HandoverTest::proposesAnAct);
        consortium.nodes().forEach(node -> node.holdUp("storage", ofSeconds(1)));
        await(HandoverTest::finalizesInEpoch2);
        cutAllPower();

        staying.subList(2, 6).forEach(Host::start);
        newcomer.start();

        Plots.assertServes(consortium);
    }

    @Test
    void aLeaderThatRestartsAfterProposingAheadIsNeitherFencedNorProposesARival() {
        Sent ahead = await(HandoverTest::proposesInEpoch2);
        SimNode leader = consortium.node(ahead.machine());
        leader.cutPower();
        sent.clear();
        // The others keep following it for a while, and show it its PROPOSE.
        leader.start();
        consortium.await("it votes again", leader::isVoting);
        Plots.assertServes(consortium);

        assertEquals(0, leader.fences());
        assertFalse(sent.stream()
                .anyMatch(each -> each.machine().equals(leader.name())
                        && each.message() instanceof Proposal proposal
                        && proposal.header().epoch() == 2
                        && proposal.header().view() == 1));
    }

    /// No design can do without this window: see `docs/membership.md`.
    @Test
    void untilTheHandoverIsCertifiedItTakesAQuorumOfEachCommittee() {
        await(message ->
                message instanceof Committed(var commit) && commit.statement().endsEpoch());
        cutAllPower();

        staying.subList(2, 6).forEach(Host::start);
        newcomer.start();
        consortium.runFor(ofSeconds(3));
        assertFalse(consortium.bank(0).gateway().isServing());

        leaver.start();
        Plots.assertServes(consortium);
    }

    private void cutAllPower() {
        traffic.stop();
        consortium.nodes().forEach(Host::cutPower);
        consortium.runFor(ofSeconds(3));
    }

    private Sent await(Predicate<Message> wanted) {
        var found = new ArrayList<Sent>();
        consortium.network().tap((machine, message) -> {
            if (wanted.test(message)) found.add(new Sent(consortium.now(), machine, message));
        });
        consortium.await("the next step of the handover", () -> !found.isEmpty());
        return found.getFirst();
    }

    private Duration longestWait(Duration from, Duration to) {
        return Collections.max(consortium.banks().stream()
                .map(bank -> traffic.waitAt(1, bank, from, to))
                .toList());
    }

    private static boolean proposesAnAct(Message message) {
        return message instanceof Proposal proposal && !proposal.header().acts().isEmpty();
    }

    private static boolean proposesInEpoch2(Message message) {
        return message instanceof Proposal proposal && proposal.header().epoch() == 2;
    }

    private static boolean finalizesInEpoch2(Message message) {
        return message instanceof Voted(var vote)
                && vote.statement().kind() == Vote.Kind.FINALIZE
                && vote.statement().epoch() == 2;
    }

    private static boolean commitsInEpoch2(Message message) {
        return message instanceof Committed(var commit) && commit.statement().epoch() == 2;
    }
}
