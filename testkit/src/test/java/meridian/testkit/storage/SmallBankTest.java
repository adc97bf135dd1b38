package meridian.testkit.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.roster.Parameters;
import meridian.replica.archive.OldBlocks;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;

/// The sealed history of a bank that sends one transfer in every tenth block, beside a large bank.
class SmallBankTest {
    private static final int LARGE = 0;
    private static final int SMALL = 1;
    private static final int BLOCKS = 100;

    private final SplittableRandom random = new SplittableRandom(8);

    private record History(ArchiveRig rig, SimBucket bucket, List<byte[]> records, long sealedHeight) {
        List<Link> storedBatchesOf(int bank) {
            OldBlocks blocks = rig.archive.blocks();
            var links = new ArrayList<Link>();
            for (long height = 1; height <= sealedHeight; ) {
                OldBlocks.Stretch stretch = requireNonNull(blocks.batchesOf(bank, height));
                links.addAll(stretch.batches());
                height = stretch.lastHeight() + 1;
            }
            return links.stream()
                    .filter(link -> link.result().height() <= sealedHeight)
                    .toList();
        }

        List<Link> trueBatchesOf(int bank) {
            return records.stream()
                    .limit(sealedHeight)
                    .flatMap(record -> new OpenBlock(record).batchesOf(bank).stream())
                    .toList();
        }

        long bytesToRebuild(int bank) {
            long before = bucket.readBytes();
            assertEquals(trueBatchesOf(bank), storedBatchesOf(bank));
            return bucket.readBytes() - before;
        }
    }

    @Test
    void itsRebuildReadsNoMoreWhenOthersPayTenTimesAsMuch() {
        History quiet = history(200);
        History busy = history(2000);
        long quietBytes = quiet.bytesToRebuild(SMALL);
        long busyBytes = busy.bytesToRebuild(SMALL);

        assertTrue(busyBytes < 2 * quietBytes, busyBytes + " bytes against " + quietBytes);
        assertTrue(busy.bytesToRebuild(LARGE) > 100 * busyBytes);
    }

    @Test
    void anExtractThatTheStoreHasChangedIsNotServed() {
        History history = history(200);
        byte[] signed = history.trueBatchesOf(SMALL).get(1).encoded();
        byte[] segment = history.bucket.objects().firstEntry().getValue();
        segment[new String(segment, ISO_8859_1).indexOf(new String(signed, ISO_8859_1)) + signed.length / 2] ^= 1;

        OldBlocks.Stretch stretch = requireNonNull(history.rig.archive.blocks().batchesOf(SMALL, 1));
        assertEquals(history.trueBatchesOf(SMALL).subList(0, stretch.batches().size()), stretch.batches());
        assertEquals(1, history.rig.run(1).store.holdings().damageCount());
    }

    /// Segments are of as many blocks whatever the size of the large bank's batches.
    private History history(int transfersOfLargeBatch) {
        var balances = OpeningBalances.generated(4, 4000, 1_000_000_000);
        var bench = new Workbench(8, 4, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        var dice = new Dice(8);
        var bucket = new SimBucket(dice.fork());
        var rig = new ArchiveRig(
                bench.genesis(),
                new Volume(dice.fork()).disk(),
                bucket.clientOf(null),
                ArchiveRig.IDENTITY,
                500 * transfersOfLargeBatch);
        var records = new ArrayList<>(List.of(recordOf(bench.openings(), bench)));
        for (int block = 0; block < BLOCKS; block++) {
            var batches = new ArrayList<>(List.of(batch(bench, LARGE, transfersOfLargeBatch)));
            if (block % 10 == 0) batches.add(batch(bench, SMALL, 1));
            records.add(recordOf(bench.execute(batches), bench));
        }
        records.forEach(rig.store.log()::append);
        rig.store.sync();
        rig.run(10);
        assertNull(rig.store.log().read(BLOCKS / 2), "it has been sealed");
        return new History(
                rig, bucket, records, rig.store.log().ranges().getFirst().first() - 1);
    }

    private Batch batch(Workbench bench, int bank, int transfers) {
        var builder = new OperationsBuilder(bank, transfers);
        for (int i = 0; i < transfers; i++) {
            long payee = AccountId.key(2, 1 + random.nextLong(1000));
            builder.transfer(random.nextLong(), random.nextLong(), 1 + random.nextLong(1000), payee, 1);
        }
        return bench.batch(bank, builder.bytes(), transfers);
    }

    private static byte[] recordOf(ExecutedBlock block, Workbench bench) {
        return new StoredBlock(block.block(), block.results(), bench.certify(block.commit())).encoded();
    }
}
