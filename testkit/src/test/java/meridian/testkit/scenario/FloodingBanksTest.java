package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.OperationsBuilder;
import meridian.replica.pool.BatchPool;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.Tuning;
import org.junit.jupiter.api.Test;

/// A hundred banks each send less than their own limit, and together more than a member keeps. None of it can be
/// ordered, so it stays.
class FloodingBanksTest {
    private static final int HONEST = 3;
    private static final int FLOODING = 100;
    private static final int TRANSFERS_EACH = 4000;

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .standbys(0)
            .watchers(0)
            .banks(HONEST + FLOODING)
            .tuned(Tuning::withoutTurns)
            .start();
    private long floodedBytes;
    private long mostPooledBytes;

    @Test
    void floodsShareOneBoundAndTakeNothingFromALargeBankOrAQuietOne() {
        List<RogueGateway> rogues = consortium.banks().stream()
                .skip(HONEST)
                .map(consortium::turnRogue)
                .toList();
        SimBank large = consortium.bank(0);
        SimBank quiet = consortium.bank(1);
        RogueGateway oneSided = consortium.turnRogue(consortium.bank(2));
        consortium.runFor(ofMillis(200));
        while (floodedBytes < BatchPool.MAX_HEAP_BYTES) flood(rogues, ofMillis(10));
        Duration from = consortium.now();
        long view = consortium.view();

        var busy = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(List.of(large), 50_000);
        var calm = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(List.of(quiet), 50);
        Batch fetched = batchAfter(consortium.chain().headOf(oneSided.bank()), oneSided);
        oneSided.submit(fetched, List.of(consortium.leader()));
        for (int round = 0; round < 8; round++) flood(rogues, ofMillis(50));
        busy.stop();
        calm.stop();
        Duration to = consortium.now();
        consortium.runFor(ofMillis(300));

        assertTrue(mostPooledBytes > BatchPool.MAX_HEAP_BYTES * 0.95, "the pools held only " + mostPooledBytes);
        assertTrue(mostPooledBytes <= BatchPool.MAX_HEAP_BYTES, "a pool held " + mostPooledBytes);
        assertTrue(busy.paymentsOf(large).size() > 19_000
                && busy.pending().isEmpty()
                && calm.pending().isEmpty());
        for (Duration longest : List.of(busy.waitAt(1, large, from, to), calm.waitAt(1, quiet, from, to)))
            assertTrue(longest.toMillis() < 200, "a payment waited " + longest);
        consortium
                .within(ofSeconds(1))
                .await(
                        "the batch that only the leader had",
                        () -> consortium.chain().headOf(oneSided.bank()).batch().equals(fetched.hash()));
        assertEquals(view, consortium.view());
    }

    private void flood(List<RogueGateway> rogues, Duration pause) {
        for (RogueGateway rogue : rogues) {
            Batch batch = batchAfter(new ChainHead(1000 + floodedBytes, Hash.ZERO, Hash.ZERO), rogue);
            rogue.submit(batch, consortium.members());
            floodedBytes += batch.sizeBytes();
        }
        consortium.runFor(pause);
        for (SimNode member : consortium.members())
            mostPooledBytes =
                    Math.max(mostPooledBytes, member.replica().orderingReport().pooledBytes());
    }

    private Batch batchAfter(ChainHead head, RogueGateway rogue) {
        var operations = new OperationsBuilder(rogue.bank());
        for (int i = 0; i < TRANSFERS_EACH; i++) operations.transfer(1, i, 0, 1, 1);
        return Batch.after(
                head, consortium.domain(), rogue.key(), rogue.bank(), operations.bytes(), operations.count());
    }
}
