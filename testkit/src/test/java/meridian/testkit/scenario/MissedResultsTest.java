package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.message.ClientMessage;
import meridian.replica.follower.FollowerSettings;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;

/// A gateway that misses its results asks for its chain, and all banks ask about the same blocks.
class MissedResultsTest {
    private static final int BANKS = 400;

    /// Each byte stands for twenty, as in the blocks of a far higher rate.
    @Test
    void hundredsOfBanksThatMissTheirResultsTogetherHaveThemWithinTenSeconds() {
        var consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(BANKS)
                .tuned(small -> small.with(FollowerSettings.defaults()))
                .found();
        consortium.startAll();
        for (SimBank bank : consortium.banks()) consortium.await(bank + " to serve", bank.gateway()::isServing);
        consortium.nodes().forEach(node -> node.limitCores(1, Costs.REAL.scaled(1, 20)));
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS);
        for (SimBank bank : consortium.banks()) traffic.start(List.of(bank), 600.0 / (bank.index() + 1));
        consortium.runFor(ofSeconds(2));

        var loss = consortium.network().drop(sent -> sent.carries(ClientMessage.Executed.class));
        consortium.runFor(ofSeconds(2));
        loss.end();
        traffic.stop();
        consortium.runFor(ofSeconds(10));

        int waiting = traffic.pending().size();
        assertEquals(0, waiting, "transfers still waiting");
    }
}
