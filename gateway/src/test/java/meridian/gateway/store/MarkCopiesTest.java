package meridian.gateway.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.letter.Note;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// No copy of the inbox's mark may hide a credit that is unacknowledged.
class MarkCopiesTest {
    private static final Mark OWN = new Mark(70, 3, 0);
    private static final Mark LATER = new Mark(900, 0, 0);

    @TempDir
    Path dir;

    @Test
    void anotherBanksMarkIsNotBelieved() throws IOException {
        assertTrue(spoolOf("A", "one").putMark(OWN).join());
        assertTrue(spoolOf("B", "one").putMark(LATER).join());

        Files.copy(dir.resolve("one/mark-B"), dir.resolve("one/mark-A"), REPLACE_EXISTING);
        assertEquals(OWN, spoolOf("A", "one").mark());
        Files.copy(dir.resolve("one/copy-of-mark-B"), dir.resolve("one/copy-of-mark-A"), REPLACE_EXISTING);
        assertEquals(Mark.ALL_OWED, spoolOf("A", "one").mark());
    }

    @Test
    void aNewDataFolderTakesItsOwnBanksMarkFromTheBackupStore() throws IOException {
        Path stored = shelved(OWN);
        DurableFiles.deleteTree(dir.resolve("one"));
        assertEquals(OWN, spoolOf("A", "one").mark());

        Files.copy(stored, stored.resolveSibling("B.mark"));
        assertNull(spoolOf("B", "one").mark());
    }

    @Test
    void aDamagedCopyInTheStoreIsNotBelieved() throws IOException {
        Path stored = shelved(OWN);
        byte[] sound = Files.readAllBytes(stored);
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            Files.write(stored, flipped);
            assertNull(spoolOf("A", "two").mark());
        }
    }

    @Test
    void aGatewayThatIsBehindLeavesALaterMarkInTheStore() throws IOException {
        var _ = shelved(LATER);
        var _ = shelved(OWN);
        assertEquals(LATER, spoolOf("A", "two").mark());
    }

    private Path shelved(Mark mark) throws IOException {
        FolderSpool spool = spoolOf("A", "one");
        assertTrue(spool.putMark(mark).join());
        spool.shelveMark();
        return dir.resolve("store/letters/A.mark");
    }

    private FolderSpool spoolOf(String bank, String folder) throws IOException {
        Path data = Files.createDirectories(dir.resolve(folder));
        var shelf = new LetterShelf(
                FolderStore.madeOnDemand(dir.resolve("store")),
                "letters/" + bank,
                new SaltKeys(List.of(Hash.ZERO)),
                () -> true);
        return new FolderSpool(
                data.resolve("letters"),
                data.resolve("mark-" + bank),
                shelf,
                _ -> {},
                _ -> false,
                () -> Note.UNNAMED_DISK);
    }
}
