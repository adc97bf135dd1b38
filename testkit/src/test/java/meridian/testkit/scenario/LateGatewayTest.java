package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.roster.Roster;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Why a process of many small banks stays behind when it is short of cores: its time goes to batches, not transfers.
class LateGatewayTest {
    private static final int PER_SECOND = 16;

    @Test
    @KnownBug("batches in five seconds")
    void aSmallBankWhoseAnswersComeLateSignsFewerBatches() {
        Consortium consortium =
                Simulation.withSeed(1).cores(4).bystanders(Roster.FEW_BANKS).start();
        SimBank bank = consortium.banks().getFirst();
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(List.of(bank), PER_SECOND);
        consortium.network().delay(envelope -> envelope.isTo(bank.gateway()), ofMillis(300));
        consortium.runFor(ofSeconds(2));

        var batches = new HashSet<Long>();
        consortium.network().watch(envelope -> {
            if (envelope.isFrom(bank.gateway()) && envelope.message() instanceof ClientMessage.Submit(var batch))
                batches.add(batch.header().sequence());
        });
        consortium.runFor(ofSeconds(5));

        assertFalse(batches.isEmpty());
        ExpectedFailure.promise(
                () -> assertTrue(batches.size() < 5 * PER_SECOND / 2, batches.size() + " batches in five seconds"));
    }
}
