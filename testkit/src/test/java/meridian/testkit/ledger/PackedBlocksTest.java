package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.packing.PackedBlocks;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedBlocksTest {
    @ParameterizedTest
    @ValueSource(ints = {1, FourthRules.VERSION, FifthRules.VERSION})
    void everyKindOfBlockIsPackedAndComesBackByteForByte(int rules) {
        var busy = new BusyLedger(rules, 5).run(150);
        Workbench bench = busy.bench;
        Batch repeated = bench.batch(1, List.of(new Operation.Cancel(new UUID(-1, -1))));
        busy.blocks.add(bench.execute(List.of(repeated, repeated)));
        busy.blocks.add(bench.execute(List.of(repeated, bench.opening(1))));
        busy.blocks.add(bench.admitBank());
        List<byte[]> records = busy.blocks.stream()
                .map(block -> recordOf(block, block.height() % 3 == 0 ? bench : null))
                .toList();

        for (int size : List.of(1, 7, records.size())) {
            for (int from = 0; from < records.size(); from += size) {
                List<byte[]> part = records.subList(from, Math.min(records.size(), from + size));
                byte[] frame = PackedBlocks.pack(part);
                assertTrue(PackedBlocks.isPacked(frame), "the frame from height " + (from + 1));
                assertHolds(part, frame);
            }
        }
    }

    @Test
    void recordsThatBreakTheRulesAreKeptAsTheyAre() {
        var random = new SplittableRandom(6);
        List<byte[]> sound = new BusyLedger(6)
                .run(8).blocks.stream().map(block -> recordOf(block, null)).toList();
        for (int round = 0; round < 400; round++) {
            List<byte[]> records = sound.stream().map(byte[]::clone).toList();
            byte[] victim = records.get(random.nextInt(records.size()));
            victim[random.nextInt(victim.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            assertArrayEquals(
                    records.toArray(),
                    PackedBlocks.unpack(PackedBlocks.pack(records)).toArray());
        }
        List<byte[]> withGap = List.of(sound.get(1), sound.get(3));
        byte[] frame = PackedBlocks.pack(withGap);
        assertFalse(PackedBlocks.isPacked(frame));
        assertHolds(withGap, frame);
    }

    /// Blocks and batches as small as at 20,000 transfers a second, with nothing in the ids or accounts to exploit.
    @Test
    void aTransferTakesAtMostFiftyBytes() {
        var random = new SplittableRandom(7);
        int banks = 30;
        long accounts = 10_000;
        var balances = OpeningBalances.generated(banks, banks * accounts, 1_000_000_000);
        var bench = new Workbench(7, banks, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        bench.openings();
        var records = new ArrayList<byte[]>();
        for (int block = 0; block < 80; block++) {
            var batches = new ArrayList<Batch>();
            while (batches.size() < 20) {
                int bank = random.nextInt(banks);
                var builder = new OperationsBuilder(bank, 5);
                for (int i = 0; i < 5; i++) {
                    long payee = AccountId.key(random.nextInt(banks), 1 + random.nextLong(accounts));
                    builder.transfer(
                            random.nextLong(),
                            random.nextLong(),
                            1 + random.nextLong(accounts),
                            payee,
                            1 + random.nextInt(10_000));
                }
                batches.add(bench.batch(bank, builder.bytes(), 5));
            }
            records.add(recordOf(bench.execute(batches), bench));
        }
        double bytes = PackedBlocks.pack(records).length / (80.0 * 20 * 5);
        assertTrue(bytes <= 50, bytes + " bytes");
    }

    private static void assertHolds(List<byte[]> records, byte[] frame) {
        assertArrayEquals(records.toArray(), PackedBlocks.unpack(frame).toArray());
        IntStream.rangeClosed(0, BusyLedger.BANKS)
                .forEach(bank -> assertEquals(
                        records.stream()
                                .flatMap(record -> new OpenBlock(record).batchesOf(bank).stream())
                                .toList(),
                        PackedBlocks.batchesOf(bank, frame)));
        records.forEach(PackedBlocksTest::assertReadersGetTheSameTogetherAsAlone);
    }

    private static void assertReadersGetTheSameTogetherAsAlone(byte[] record) {
        var shared = new OpenBlock(record).feeds();
        for (var feed : StoredBlock.resultsIn(record).feeds().extended())
            assertEquals(new OpenBlock(record).feeds().sectionOf(feed.bank()), shared.sectionOf(feed.bank()));
    }

    /// @param certifier null for a block without a certificate
    private static byte[] recordOf(ExecutedBlock block, @Nullable Workbench certifier) {
        return new StoredBlock(
                        block.block(), block.results(), certifier == null ? null : certifier.certify(block.commit()))
                .encoded();
    }
}
