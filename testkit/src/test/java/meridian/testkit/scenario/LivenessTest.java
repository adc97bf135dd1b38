package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static meridian.testkit.scenario.Plots.fromAnyOf;
import static meridian.testkit.scenario.Plots.isVote;
import static meridian.testkit.scenario.Plots.statementsOf;
import static meridian.testkit.scenario.Plots.toAnyOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Weather;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Faults of liveness that other ledgers have shipped. Every time here is simulated, so none depends on the machine.
class LivenessTest {
    @Test
    void groupsThatSawOnlyANotarizationOrOnlyANullificationOfOneViewComeTogether() {
        var consortium = Simulation.withSeed(1).cores(7).start();
        List<SimNode> members = consortium.members();
        List<SimNode> locked = members.subList(1, 3);
        List<SimNode> skipping = members.subList(3, 6);
        List<SimNode> liars = List.of(members.get(0), members.get(6));
        var lockedSaid = statementsOf(consortium, locked.getFirst());
        var skippingSaid = statementsOf(consortium, skipping.getFirst());
        consortium.network().drop(toAnyOf(locked).negate().and(sent -> isVote(sent, Vote.Kind.NOTARIZE)));
        consortium
                .network()
                .drop(toAnyOf(locked)
                        .and(sent -> sent.carries(Nullified.class)
                                || sent.carries(ViewEnded.class)
                                || Plots.isHeartbeat(sent)));
        // They tell of a nullification only if they have put one together.
        consortium
                .network()
                .drop(fromAnyOf(locked).and(sent -> sent.carries(Nullified.class)))
                .mayMiss();
        consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);
        consortium.await(
                "the second view",
                () -> skippingSaid.stream().anyMatch(said -> said instanceof Nullify left && left.view() == 2));
        assertTrue(lockedSaid.stream()
                .anyMatch(said -> said instanceof Vote vote
                        && vote.kind() == Vote.Kind.FINALIZE
                        && vote.height() > consortium.height()));

        liars.forEach(Host::kill);
        consortium.network().heal();

        assertServes(consortium);
    }

    /// To keep the test short, the survivors are frozen for all but two minutes of the day.
    @ParameterizedTest
    @ValueSource(strings = {"PT1S", "PT1M", "P1D"})
    void serviceResumesWithinTenSecondsHoweverLongTheQuorumWasGone(Duration outage) {
        var consortium = Simulation.withSeed(2).start();
        List<SimNode> gone = consortium.members().subList(0, 2);
        gone.forEach(Host::cutPower);
        var signed = consortium.bank(0).account(0).pay(consortium.bank(0).account(7), 5);
        if (outage.equals(ofDays(1))) {
            consortium.runFor(ofMinutes(1));
            consortium.hosts().forEach(Host::pause);
            consortium.runFor(outage.minusMinutes(2));
            consortium.hosts().forEach(Host::resume);
            consortium.runFor(ofMinutes(1));
        } else {
            consortium.runFor(outage);
        }
        assertEquals(Status.PENDING, signed.status());

        gone.getLast().start();

        assertServes(consortium);
        assertEquals(5, consortium.bank(0).account(7).certifiedBalance());
    }

    @Test
    void aMemberThatLastAskedForABlockOverASlowNetworkAsksAgainOnceItIsQuick() {
        var consortium = Simulation.withSeed(2).start();
        SimNode behind = consortium.voters().getFirst();
        SimNode lost = consortium.voters().getLast();
        consortium.network().drop(sent -> sent.isFrom(lost) && sent.carries(Committed.class));
        consortium
                .network()
                .drop(sent -> sent.isTo(behind) && (sent.carries(Proposal.class) || sent.carries(FoundBlock.class)));
        consortium.runFor(ofMillis(500));
        lost.cutPower();
        consortium.runFor(ofSeconds(2));
        consortium.network().delay(Plots::isHeartbeat, ofSeconds(1));
        consortium.runFor(ofSeconds(5));
        var asked = new AtomicBoolean();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(behind.name()) && message instanceof WantBlock) asked.set(true);
        });
        consortium.await("another request", asked::get);
        consortium.runFor(ofMillis(100));

        consortium.network().heal();

        assertServes(consortium);
    }

    @Test
    void afterAThousandFailedViewsTheTimeoutAndTheMessageRateAreStillBounded() {
        var consortium = Simulation.withSeed(3).start();
        var noBlocks = consortium.network().drop(sent -> sent.carries(Proposal.class));
        consortium.within(ofSeconds(30)).await("ten failed views", () -> consortium.view() > 10);
        long earlyMessages = messagesInTheNext(consortium, ofSeconds(10));

        var haste = consortium.network().spreadDoubt(_ -> true);
        consortium.within(ofMinutes(2)).await("a thousand failed views", () -> consortium.view() > 1000);
        haste.end();
        consortium.runFor(ofSeconds(3));

        long view = consortium.view();
        long lateMessages = messagesInTheNext(consortium, ofSeconds(10));
        assertTrue(consortium.view() - view >= 4, "views take more than 2.5 s");
        assertTrue(lateMessages < 1.2 * earlyMessages, lateMessages + " messages, after " + earlyMessages);
        noBlocks.end();
        assertServes(consortium);
    }

    @Test
    void twoHonestMembersKeptInTheDarkStillSignWhenBothLiarsWithholdTheirCommits() {
        var consortium = Simulation.withSeed(4).cores(7).start();
        List<SimNode> liars = List.of(consortium.leader(), consortium.voters().getFirst());
        List<SimNode> dark = consortium.voters().subList(4, 6);
        consortium
                .network()
                .drop(fromAnyOf(liars)
                        .and(toAnyOf(dark))
                        .and(sent -> sent.carries(Proposal.class) || sent.carries(FoundBlock.class)));
        consortium.network().drop(toAnyOf(dark).and(sent -> sent.carries(ClientMessage.Submit.class)));
        consortium
                .network()
                .drop(fromAnyOf(liars).and(sent -> sent.carries(Committed.class) || sent.carries(ClientMessage.class)));

        for (int i = 0; i < 10; i++) assertServes(consortium);
    }

    @Test
    void membersThatHearNothingFromTheLiarsAreShownTheFinalizationThatTheyMissed() {
        var consortium = Simulation.withSeed(4).cores(7).start();
        List<SimNode> liars = List.of(consortium.leader(), consortium.voters().getFirst());
        consortium
                .network()
                .drop(fromAnyOf(liars).and(toAnyOf(consortium.voters().subList(4, 6))));
        consortium
                .network()
                .drop(fromAnyOf(liars).and(sent -> sent.carries(Committed.class) || sent.carries(ClientMessage.class)));

        for (int i = 0; i < 10; i++) assertServes(consortium);
    }

    @Test
    void oneMemberDownDoesNotRaiseTheWaitForAsLongAsItIsDown() {
        var consortium = Simulation.withSeed(5).cores(7).start();
        // All links are alike, or a leader in another site would add a hop that has nothing to do with the fault.
        consortium.network().delay(_ -> true, ofMillis(10));
        consortium.runFor(ofSeconds(1));
        var bank = consortium.bank(0);
        var traffic = consortium.startTraffic(25);
        Duration from = consortium.now();
        consortium.runFor(ofMillis(2300));
        Duration calm = traffic.waitAt(0.99, bank, from, from.plusSeconds(2));

        for (SimNode member : consortium.members()) {
            member.cutPower();
            Duration settled = consortium.now().plusMillis(500);
            consortium.runFor(ofMillis(1800));
            Duration wait = traffic.waitAt(0.99, bank, settled, settled.plusSeconds(1));
            assertTrue(wait.toNanos() < 1.25 * calm.toNanos(), "without " + member + ": " + wait + ", calm " + calm);
            member.start();
            consortium.await(member + " to vote", member::isVoting);
            consortium.awaitCaughtUp(member);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-86_400, -18, 18, 86_400})
    void oneWrongClockInABareQuorumDoesNotStopTheLedger(int errorSeconds) {
        var consortium = Simulation.withSeed(6).cores(10).start();
        consortium.members().getLast().setClockError(ofSeconds(errorSeconds));
        consortium.members().subList(0, 3).forEach(Host::pause);

        assertServes(consortium);
        consortium.runFor(ofSeconds(1));
        assertServes(consortium);
    }

    @Test
    void aSlowClockInTheQuorumIsHeededEvenIfMembersThatDoNotVoteOutnumberIt() {
        var consortium = Simulation.withSeed(8).cores(10).start();
        List<SimNode> members = consortium.members();
        var storm = consortium.network().spreadDoubt(_ -> true);
        consortium.await("a storm, which makes every timeout long", () -> consortium.view() > 20);
        storm.end();
        members.getLast().setClockError(ofDays(-1));
        consortium.network().drop(fromAnyOf(members.subList(6, 9)).and(sent -> !Plots.isHeartbeat(sent)));

        for (int i = 0; i < 10; i++) {
            consortium.runFor(ofSeconds(1));
            assertServes(consortium);
        }
    }

    @Test
    void snapshotsGoOnWhileAWrongClockHoldsLedgerTimeStill() {
        var consortium = Simulation.withSeed(7).start();
        SimNode newcomer = consortium.node("core-4");
        newcomer.wipe();
        newcomer.loseOpeningBalances();
        consortium.node("core-3").setClockError(ofDays(-1));
        consortium.startTraffic(50);
        consortium.runFor(ofSeconds(3));
        long height = consortium.height();
        assertEquals(
                consortium.chain().commitAt(height - 100).timeMillis(),
                consortium.chain().commitAt(height).timeMillis());

        newcomer.start();

        consortium.within(Plots.PROMISED).awaitCaughtUp(newcomer);
    }

    private static long messagesInTheNext(Consortium consortium, Duration span) {
        long before = consortium.network().messages();
        consortium.runFor(span);
        return consortium.network().messages() - before;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void whatFullQueuesDropIsFetchedOrSentAgain(int queue) {
        var consortium =
                Simulation.withSeed(20 + queue).standbys(1).watchers(1).sites(2).start();
        var traffic = consortium.startTraffic(30);
        consortium.network().setWeather(Weather.CALM.withQueue(queue));
        consortium.runFor(ofSeconds(5));
        consortium.network().setWeather(Weather.CALM);
        traffic.stop();

        var deadline = consortium.within(ofSeconds(10));
        deadline.awaitAnswers(traffic.pending());
        consortium.nodes().forEach(deadline::awaitCaughtUp);
        consortium.requireEveryBlockHeld();
    }

    /// Each old segment of a signing record takes a sync to drop, and a storm of views leaves many.
    @Test
    void tidyingUpAfterAStormOfViewsHoldsUpNoVoteForLong() {
        var consortium = Simulation.withSeed(30).start();
        var doubts = consortium.network().spreadDoubt(_ -> true);
        var noBlocks = consortium.network().drop(sent -> sent.carries(Proposal.class));
        consortium.within(Duration.ofMinutes(2)).await("many views", () -> consortium.view() > 400);
        long stalledAt = consortium.height();
        consortium.nodes().forEach(node -> node.disk().slowSyncs(ofMillis(100)));
        doubts.end();
        noBlocks.end();
        consortium.await("a certificate", () -> consortium.height() > stalledAt);
        consortium.awaitService();

        Duration from = consortium.now();
        var traffic = consortium.startTraffic(10);
        consortium.runFor(ofSeconds(8));
        Duration longest = traffic.waitAt(1, consortium.bank(0), from, from.plusSeconds(4));
        assertTrue(longest.compareTo(ofMillis(1500)) < 0, longest::toString);
    }
}
