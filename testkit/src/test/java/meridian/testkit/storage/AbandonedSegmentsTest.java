package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.KnownBug;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;

class AbandonedSegmentsTest {
    private static final int HEIGHTS = 100;

    private final Dice dice = new Dice(1);
    private final ObjectStore store = new SimBucket(dice.fork()).clientOf(null);

    /// Its disk was lost after a fork, and the fork lasted long enough for blocks of it to be stored.
    @Test
    @KnownBug("a block of the abandoned branch")
    void anEmptiedNodeTakesNoSegmentOfItsOldBranchBackFromItsStore() {
        nodeOnBranch(1, 1).run(4);
        ArchiveRig emptied = nodeOnBranch(2, 10).run(2);

        assertTrue(emptied.archive.blocks().read(9) == null, "it serves a block of the abandoned branch");
    }

    private ArchiveRig nodeOnBranch(long amount, long firstHeld) {
        var bench = new Workbench(
                1, 7, OpeningBalances.generated(7, 70, 10_000), Parameters.defaults(), Parallel.ONE_THREAD);
        var rig = new ArchiveRig(bench.genesis(), new Volume(dice.fork()).disk(), store);
        for (ExecutedBlock block = bench.openings(); block.commit().height() <= HEIGHTS; ) {
            long height = block.commit().height();
            var stored = new StoredBlock(block.block(), block.results(), bench.certify(block.commit()));
            if (height >= firstHeld) rig.store.append(rig.store.epochs(), List.of(stored));
            var transfer =
                    new Operation.Transfer(new UUID(0, height), new AccountId(0, 1), new AccountId(1, 1), amount);
            block = bench.execute(List.of(bench.batch(0, List.of(transfer))));
        }
        return rig;
    }
}
