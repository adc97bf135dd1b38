package meridian.cli.evidence;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.node.platform.FileDisk;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Parameters;
import meridian.replica.follower.Checkpoint;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.port.Disk;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.ArchiveRig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditRunTest {
    private static final OpeningBalances BALANCES = OpeningBalances.generated(7, 70, 1_000_000);

    private final Workbench bench = new Workbench(1, 7, BALANCES, Parameters.defaults(), Parallel.ONE_THREAD);
    private final EpochChain epochs = EpochChain.of(bench.genesis(), Workbench.SCHEME);
    private final Disk disk = new Volume(new Dice(1)).disk();
    private ArchiveRig rig = new ArchiveRig(bench.genesis(), disk, null);

    @Test
    void aHistoryThatEndsWithoutARootOverTheBalancesIsResumedFromTheLastThatHasOne(@TempDir Path folder) {
        store(bench.openings(), true);
        store(payments(1), true);
        store(payments(1500), true);
        assertFalse(bench.ledger().isRooted());
        var checkpoint = new Checkpoint(FileDisk.at(folder));

        String verdict = audit(atGenesis(), checkpoint);
        Ledger resumed = requireNonNull(checkpoint.load(epochs, Parallel.ONE_THREAD));
        assertEquals(2, resumed.height());
        assertEquals(verdict, audit(resumed, checkpoint));
    }

    @Test
    void noHeightIsCalledSoundWithoutACertificate() {
        store(bench.openings(), false);
        assertThrows(CommandFailure.class, () -> audit(atGenesis(), null));
        store(payments(1), true);
        store(payments(1), false);
        assertTrue(audit(atGenesis(), null).startsWith("Heights 1 to 2 are sound"));
    }

    enum Harm {
        FLIPPED_BIT,
        SPOILT_HEADER,
        LOST_FILE
    }

    @ParameterizedTest
    @CsvSource({"FLIPPED_BIT,false", "SPOILT_HEADER,false", "LOST_FILE,false", "FLIPPED_BIT,true", "SPOILT_HEADER,true"
    })
    void damageToTheNewestBlocksIsNotTheEndOfTheHistory(Harm harm, boolean isIndexed) {
        store(bench.openings(), true);
        for (int i = 0; i < 20; i++) store(payments(1), true);
        rig.store.sync();
        Disk blocks = disk.folder("blocks");
        String newest = blocks.list().getLast();
        if (isIndexed) rig = new ArchiveRig(bench.genesis(), disk, null);
        assertTrue(audit(atGenesis(), null).startsWith("Heights 1 to 21 are sound"));

        if (harm == Harm.LOST_FILE) blocks.delete(newest);
        else
            flip(
                    blocks.open(newest),
                    harm == Harm.SPOILT_HEADER ? 0 : blocks.open(newest).size() - 9);

        for (int start = 0; start < 2; start++) {
            rig = new ArchiveRig(bench.genesis(), disk, null);
            var failure = assertThrows(CommandFailure.class, () -> audit(atGenesis(), null));
            assertTrue(String.valueOf(failure.getMessage()).contains("is damaged"), failure.getMessage());
        }
    }

    private static void flip(Disk.File file, long offset) {
        var held = ByteBuffer.allocate(1);
        file.read(offset, held);
        file.write(offset, ByteBuffer.wrap(new byte[] {(byte) (held.get(0) ^ 1)}));
    }

    private String audit(Ledger from, @Nullable Checkpoint checkpoint) {
        return new AuditRun(rig.store, rig.archive, from, Parallel.ONE_THREAD, checkpoint).toTheEnd(false);
    }

    private Ledger atGenesis() {
        return Ledger.open(bench.genesis(), Workbench.SCHEME, BALANCES, Parallel.ONE_THREAD);
    }

    private ExecutedBlock payments(int count) {
        long height = bench.ledger().height();
        var transfers = IntStream.range(0, count)
                .mapToObj(i -> new Operation.Transfer(new UUID(height, i), new AccountId(0, 1), new AccountId(1, 1), 1))
                .toList();
        return bench.execute(List.of(bench.batch(0, transfers)));
    }

    private void store(ExecutedBlock block, boolean isCertified) {
        var certificate = isCertified ? bench.certify(block.commit()) : null;
        rig.store.append(epochs, List.of(new StoredBlock(block.block(), block.results(), certificate)));
    }
}
