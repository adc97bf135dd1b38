package meridian.testkit.simulation.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFaultsTest {
    /// The seat moves between the vote and the rollback, or before the vote.
    @ParameterizedTest
    @CsvSource({"1400, 1", "2000, 0"})
    void aMemberThatIsCrowdedOutIsFencedIfItVotedAfterItsImage(int startMillis, int fences) {
        var consortium = Simulation.withSeed(1)
                .standbys(1)
                .located(node -> new Location(node.equals("core-4") ? "core-3" : node))
                .parameter(Parameter.SILENCE_MILLIS, 2000)
                .start();
        SimNode crowded = consortium.node("core-4");
        var traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        Stage stage = LongStream.range(0, 100)
                .mapToObj(seed -> new Stage(consortium, new Dice(seed), traffic))
                .filter(drawn -> drawn.unreliable().equals(List.of(crowded)))
                .findFirst()
                .orElseThrow();
        consortium.runFor(Duration.ofMillis(startMillis));

        DiskFaults.rollBackInPlainSight(stage);

        assertFalse(consortium.roster().isSeated(crowded.name()));
        assertEquals(fences, crowded.fences());
    }
}
