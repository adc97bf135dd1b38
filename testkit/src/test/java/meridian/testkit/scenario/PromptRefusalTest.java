package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import meridian.protocol.operation.Operation;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// An idle bank's first write after the quorum has gone. The moment of the loss moves through its gateway's polls.
class PromptRefusalTest {
    /// The tenth of a second is for certificates that were under way.
    @Test
    @KnownBug("it was taken")
    void itIsRefusedAfterTwoSeconds() {
        boolean isRefused = isAlwaysRefusedAfter(ofMillis(2100));
        ExpectedFailure.promise(() -> assertTrue(isRefused, "it was taken"));
    }

    @Test
    void itIsRefusedAfterThree() {
        assertTrue(isAlwaysRefusedAfter(Duration.ofSeconds(3)));
    }

    private static boolean isAlwaysRefusedAfter(Duration outage) {
        return IntStream.range(0, 12).allMatch(phase -> isRefusedAfter(outage, phase));
    }

    private static boolean isRefusedAfter(Duration outage, int phase) {
        Consortium consortium = Simulation.withSeed(phase).cores(4).start();
        consortium.runFor(ofMillis(1000 + 45L * phase));
        consortium.members().subList(0, 2).forEach(SimNode::pause);
        consortium.runFor(outage);

        SimBank bank = consortium.bank(0);
        var transfer = new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
        var call = bank.gateway().submit(transfer, null, ofMillis(100));
        consortium.await("an answer", call::isDone);
        return call.join().status().isTurnedAway();
    }
}
