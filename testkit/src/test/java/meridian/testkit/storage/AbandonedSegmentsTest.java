package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node's disk was lost after a fork, and the fork had lasted long enough for blocks of it to be stored.
class AbandonedSegmentsTest {
    private static final int HEIGHTS = 100;

    private final Dice dice = new Dice(1);
    private final ObjectStore store = new SimBucket(dice.fork()).clientOf(null);
    private final Genesis genesis = newBench().genesis();

    @Test
    void anEmptiedNodeTakesNoSegmentOfItsOldBranchBackFromItsStore() {
        nodeWith(branch(1, 1), 1).run(4);
        ArchiveRig emptied = nodeWith(branch(1, 2), 10).run(2);

        assertTrue(emptied.archive.blocks().read(9) == null, "it serves a block of the abandoned branch");
    }

    @ParameterizedTest
    @ValueSource(ints = {37, 45, 51})
    void itKeepsAllThatBothBranchesShareOnceItsOwnBlocksReachDownToThat(int lastShared) {
        nodeWith(branch(lastShared, 1), 1).run(4);
        List<StoredBlock> kept = branch(lastShared, 2);
        ArchiveRig emptied = nodeWith(kept, 70).run(2);
        assertEquals(
                List.of(new HeightRange(70, HEIGHTS)), emptied.store.holdings().ranges());
        assertTrue(emptied.upkeep.awaitsBlocksAbove());

        emptied.store.backfill(kept.subList(lastShared, 69));

        List<byte[]> records = kept.stream().map(StoredBlock::encoded).toList();
        emptied.run(4).assertHolds(records);
        assertFalse(emptied.upkeep.awaitsBlocksAbove());
        nodeWith(kept, 60).run(4).assertHolds(records);
    }

    private ArchiveRig nodeWith(List<StoredBlock> branch, int firstHeld) {
        var rig = new ArchiveRig(genesis, new Volume(dice.fork()).disk(), store);
        rig.store.append(rig.store.epochs(), branch.subList(firstHeld - 1, HEIGHTS));
        return rig;
    }

    private static List<StoredBlock> branch(long lastShared, long amount) {
        Workbench bench = newBench();
        var blocks = new ArrayList<StoredBlock>();
        for (ExecutedBlock block = bench.openings(); blocks.size() < HEIGHTS; ) {
            blocks.add(new StoredBlock(block.block(), block.results(), bench.certify(block.commit())));
            long height = block.commit().height();
            var transfer = new Operation.Transfer(
                    new UUID(0, height), new AccountId(0, 1), new AccountId(1, 1), height < lastShared ? 1 : amount);
            block = bench.execute(List.of(bench.batch(0, List.of(transfer))));
        }
        return blocks;
    }

    private static Workbench newBench() {
        return new Workbench(
                1, 7, OpeningBalances.generated(7, 70, 10_000), Parameters.defaults(), Parallel.ONE_THREAD);
    }
}
