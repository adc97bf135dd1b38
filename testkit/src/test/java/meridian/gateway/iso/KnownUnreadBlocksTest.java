package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// No archive gives the blocks of release 1.0.0.
class KnownUnreadBlocksTest {
    @Test
    @KnownBug("it is still searched for")
    void aNewTransactionWithNoUetrIsCleared(@TempDir Path dir) throws InterruptedException {
        var asked = new CountDownLatch(1);
        var stopped = new CountDownLatch(1);
        var unsealed = UnsealedTransfers.in(new UnsealedFile(dir.resolve("unsealed"), Hash.ZERO, 0), _ -> {
            asked.countDown();
            stopped.await();
            throw new InterruptedException();
        });
        assertTrue(asked.await(1, TimeUnit.MINUTES));
        var sent = new Instruction(
                Ids.derived("new", 1),
                Hash.ZERO,
                new AccountId(0, 1),
                new AccountId(1, 1),
                700,
                Operation.NO_DEADLINE,
                null,
                null,
                "new");

        var guarded = new MovedTwins(unsealed, List.of(sent), _ -> true).guarded(Set.of(), () -> Duration.ofSeconds(2));
        stopped.countDown();

        assertEquals(1, guarded.cleared(), "it is still searched for");
    }
}
