package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;

/// The README's known issues of one bank: what it can take, and what its gateways cannot give it.
class KnownLimitsTest {
    /// Makes 200,000 transfers take as long to read as a long history does.
    private static final long NANOS_PER_STORED_BYTE = 5000;

    @Test
    @KnownBug("waited 10000 ms")
    void aWipedGatewayWithNoBackupPaysWithinTenSeconds() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        SimBank bank = consortium.bank(0);
        for (int burst = 0; burst < 25; burst++) {
            var transfers = Stream.generate(() -> transferOf(bank)).limit(8000).toList();
            consortium.awaitCertificate(bank.submit(transfers).getLast());
        }
        consortium.runFor(ofSeconds(2));
        var slowReads = new Costs(0, 0, 0, 0, 0, NANOS_PER_STORED_BYTE, 0);
        consortium.nodes().forEach(node -> node.limitCores(4, slowReads));

        bank.gateway().wipe();
        bank.gateway().start();

        Plots.assertServes(consortium);
    }

    @Test
    @KnownBug("its first outcome is called a replay")
    void theFirstOutcomeThatACallerGetsIsCalledNewAfterATakeover() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        SimBank bank = consortium.bank(0);
        SimGateway writer = bank.gateway();
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        Operation late = transferOf(bank);
        var slow = consortium.network().hold(sent -> sent.carries(ClientMessage.Submit.class));
        var first = writer.submit(late, null, ofMillis(1));
        consortium.await("its timeout", first::isDone);
        assertEquals(Status.PENDING, first.join().status());
        slow.end();
        consortium.runFor(ofSeconds(1));

        bank.switchTo(spare);

        Answer outcome = consortium.awaitCertificate(bank.submit(late)).answer();
        assertFalse(outcome.replayed(), "its first outcome is called a replay");
    }

    /// A standby that lies looks honest until it does.
    @Test
    @KnownBug("a liar took a healthy member's seat")
    void aLyingStandbyWinsNoSeatByCrowding() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .banks(1)
                .located(node -> new Location(node.equals("core-2") ? "core-1" : node))
                .parameter(Parameter.SILENCE_MILLIS, 1000)
                .start();
        List<SimNode> honest = List.copyOf(consortium.members());
        consortium.node("standby-1").distrust();

        consortium.runFor(ofSeconds(5));

        assertEquals(honest, consortium.members(), "a liar took a healthy member's seat");
    }

    private static Operation transferOf(SimBank bank) {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }
}
