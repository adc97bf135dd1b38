package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// No view ends on the word of fewer than f+1 members.
class OneWordTest {
    /// The pauses are a limp, for which the member would lose its seat long before the test has seen a minute of them.
    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .standbys(1)
            .sites(4)
            .parameter(Parameter.SLOWNESS_MILLIS, 300_000)
            .start();

    @BeforeEach
    void startTraffic() {
        consortium.startTraffic(20);
        consortium.runFor(ofSeconds(1));
    }

    @Test
    void aMemberThatPausesNowAndThenEndsNoView() {
        assertPausesEndNoView(false);
    }

    @Test
    void norDoesOneThatAlsoSaysItIsLeftOut() {
        assertPausesEndNoView(true);
    }

    @Test
    void aPlannedStopEndsAtMostOneView() {
        assertAPlannedStopIsCalm(false);
    }

    @Test
    void alsoWhileTwoOfSevenSayThatTheyAreLeftOut() {
        assertAPlannedStopIsCalm(true);
    }

    private void assertPausesEndNoView(boolean lies) {
        SimNode liar = consortium.members().getLast();
        liar.corrupt(new LeftOut(lies, true, consortium.committee().seatOf(liar.name())));

        var _ = consortium.runUntil(ofSeconds(60), () -> consortium.view() > 3);

        assertTrue(consortium.roster().isSeated(liar.name()), "nobody complains of it");
        var causes = Plots.viewChanges(consortium.members().getFirst());
        assertEquals(1, consortium.view(), "views have ended: " + causes);
    }

    private void assertAPlannedStopIsCalm(boolean lies) {
        for (SimNode liar : consortium.members().subList(5, 7))
            liar.corrupt(new LeftOut(lies, false, consortium.committee().seatOf(liar.name())));
        consortium.runFor(ofSeconds(1));
        var isFree = new AtomicBoolean();

        consortium.members().get(2).replica().leave(() -> isFree.set(true));
        var _ = consortium.runUntil(ofMillis(1600), isFree::get);

        assertTrue(isFree.get() && consortium.view() <= 2, "free: " + isFree + ", in view " + consortium.view());
    }

    /// Asks for no turn, says that it needs another view, and may be quiet for a quarter of a second now and then.
    private static final class LeftOut implements Adversary {
        private final boolean lies;
        private final boolean pauses;
        private final int seat;
        private boolean isQuiet;

        LeftOut(boolean lies, boolean pauses, int seat) {
            this.lies = lies;
            this.pauses = pauses;
            this.seat = seat;
        }

        @Override
        public void start(Hands hands) {
            hands.every(ofMillis(1700), () -> {
                isQuiet = pauses;
                hands.after(ofMillis(250), () -> isQuiet = false);
            });
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (isQuiet) return;
            hands.send(to, message instanceof Heartbeat beat ? leftOut(beat) : message);
        }

        private Heartbeat leftOut(Heartbeat beat) {
            return Plots.restated(
                    beat, lies ? Doubt.EXPIRED : Doubt.NONE, beat.skips() | 1L << seat, beat.windowBytes());
        }
    }
}
