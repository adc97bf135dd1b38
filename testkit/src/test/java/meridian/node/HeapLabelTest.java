package meridian.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.testkit.ledger.Workbench;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapLabelTest {
    private final Workbench bench =
            new Workbench(1, 4, OpeningBalances.generated(4, 40, 1), Parameters.defaults(), Parallel.ONE_THREAD);

    @Test
    void aNodeStartsOnlyWithRoomForWhatTheBanksMayAdd(@TempDir Path data) throws IOException {
        long founding = HeapLabel.neededMebibytes(data, bench.genesis());
        assertEquals(founding, bench.openings().bound().heapMebibytes());
        HeapLabel.requireRoom(data, bench.genesis(), founding);

        long raised = bench.govern(new Change.SetParameter(Parameter.NEW_ACCOUNTS, 60_000_000))
                .bound()
                .heapMebibytes();
        assertTrue(raised > founding + 2048);
        Files.createFile(data.resolve("heap-" + raised));

        var refusal =
                assertThrows(StartupException.class, () -> HeapLabel.requireRoom(data, bench.genesis(), founding));
        assertEquals("heap_too_small", refusal.code());
        HeapLabel.requireRoom(data, bench.genesis(), raised);
    }
}
