package meridian.testkit.simulation.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.MembershipMessage.Attested;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFaultsTest {
    /// The seat moves between the vote and the rollback, or before the vote. Until then the members' complaints are
    /// kept from each other, and the swap follows them within a round of 300 ms.
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void aMemberThatIsCrowdedOutIsFencedIfItVotedAfterItsImage(boolean votesFirst, int fences) {
        var consortium = Simulation.withSeed(1)
                .standbys(1)
                .located(node -> new Location(node.equals("core-4") ? "core-3" : node))
                .parameter(Parameter.SILENCE_MILLIS, 2000)
                .start();
        SimNode crowded = consortium.members().getLast();
        var traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        Stage stage = LongStream.range(0, 100)
                .mapToObj(seed -> new Stage(consortium, new Dice(seed), traffic))
                .filter(drawn -> drawn.unreliable().equals(List.of(crowded)))
                .findFirst()
                .orElseThrow();
        SimNode standby = consortium.node("standby-1");
        var unheard = consortium
                .network()
                .drop(sent -> sent.carries(Attested.class) && !sent.isTo(standby) && !sent.isFrom(standby));
        consortium.runFor(Duration.ofSeconds(4));
        Duration counted = consortium.now().plus(DiskFaults.SEVERAL_BLOCKS.multipliedBy(2));
        if (!votesFirst) unheard.end();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(crowded.name())
                    && message instanceof Voted
                    && consortium.now().compareTo(counted) > 0) unheard.end();
        });

        DiskFaults.rollBackInPlainSight(stage);

        assertFalse(consortium.roster().isSeated(crowded.name()));
        assertEquals(fences, crowded.fences());
    }
}
