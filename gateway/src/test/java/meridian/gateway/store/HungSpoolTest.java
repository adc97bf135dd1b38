package meridian.gateway.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungSpoolTest {
    private static final byte[] LETTER = {1};

    @Test
    void aFolderThatHangsHoldsUpNoOtherBanksMessages(@TempDir Path data) throws Exception {
        var thawed = new CountDownLatch(1);
        Spool hung = spoolIn(hangingUntil(thawed), data);
        try {
            for (int i = 0; i < 64; i++) {
                var _ = hung.put(item(i), LETTER);
            }
            assertTrue(spoolIn(data.resolve("sound"), data).put(item(0), LETTER).get(60, SECONDS));
        } finally {
            thawed.countDown();
        }
    }

    private static Path hangingUntil(CountDownLatch thawed) {
        return (Path) Proxy.newProxyInstance(Path.class.getClassLoader(), new Class<?>[] {Path.class}, (_, _, _) -> {
            thawed.await();
            throw new IllegalStateException("the test is over");
        });
    }

    private static Spool spoolIn(Path folder, Path data) {
        var store = FolderStore.madeOnDemand(data.resolve("store"));
        var shelf = new LetterShelf(store, "letters", new SaltKeys(List.of(Hash.ZERO)), () -> true);
        return new FolderSpool(folder, data.resolve("mark"), shelf, _ -> {}, _ -> false, () -> Note.UNNAMED_DISK);
    }

    private static Spool.Item item(int number) {
        return new Spool.Item(Spool.Side.TO, 1, new Ticket.Ref(0, number), 1, LETTER.length);
    }
}
