package meridian.testkit.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.History;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Parameters;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;

/// What only a long history meets, with made-up empty blocks.
class LongHistoryTest {
    private static final long PAGE = 1 << 22;
    private static final Genesis GENESIS = new Workbench(
                    1, 7, OpeningBalances.generated(7, 7, 1), Parameters.defaults(), Parallel.ONE_THREAD)
            .genesis();

    private final Dice dice = new Dice(4);
    private final Volume volume = new Volume(dice.fork());
    private final SimBucket bucket = new SimBucket(dice.fork());

    @Test
    void theDiskStaysFlatAcrossPagesAndGapsAndAWipedNodeFindsEveryPage() {
        var rig = new ArchiveRig(GENESIS, volume.disk(), bucket.clientOf(null));
        long mostBytes = 0;
        for (long page = 1; page <= 8; page++) {
            for (List<StoredBlock> some : List.of(blocks(page * PAGE - 90, 95), blocks(page * PAGE + 1000, 3))) {
                some.forEach(block -> rig.store.log().append(block.encoded()));
                mostBytes = Math.max(mostBytes, rig.run(4).upkeep.status().localBytes());
            }
        }
        // Once it has settled. Four of the log's files make a segment, and a short run before a gap may hold back six
        // segments.
        assertTrue(mostBytes < 7 * 4 * 6000, mostBytes + " bytes");

        var wiped = new ArchiveRig(GENESIS, new Volume(dice.fork()).disk(), bucket.clientOf(null)).run(1);
        for (long page = 1; page <= 4; page++) {
            assertTrue(wiped.store.holdings().ranges().contains(new HeightRange(page * PAGE - 90, page * PAGE + 4)));
            assertEquals(
                    95,
                    wiped.archive
                            .blocks()
                            .read(page * PAGE - 90, Long.MAX_VALUE, 1 << 20)
                            .size());
        }
    }

    @Test
    void blocksOfAnotherHistoryDoNotFitBesideSealedOnes() {
        var rig = new ArchiveRig(GENESIS, volume.disk(), null);
        List<StoredBlock> chain = blocks(PAGE - 100, 120);
        chain.subList(10, 100).forEach(block -> rig.store.log().append(block.encoded()));
        blocks(2 * PAGE, 20).forEach(block -> rig.store.log().append(block.encoded()));
        rig.run(3);
        rig.store.log().prune(Long.MAX_VALUE, 0);

        assertTrue(rig.store.fitsBetweenNeighbours(chain.subList(0, 10)));
        assertFalse(rig.store.fitsBetweenNeighbours(blocks(PAGE - 100, 10)));
        assertTrue(rig.store.fitsBetweenNeighbours(chain.subList(100, 120)));
        assertFalse(rig.store.fitsBetweenNeighbours(blocks(PAGE, 10)));
    }

    @Test
    void theIndexOfALogThatDropsItsBlocksDoesNotGrow() {
        var log = new BlockLog(volume.disk(), 1, dice);
        List<StoredBlock> chain = blocks(1, 4500);
        for (StoredBlock block : chain) {
            log.append(block.encoded());
            log.prune(block.height() - 5, 0);
        }
        log.sync();
        volume.loseAllUnsynced();

        assertTrue(volume.disk().folder("block-index").list().size() <= 2);
        assertEquals(List.of(new HeightRange(4496, 4500)), new BlockLog(volume.disk(), 1, dice).ranges());
    }

    private List<StoredBlock> blocks(long first, int count) {
        var none = new TreeRoot(0, Hash.ZERO);
        var history = new History(first, Collections.nCopies(Long.bitCount(first), Hash.of(dice.bytes(Hash.BYTES))));
        var blocks = new ArrayList<StoredBlock>();
        for (long height = first; height < first + count; height++) {
            Block block = Block.of(1, 1, height, Hash.ZERO, 0, List.of(), List.of());
            var commit = new Commit(1, height, 0, block.hash(), Hash.ZERO, Hash.ZERO, history.root(), null);
            var feeds = new FeedResults(Effects.NONE, List.of());
            var results = new BlockResults(commit, history, new ResultsSummary(none, none, none), List.of(), feeds);
            blocks.add(new StoredBlock(block, results, null));
            history = history.with(commit);
        }
        return blocks;
    }
}
