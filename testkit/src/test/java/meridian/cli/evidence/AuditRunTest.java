package meridian.cli.evidence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.storage.ArchiveRig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditRunTest {
    private static final OpeningBalances BALANCES = OpeningBalances.generated(7, 70, 1_000_000);

    private final Workbench bench = new Workbench(1, 7, BALANCES, Parameters.defaults(), Parallel.ONE_THREAD);
    private final EpochChain epochs = EpochChain.of(bench.genesis(), Workbench.SCHEME);
    private final ArchiveRig rig = new ArchiveRig(bench.genesis(), new Volume(new Dice(1)).disk(), null);

    @Test
    void aHistoryThatEndsWithoutARootOverTheBalancesIsResumedFromTheLastThatHasOne(@TempDir Path folder) {
        store(bench.openings(), true);
        store(payments(1), true);
        store(payments(1500), true);
        assertFalse(bench.ledger().isRooted());
        var checkpoint = new AuditCheckpoint(folder);

        String verdict = audit(atGenesis(), checkpoint);
        Ledger resumed = checkpoint.load(epochs, Parallel.ONE_THREAD).orElseThrow();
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

    private String audit(Ledger from, @Nullable AuditCheckpoint checkpoint) {
        return new AuditRun(rig.store, rig.archive, from, Parallel.ONE_THREAD, checkpoint).toTheEnd();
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
