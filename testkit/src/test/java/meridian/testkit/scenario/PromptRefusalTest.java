package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import meridian.protocol.operation.Operation;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// An idle bank's first write after the quorum has gone. The moment of the loss moves through its gateway's polls.
class PromptRefusalTest {
    /// The tenth of a second is for certificates that were under way.
    private static final Duration PROMISED = ofMillis(2100);

    static IntStream phases() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("phases")
    void itIsRefusedAfterTwoSeconds(int phase) {
        Consortium consortium = Simulation.withSeed(phase).cores(4).start();
        loseTheQuorum(consortium, phase);
        assertTrue(isRefused(consortium), "it was taken");
    }

    @ParameterizedTest
    @MethodSource("phases")
    void aSpareKnowsItByThenToo(int phase) {
        Consortium consortium = Simulation.withSeed(phase).cores(4).start();
        SimGateway spare = consortium.bank(0).addSpare();
        loseTheQuorum(consortium, phase);
        assertFalse(
                consortium.runUntil(ofSeconds(5), () -> spare.core().status().quorum()));
    }

    @ParameterizedTest
    @MethodSource("phases")
    void aGatewayThatStartsInTheOutageDoesNotTakeTheLastCertificateForNews(int phase) {
        Consortium consortium = Simulation.withSeed(phase).cores(4).start();
        loseTheQuorum(consortium, phase);
        SimGateway gateway = consortium.bank(0).gateway();
        gateway.restart();
        assertFalse(
                consortium.runUntil(ofSeconds(5), () -> gateway.core().status().quorum()));
    }

    @Test
    @KnownBug("it was taken")
    void norDoesOneThatWakesInIt() {
        Consortium consortium = Simulation.withSeed(1).cores(4).start();
        consortium.runFor(ofSeconds(1));
        SimGateway gateway = consortium.bank(0).gateway();
        gateway.pause();
        loseTheQuorum(consortium, 0);
        consortium.runFor(ofSeconds(5));
        gateway.resume();
        consortium.runFor(ofMillis(1200));

        boolean isRefused = isRefused(consortium);
        ExpectedFailure.promise(() -> assertTrue(isRefused, "it was taken"));
    }

    private static void loseTheQuorum(Consortium consortium, int phase) {
        consortium.runFor(ofMillis(1000 + 45L * phase));
        consortium.members().subList(0, 2).forEach(SimNode::pause);
        consortium.runFor(PROMISED);
    }

    private static boolean isRefused(Consortium consortium) {
        SimBank bank = consortium.bank(0);
        var transfer = new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
        var call = bank.gateway().submit(transfer, null, ofMillis(100));
        consortium.await("an answer", call::isDone);
        return call.join().status().isTurnedAway();
    }
}
