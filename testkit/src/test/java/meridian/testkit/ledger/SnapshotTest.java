package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.Snapshot;
import meridian.replica.ledger.StateAssembler;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private final BusyLedger busy = new BusyLedger(5).run(60);

    @Test
    void aNodeLoadedFromChunksReadUnderTrafficCommitsTheSameEverAfter() {
        for (int level = 0; level <= Manifest.DEFAULT_CHUNK_LEVEL; level++) {
            Snapshot snapshot = busy.ledger().snapshot(level);
            Manifest manifest =
                    Reader.decode(snapshot.manifest().encoded(), in -> Manifest.read(in, busy.bench.domain()));
            var assembler = new StateAssembler(manifest);
            for (int chunk = manifest.chunkCount() - 1; chunk >= 0; chunk--) {
                busy.step();
                assertTrue(assembler.accept(chunk, snapshot.takeChunk(chunk)), "level " + level + ", chunk " + chunk);
            }
            snapshot.close();
            Ledger loaded = assembler.finish(Parallel.ONE_THREAD);
            busy.run(40);
            for (ExecutedBlock block : busy.blocks.subList((int) manifest.height(), busy.blocks.size())) {
                assertEquals(block.results(), loaded.execute(block.block()).results());
            }
        }
    }

    @Test
    void anotherThreadReadsOneHeightWhileExecutionGoesOn() {
        for (int round = 0; round < 100; round++) {
            try (Snapshot snapshot = busy.ledger().snapshot(round % 3)) {
                Manifest manifest = snapshot.manifest();
                var reading = CompletableFuture.supplyAsync(() -> IntStream.range(0, manifest.chunkCount())
                        .allMatch(chunk -> manifest.isChunk(chunk, snapshot.takeChunk(chunk))));
                busy.run(2);
                assertTrue(reading.join());
            }
        }
    }

    @Test
    void aWrongOrMisplacedChunkIsRefusedAndSpoilsNothing() {
        Snapshot snapshot = busy.ledger().snapshot(1);
        Manifest manifest = snapshot.manifest();
        var assembler = new StateAssembler(manifest);
        for (int index = 0; index < manifest.chunkCount(); index++) {
            assertThrows(IllegalStateException.class, () -> assembler.finish(Parallel.ONE_THREAD));
            byte[] chunk = snapshot.takeChunk(index);
            byte[] wrong = chunk.clone();
            wrong[index % wrong.length] ^= 1;
            assertFalse(manifest.isChunk(index, wrong) || assembler.accept(index, wrong));
            assertFalse(assembler.accept(index, Arrays.copyOf(chunk, chunk.length + 1)));
            assertFalse(assembler.accept(-1, chunk) || assembler.accept(manifest.chunkCount(), chunk));
            if (index == 1) assertFalse(assembler.accept(0, chunk) || assembler.accept(2, chunk));
            assertTrue(manifest.isChunk(index, chunk) && assembler.accept(index, chunk));
            assertFalse(assembler.accept(index, wrong));
        }
        assertEquals(
                busy.ledger().summary(), assembler.finish(Parallel.ONE_THREAD).summary());
    }

    @Test
    void theCommitVouchesForEveryByteOfTheManifest() {
        Manifest manifest = busy.ledger().snapshot(1).manifest();

        Tampering.assertEveryByteCounts(
                manifest,
                in -> Manifest.read(in, busy.bench.domain()),
                read -> read.commit().equals(manifest.commit()));
    }

    @Test
    void balancesThatWereReadCanStillBeTakenAsTheyWere() {
        var expected = busy.model.balances();
        var read = new TreeMap<AccountId, Long>();
        var taken = new TreeMap<AccountId, Long>();
        try (Snapshot snapshot = busy.ledger().snapshot(1)) {
            busy.run(15);
            for (int chunk = 0; chunk < snapshot.balanceChunks(); chunk++)
                snapshot.readBalances(chunk, (bank, number, sum, _) -> read.put(new AccountId(bank, number), sum));
            busy.run(15);
            for (int chunk = 0; chunk < snapshot.balanceChunks(); chunk++)
                snapshot.takeBalances(chunk, (bank, number, sum, _) -> taken.put(new AccountId(bank, number), sum));
        }
        assertEquals(expected, read);
        assertEquals(expected, taken);
    }

    @Test
    void anExportListsEveryAccountAtItsHeight() {
        var expected = busy.model.balances();
        var exported = new TreeMap<AccountId, Long>();
        try (Snapshot snapshot = busy.ledger().snapshot(1)) {
            busy.run(30);
            for (int chunk = 0; chunk < snapshot.balanceChunks(); chunk++) {
                snapshot.takeBalances(
                        chunk, (bank, number, balance, _) -> exported.put(new AccountId(bank, number), balance));
            }
        }
        assertEquals(expected, exported);
    }

    @Test
    void aChunkThatIsNoLongerKeptIsNeverGuessed() {
        Snapshot snapshot = busy.ledger().snapshot(0);
        snapshot.takeChunk(0);
        assertThrows(IllegalStateException.class, () -> snapshot.takeChunk(0));
        snapshot.close();
        assertThrows(IllegalStateException.class, () -> snapshot.takeChunk(1));
    }
}
