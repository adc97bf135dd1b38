package meridian.gateway.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.transport.loop.Crew;
import meridian.transport.loop.PoolLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungStoreTest {
    /// More than any pool that is sized by the cores has threads.
    private static final int HUNG_BANKS = 2 * Runtime.getRuntime().availableProcessors() + 64;

    @Test
    void foldersThatHangHoldUpNoOtherBanksMessages(@TempDir Path data) throws Exception {
        var thawed = new CompletableFuture<Boolean>();
        try (var sound = new TableFolder(data.resolve("sound"))) {
            for (int bank = 0; bank < HUNG_BANKS; bank++) {
                Spool hung = spoolOf(() -> {
                    var _ = thawed.join();
                    throw new UnavailableException("the test is over");
                });
                for (int i = 0; i < 2; i++) {
                    var _ = hung.put(Samples.letter(i), Samples.LETTER);
                }
            }
            assertTrue(spoolOf(sound).put(Samples.letter(0), Samples.LETTER).get(60, SECONDS));
        } finally {
            thawed.complete(true);
        }
    }

    private static Spool spoolOf(Tables.Source store) {
        var idle = (StoreUpkeep) Proxy.newProxyInstance(
                StoreUpkeep.class.getClassLoader(), new Class<?>[] {StoreUpkeep.class}, (_, _, _) -> null);
        return new StoredSpool(new PoolLoop(Crew.OF_PROCESS), store, 1, idle);
    }
}
