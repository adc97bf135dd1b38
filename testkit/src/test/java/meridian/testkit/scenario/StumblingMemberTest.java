package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Other tenants take a member's CPU for a few milliseconds at a time, which is too short for any deadline to notice.
class StumblingMemberTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).sites(4).start();

    @Test
    void itTakesNoTurnUntilItIsSteadyAgain() {
        SimNode member = consortium.members().get(3);
        stumble(member, consortium.now().plusSeconds(10));

        assertFalse(consortium.runUntil(ofSeconds(10), () -> member.equals(consortium.leader())));

        consortium.within(ofSeconds(20)).await("its turn", () -> member.equals(consortium.leader()));
        assertEquals(1, consortium.view());
    }

    private void stumble(SimNode member, Duration until) {
        member.holdUp("ordering", ofMillis(10));
        if (consortium.now().compareTo(until) < 0) consortium.after(ofMillis(23), () -> stumble(member, until));
    }
}
