package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Standbys that take seats on the sites of a [NationalLoad].
class DistantSwapTest {
    private static final String MEMBERS = "aaabbbcccddee";

    /// The swap comes within 60 ms of a turn's end, as it does after the default silence of four turns. The new
    /// epoch's first votes are late, as behind a backlog.
    @ParameterizedTest(name = "after a silence of {0} ms")
    @ValueSource(ints = {1360, 1400, 1440})
    void aSwapAtTheEndOfATurnPutsNoLeaderOutOfTurn(int silenceMillis) {
        var national = new NationalLoad(
                MEMBERS, "edc", Simulation.withSeed(silenceMillis).parameter(Parameter.SILENCE_MILLIS, silenceMillis));
        Consortium consortium = national.consortium;
        consortium.nodes().forEach(node -> node.disk().steadySyncs(ofMillis(6)));
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(national.smallBanks(), 20);
        consortium.runFor(ofMillis(700));
        var doubters = new TreeSet<String>();
        consortium.network().watch(sent -> {
            if (sent.message() instanceof Heartbeat beat && beat.doubt() == Doubt.OUT_OF_TURN)
                doubters.add(sent.from());
        });
        var lateVotes = consortium
                .network()
                .delay(
                        sent -> sent.message() instanceof Voted(var vote)
                                && vote.statement().epoch() == 2,
                        ofMillis(110));

        national.darken(national.siteOf(consortium.leader().name()));
        consortium.awaitNextCommittee();
        consortium.runFor(ofMillis(150));
        lateVotes.end();
        consortium.runFor(ofMillis(450));

        assertEquals(Set.of(), doubters);
    }

    @Test
    void aStandbyFollowsAMemberOfItsOwnSiteAndAnotherOnceThoseAreDark() {
        var national = new NationalLoad(MEMBERS, "e", Simulation.withSeed(1));
        Consortium consortium = national.consortium;
        SimNode standby = consortium.nodes(Role.STANDBY).getFirst();
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(national.smallBanks(), 20);
        consortium.runFor(ofSeconds(1));

        assertEquals(4, national.siteOf(sourceOf(standby)));

        national.darken(4);
        consortium.runFor(ofSeconds(2));
        long height = consortium.height();
        consortium.runFor(ofMillis(300));
        assertTrue(standby.height() >= height);
    }

    /// The next member is 25 ms away.
    @Test
    @KnownBug("stays behind")
    void aStandbyLeavesAMemberThatDelaysItsBlocks() {
        var national = new NationalLoad("abde", "e", Simulation.withSeed(1));
        Consortium consortium = national.consortium;
        SimNode standby = consortium.nodes(Role.STANDBY).getFirst();
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(national.smallBanks(), 5);
        consortium.runFor(ofSeconds(1));
        assertTrue(keepsUp(standby, consortium));

        consortium
                .network()
                .delay(sent -> sent.carries(Blocks.class) && national.siteOf(sent.from()) == 4, ofMillis(200));
        consortium.runFor(ofSeconds(3));
        boolean keepsUp = keepsUp(standby, consortium);

        ExpectedFailure.promise(() -> assertTrue(keepsUp, "the standby stays behind"));
    }

    /// Whether it has each of the next ten heights within 150 ms.
    private static boolean keepsUp(SimNode standby, Consortium consortium) {
        for (int look = 0; look < 10; look++) {
            long before = consortium.height();
            consortium.await("another height", () -> consortium.height() > before);
            if (!consortium.runUntil(ofMillis(150), () -> standby.height() > before)) return false;
        }
        return true;
    }

    private static String sourceOf(SimNode node) {
        return requireNonNull(node.replica().catchup().status().source());
    }
}
