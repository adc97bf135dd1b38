package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A message with one copy in the data folder and one in the backup store.
@Timeout(120)
class ShelvedLettersTest {
    private static final byte[] LETTER = {1, 2, 3};
    private static final Item ITEM = new Item(Side.PAID, 1, new Ticket.Ref(4, 5), 6, LETTER.length);

    private final Path dir;
    private final Path store;
    private final Path file;
    private final Semaphore restoresWanted = new Semaphore(0);
    private FolderSpool spool;

    ShelvedLettersTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        store = Files.createDirectory(dir.resolve("store"));
        file = dir.resolve("letters").resolve(FolderSpool.nameOf(ITEM));
        spool = started();
        assertTrue(spool.restore(() -> {}));
        assertTrue(spool.put(ITEM, LETTER).join());
        assertTrue(spool.shelve(ITEM, LETTER).join());
    }

    @Test
    void oneThatIsDamagedHereComesBackFromTheStore() throws Exception {
        Files.write(file, new byte[1]);
        spool.discard(spool.items(Side.PAID).getFirst());
        restoresWanted.acquire();

        assertTrue(spool.restore(() -> {}));
        assertArrayEquals(LETTER, spool.read(ITEM));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatTheStoreFailedToDeleteDoesNotComeBack(boolean restartsInTheOutage) throws Exception {
        Path away = Files.move(store, dir.resolve("away"));
        if (restartsInTheOutage) {
            spool = started();
            assertFalse(spool.restore(() -> {}));
        }
        spool.remove(ITEM);
        awaitWriter();
        if (!restartsInTheOutage) restoresWanted.acquire();
        Files.move(away, store);

        spool = started();
        assertTrue(spool.restore(() -> {}));
        awaitWriter();
        assertEquals(List.of(), spool.items(Side.PAID));
        assertEquals(List.of(), filesOfTheMessage());
    }

    @Test
    void aDamagedCopyInTheStoreLeavesTheOneHere() throws IOException {
        Files.write(store.resolve("letters").resolve(file.getFileName()), new byte[40]);
        assertFalse(started().restore(() -> {}));
        assertArrayEquals(LETTER, spool.read(ITEM));
    }

    @Test
    void oneThatHasRunOutIsLeftToTheOperator() throws IOException {
        spool.setAside(ITEM);
        spool.remove(ITEM);
        awaitWriter();

        assertEquals(List.of(), spool.items(Side.PAID));
        assertArrayEquals(LETTER, Files.readAllBytes(Path.of(file + ".run-out")));
    }

    /// Items with one `ref` have one writer.
    private void awaitWriter() {
        assertTrue(
                spool.put(new Item(Side.TO, 1, ITEM.ref(), 0, 1), new byte[1]).join());
    }

    private List<Path> filesOfTheMessage() throws IOException {
        try (Stream<Path> all = Files.walk(dir)) {
            return all.filter(each -> each.toString().contains(FolderSpool.nameOf(ITEM)))
                    .toList();
        }
    }

    private FolderSpool started() {
        var shelf = new LetterShelf(FolderStore.in(store), "letters", new SaltKeys(List.of(Hash.ZERO)), () -> true);
        var next = new FolderSpool(
                dir.resolve("letters"), dir.resolve("mark"), shelf, _ -> {}, _ -> false, () -> Note.UNNAMED_DISK);
        next.onNeedToRestore(restoresWanted::release);
        return next;
    }
}
