package meridian.testkit.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node whose key was replaced while it ran has a second copy, and exits. One whose disk is merely older than that
/// takes a new key. Its clock has no say in which it is.
class ReplacedKeyTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).banks(2).start();

    @ParameterizedTest
    @ValueSource(strings = {"core-4", "standby-1"})
    void aNodeWithAnOldDiskAndASlowClockTakesANewKey(String name) {
        SimNode node = consortium.node(name);
        var image = node.disk().copy();
        node.wipe();
        node.start();
        consortium.await("it has a new key", () -> node.fences() == 1 && node.holdsKeyInForce());
        node.kill();
        node.restore(image);
        node.setClockError(ofMinutes(-5));
        node.start();

        consortium.await("it has another", () -> node.fences() >= 2 && node.holdsKeyInForce());
        assertTrue(node.isUp());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aNodeThatWakesToFindItsKeyReplacedExits(int fastMinutes) {
        SimNode original = consortium.node("standby-1");
        original.setClockError(ofMinutes(fastMinutes));
        original.restart();
        consortium.runFor(ofSeconds(6));
        SimNode copy = consortium.copyOf(original);
        original.pause();
        copy.wipe();
        copy.start();
        consortium.await("the copy has a key", () -> copy.fences() == 1 && copy.holdsKeyInForce());
        original.expectToStop();
        original.expectFence();
        copy.kill();
        original.resume();

        consortium.await("it exits", () -> !original.isUp());
        assertEquals(
                "standby-1 stops because its voting key was replaced by one that it does not hold",
                original.stopCause());
    }
}
