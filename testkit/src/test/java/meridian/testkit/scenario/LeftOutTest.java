package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.replica.timing.Span;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A member that is left out of a view votes again, and liars gain nothing by passing for one.
class LeftOutTest {
    private static final Duration TERM = ofSeconds(8);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .banks(2)
            .sites(4)
            .tuned(tuning -> tuning.with(Span.VIEW, TERM))
            .start();
    private final List<SimNode> liars = consortium.members().subList(5, 7);
    private final SimNode member = consortium.members().get(4);

    @Test
    void aMemberThatHasFetchedAStateVotesAgainInTheSameView() {
        consortium.startTraffic(40);
        consortium.runFor(ofMillis(300));
        member.kill();
        consortium.runFor(ofSeconds(4));
        var chunks = new ArrayList<Message>();
        consortium.network().tap((_, message) -> {
            if (message instanceof FollowMessage.Chunk) chunks.add(message);
        });

        member.start();

        awaitItsVote(ofSeconds(2));
        assertFalse(chunks.isEmpty(), "it has replayed the blocks");
        assertEquals(1, consortium.view());
    }

    @Test
    void oneThatAloneHasSignedNullifyVotesAgainWhenTheViewsTermIsOver() {
        List<Statement> signed = Plots.statementsOf(consortium, member);
        var doubts = consortium.network().spreadDoubt(sent -> sent.isTo(member));
        consortium.await("its NULLIFY", () -> signed.stream().anyMatch(Nullify.class::isInstance));
        doubts.end();
        consortium.runFor(ofSeconds(3));
        assertEquals(1, consortium.view());

        awaitItsVote(TERM);
    }

    @Test
    void liarsThatVoteEndNoViewHoweverOldWhateverTheySay() {
        sayThatTheyAreLeftOut();

        consortium.runFor(TERM.multipliedBy(2));

        assertEquals(1, consortium.view());
    }

    @Test
    void oneThatIsSilentAndOneThatPassesForLeftOutEndNoViewBeforeItsTerm() {
        sayThatTheyAreLeftOut();
        keepTheirVotes();
        consortium.network().drop(sent -> sent.isFrom(liars.getFirst()));

        consortium.runFor(TERM.minusSeconds(1));

        assertEquals(1, consortium.view());
    }

    @Test
    void aPlannedStopEndsOneViewThoughFLiarsPassForLeftOutInEach() {
        sayThatTheyAreLeftOut();
        keepTheirVotes();
        consortium.runFor(ofSeconds(2));

        var isFree = new AtomicBoolean();
        member.replica().leave(() -> isFree.set(true));

        assertTrue(consortium.runUntil(ofMillis(600), isFree::get));
        assertEquals(2, consortium.view());
    }

    private void awaitItsVote(Duration limit) {
        List<Statement> signed = Plots.statementsOf(consortium, member);
        long height = consortium.height();
        consortium
                .within(limit)
                .await(
                        "its vote",
                        () -> signed.stream()
                                .anyMatch(it -> it instanceof Vote vote
                                        && vote.kind() == Vote.Kind.NOTARIZE
                                        && vote.height() > height));
    }

    private void keepTheirVotes() {
        consortium.network().drop(Plots.fromAnyOf(liars).and(sent -> sent.carries(Voted.class)));
    }

    private void sayThatTheyAreLeftOut() {
        for (SimNode liar : liars) {
            long seat = 1L << consortium.committee().seatOf(liar.name());
            consortium
                    .network()
                    .alter(sent -> List.of(
                            sent.isFrom(liar) && sent.message() instanceof Heartbeat beat
                                    ? Plots.restated(beat, Doubt.EXPIRED, beat.skips() | seat, 0)
                                    : sent.message()));
        }
    }
}
