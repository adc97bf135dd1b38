package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.ExpectedFailure.promise;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Urge;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What a dark site and a liar cost under load and over long distances, and which views end without need. The first
/// leader has a site to itself.
class LimitsOfViewsTest {
    private static final String SITES = "abcdebc";

    /// The congestion outlasts several honest leaders, under whom blocks are prompt all the same.
    @Test
    void noWaitPassesASecondThoughTheLiarsBankHasLongBeenCongesting() {
        var national = new NationalLoad(SITES, 30);
        national.darken(0);
        national.consortium.runFor(ofMillis(600));
        keepCongesting(national);
        national.consortium.runFor(ofSeconds(7));

        Duration wait = waitUnderALiar(national);
        assertTrue(wait.toMillis() <= 1000, () -> "a transfer waited " + wait);
    }

    @Test
    @KnownBug("a transfer waited")
    void norBetweenSitesThatAreAContinentApart() {
        var national = new NationalLoad(SITES, 300);
        national.darken(0);
        national.consortium.runFor(ofSeconds(3));

        Duration wait = waitUnderALiar(national);
        promise(() -> assertTrue(wait.toMillis() <= 1000, () -> "a transfer waited " + wait));
    }

    @Test
    @KnownBug("another view has ended")
    void aDarkSiteCostsOneViewChangeThoughTwoMoreMembersBecomeLate() {
        var national = new NationalLoad(SITES, 30);
        Consortium consortium = national.consortium;
        national.darken(0);
        consortium.runFor(ofSeconds(1));
        assertEquals(2, consortium.view());

        var late = Plots.fromAnyOf(consortium.members().subList(5, 7));
        consortium.network().delay(late.and(sent -> sent.carries(Voted.class)), ofMillis(200));
        assertNoViewEndsIn(ofSeconds(1), consortium);
    }

    @Test
    @KnownBug("another view has ended")
    void aLeaderThatPausesForATenthOfASecondKeepsItsView() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        consortium.startTraffic(200);
        consortium.runFor(ofMillis(500));
        SimNode leader = consortium.leader();
        leader.pause();
        consortium.after(ofMillis(100), leader::resume);

        assertNoViewEndsIn(ofSeconds(1), consortium);
    }

    @Test
    @KnownBug("another view has ended")
    void aLiarThatStopsVotingAndSaysItIsLeftOutEndsNoView() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        consortium.members().getLast().corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                if (message instanceof Heartbeat beat)
                    hands.send(to, Plots.restated(beat, Doubt.EXPIRED, beat.skips() | 1L << 3, 0));
                else if (!(message instanceof Voted)) hands.send(to, message);
            }
        });
        consortium.runFor(ofSeconds(50));
        assertEquals(1, consortium.view());

        assertNoViewEndsIn(ofSeconds(10), consortium);
    }

    private static void assertNoViewEndsIn(Duration span, Consortium consortium) {
        long view = consortium.view();
        consortium.runFor(span);
        promise(() -> assertEquals(view, consortium.view(), "another view has ended"));
    }

    /// The leader is heard, but casts no vote and keeps its blocks from two members.
    private static Duration waitUnderALiar(NationalLoad national) {
        Consortium consortium = national.consortium;
        SimNode before = consortium.leader();
        consortium.await("another turn", () -> !consortium.leader().equals(before));
        SimNode liar = consortium.leader();
        var victims = Plots.toAnyOf(consortium.voters().stream()
                .filter(voter -> national.siteOf(voter.name()) != 0)
                .limit(2)
                .toList());
        liar.corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                hands.send(
                        to,
                        message instanceof Heartbeat beat
                                ? Plots.restated(beat, Doubt.NONE, beat.skips(), beat.windowBytes())
                                : message);
            }

            @Override
            public boolean admits(Peer from, Message message, Hands hands) {
                return !(message instanceof Urge);
            }
        });
        consortium.network().drop(sent -> sent.isFrom(liar) && (sent.carries(Voted.class) || victims.test(sent)));
        Duration start = consortium.now();
        consortium.awaitCertificate(
                consortium.bank(1).account(0).pay(consortium.bank(1).account(1), 1));
        return consortium.now().minus(start);
    }

    private static void keepCongesting(NationalLoad national) {
        national.accomplice.sendAtOnce(1200 << 10);
        national.consortium.after(ofMillis(250), () -> keepCongesting(national));
    }
}
