package meridian.testkit.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;

/// What holds for a bank that has lost every copy of its index of ids: see docs/limits.md.
class LimitsOfOneBankTest {

    @Test
    void aWipedGatewayWithNoBackupPaysAgainOnceItHasRebuiltAndRepeatsNothing() {
        wipeWithReadsOf(500).run();
    }

    @Test
    void itDoesSoWhenAPageOfTheChainTakesOverFiveSecondsToRead() {
        wipeWithReadsOf(2000).run();
    }

    @Test
    void itDoesSoHoweverSlowlyTheNodesRead() {
        wipeWithReadsOf(10_000).run();
    }

    /// Makes 200,000 transfers take as long to read as a long history does, and returns the check that follows.
    private static Runnable wipeWithReadsOf(long nanosPerStoredByte) {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        SimBank bank = consortium.bank(0);
        Operation oldest = transferOf(bank);
        long height = consortium.awaitCertificate(bank.submit(oldest)).answer().height();
        for (int burst = 0; burst < 25; burst++) {
            var transfers = Stream.generate(() -> transferOf(bank)).limit(8000).toList();
            consortium.awaitCertificate(bank.submit(transfers).getLast());
        }
        consortium.runFor(ofSeconds(2));
        var slowReads = new Costs(0, 0, 0, 0, 0, nanosPerStoredByte, 0);
        consortium.nodes().forEach(node -> node.limitCores(4, slowReads));

        bank.gateway().wipe();
        bank.gateway().start();

        return () -> {
            Answer again = consortium
                    .within(ofMinutes(2))
                    .awaitCertificate(bank.submit(oldest))
                    .answer();
            assertEquals(height, again.height());
            assertTrue(again.replayed());
            consortium.within(ofMinutes(2)).await("the rebuilt index", bank.gateway()::isServing);
            Plots.assertServes(consortium);
        };
    }

    private static Operation transferOf(SimBank bank) {
        return new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1);
    }
}
