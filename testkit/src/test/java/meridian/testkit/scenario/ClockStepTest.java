package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Clocks step under running nodes. Holds, days and deadlines go by ledger time, so it is that which must stay right.
class ClockStepTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).start();
    private final List<SimNode> members = consortium.members();
    private final long zeroMillis = settledZero();

    private long settledZero() {
        consortium.runFor(ofSeconds(2));
        return ledgerMillis() - consortium.now().toMillis();
    }

    private long ledgerMillis() {
        return consortium.chain().commitAt(consortium.height()).timeMillis();
    }

    private void assertLedgerIsAheadBy(Duration lead) {
        assertServes(consortium);
        assertEquals(
                (double) lead.toMillis(),
                (double) (ledgerMillis() - consortium.now().toMillis() - zeroMillis),
                2_000);
    }

    private static void assertStep(Duration step, SimNode node) {
        assertEquals((double) step.toMillis(), (double) node.replica().clockStepMillis(), 10, node.name());
    }

    @ParameterizedTest
    @CsvSource({"1, 192", "2, 192", "3, 1", "4, 8760", "1, -1", "2, -192", "4, -1"})
    void ledgerTimeStaysRightWhileClocksStepAndComeBack(int count, int hours) {
        List<SimNode> stepped = members.subList(0, count);
        stepped.forEach(node -> node.setClockStep(ofHours(hours)));
        consortium.runFor(ofSeconds(8));
        assertLedgerIsAheadBy(Duration.ZERO);
        stepped.forEach(node -> assertStep(ofHours(hours), node));

        stepped.forEach(node -> node.setClockStep(Duration.ZERO));
        assertLedgerIsAheadBy(Duration.ZERO);
        stepped.forEach(node -> assertStep(Duration.ZERO, node));
    }

    /// A restarted member believes its clock, so it says what a liar would.
    @Test
    void fMembersThatFollowTheStepTakeNobodyAlong() {
        consortium.nodes().forEach(node -> node.setClockStep(ofDays(8)));
        members.getFirst().kill();
        members.getFirst().start();
        consortium.runFor(ofSeconds(8));
        assertLedgerIsAheadBy(Duration.ZERO);

        consortium.nodes().forEach(node -> node.setClockStep(Duration.ZERO));
        consortium.runFor(ofSeconds(3));
        consortium.nodes().forEach(node -> assertStep(Duration.ZERO, node));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, -1", "2, 1", "2, -1"})
    void aWrongClockThatIsSetRightIsFollowed(int count, int hours) {
        List<SimNode> wrong = members.subList(0, count);
        wrong.forEach(node -> node.setClockError(ofHours(hours)));
        consortium.runFor(ofSeconds(3));
        wrong.forEach(node -> node.setClockStep(ofHours(-hours)));
        consortium.runFor(ofSeconds(3));

        wrong.forEach(node -> assertStep(Duration.ZERO, node));
        assertLedgerIsAheadBy(Duration.ZERO);
    }

    /// So it also is after its machine was suspended, during which the monotonic clock stood still.
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aStandbyTakesACorrectionFromLedgerTime(int hours) {
        SimNode standby = consortium.node("standby-1");
        standby.setClockError(ofHours(hours));
        standby.setClockStep(ofHours(-hours));
        consortium.runFor(ofSeconds(3));

        assertStep(Duration.ZERO, standby);
    }

    @Test
    void aPauseIsNoStep() {
        members.forEach(SimNode::pause);
        consortium.runFor(ofSeconds(20));
        members.forEach(SimNode::resume);

        assertLedgerIsAheadBy(Duration.ZERO);
        members.forEach(node -> assertStep(Duration.ZERO, node));
    }

    @Test
    void clocksThatAllStartedSlowAreFollowedOnceTheyReachLedgerTime() {
        consortium.nodes().forEach(SimNode::cutPower);
        consortium.nodes().forEach(node -> node.setClockStep(ofDays(-30)));
        consortium.nodes().forEach(SimNode::start);
        consortium.runFor(ofSeconds(8));
        consortium.nodes().forEach(node -> node.setClockStep(Duration.ZERO));
        consortium.runFor(ofSeconds(2));

        assertLedgerIsAheadBy(Duration.ZERO);
    }

    @Test
    void restartingTwoOfFourMembersConfirmsAStepOfAll() {
        consortium.nodes().forEach(node -> node.setClockStep(ofHours(1)));
        for (SimNode each : members.subList(0, 2)) {
            each.kill();
            each.start();
            consortium.runFor(ofSeconds(3));
        }

        assertLedgerIsAheadBy(ofHours(1));
        consortium.nodes().forEach(node -> assertStep(Duration.ZERO, node));
    }
}
