package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Vote;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Liars that pass for quick voters, and leave the quorum to a slow member, start no storm of view changes.
class WithheldVotesTest {
    enum Withheld {
        FINALIZES,
        NOTARIZES,
        FROM_ALL_BUT_THE_LEADER,
        NOW_AND_THEN;

        Predicate<Envelope> in(Consortium consortium) {
            return switch (this) {
                case FINALIZES -> sent -> Plots.isVote(sent, Vote.Kind.FINALIZE);
                case NOTARIZES -> sent -> Plots.isVote(sent, Vote.Kind.NOTARIZE);
                case FROM_ALL_BUT_THE_LEADER -> sent -> sent.carries(Voted.class) && !sent.isTo(consortium.leader());
                case NOW_AND_THEN ->
                    sent -> sent.carries(Voted.class) && consortium.now().toSeconds() % 15 < 4;
            };
        }
    }

    @ParameterizedTest(name = "{0} seats, {1}, syncs of {2} ms, {3} ms away")
    @CsvSource({
        "4, FINALIZES, 500, 0, 70",
        "4, NOTARIZES, 1200, 0, 20",
        "4, FROM_ALL_BUT_THE_LEADER, 500, 0, 20",
        "4, NOW_AND_THEN, 300, 0, 30",
        "4, FINALIZES, 1, 400, 20",
        "7, FINALIZES, 500, 0, 20"
    })
    void afterAFewViewsNoneEnds(int seats, Withheld withheld, int syncMillis, int delayMillis, int calmSeconds) {
        Consortium consortium = withASlowMember(seats, syncMillis);
        List<SimNode> members = consortium.members();
        consortium.network().delay(sent -> sent.isFrom(members.get(1)), ofMillis(delayMillis));
        List<SimNode> liars = members.subList(consortium.committee().quorum(), seats);

        consortium.network().drop(Plots.fromAnyOf(liars).and(withheld.in(consortium)));
        consortium.runFor(ofSeconds(20));
        long view = consortium.view();
        long height = consortium.height();
        consortium.runFor(ofSeconds(calmSeconds));

        assertEquals(view, consortium.view(), Plots.viewChanges(members.getFirst())::toString);
        assertTrue(view <= 2L * seats, view + " views");
        assertTrue(consortium.height() > height);
    }

    @Test
    void aLeaderThatStallsItsOwnTurnsEarnsNoTimeByASlowDisk() {
        Consortium consortium = withASlowMember(4, 1900);
        consortium.runFor(ofSeconds(5));
        SimNode liar = consortium.leader();
        long view = consortium.view();

        consortium.network().drop(sent -> sent.isFrom(liar) && sent.carries(Proposal.class));

        consortium.within(ofMillis(400)).await("the next view", () -> consortium.view() > view);
    }

    /// Each new segment takes several syncs, so they have their real size.
    private static Consortium withASlowMember(int seats, int syncMillis) {
        Consortium consortium = Simulation.withSeed(1)
                .cores(seats)
                .banks(2)
                .tuned(tuning -> tuning.with(
                        OrderingSettings.DEFAULT.with(tuning.ordering().timing())))
                .start();
        consortium.members().get(1).disk().steadySyncs(ofMillis(syncMillis));
        consortium.startTraffic(2);
        return consortium;
    }
}
