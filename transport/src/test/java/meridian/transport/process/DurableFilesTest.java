package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Watches the real syncs, through the JVM's flight recorder.
class DurableFilesTest {
    private interface Change {
        void make() throws IOException;
    }

    @TempDir
    Path root;

    @Test
    void aNewKeyIsSyncedBeforeItTakesItsNameAndThenItsFolder() throws IOException {
        assertEquals(List.of("key.next.new", ""), syncsOf(() -> KeyFile.create(root.resolve("key.next"))));
    }

    @Test
    void aDraftThatACrashLeftStopsNoSecondTryAndLendsItNoPermissions() throws IOException {
        Path key = root.resolve("key");
        Path draft = Files.writeString(DurableFiles.draftOf(key), "half of a longer secret");
        SecretFiles.create(key, "first");

        assertThrows(StartupException.class, () -> SecretFiles.create(key, "second"));
        assertEquals("first", SecretFiles.read(key));
        assertFalse(Files.exists(draft));
    }

    @Test
    void everyFolderThatGainsANameIsSynced() throws IOException {
        assertEquals(List.of("backups", ""), syncsOf(() -> SecretFiles.createFolder(root.resolve("backups/monday"))));
    }

    @Test
    void aReplacementIsSyncedBeforeItTakesTheName() throws IOException {
        assertEquals(List.of("file.new", ""), syncsOf(() -> DurableFiles.replace(root.resolve("file"), new byte[1])));
    }

    @Test
    void aLinkIsFollowedExceptWhereOthersMayHaveAimedIt() throws IOException {
        Path target = Files.createDirectory(root.resolve("vault")).resolve("key");
        Path link = Files.createSymbolicLink(root.resolve("link"), Path.of("vault/key"));

        assertEquals(List.of("vault/key.new", "vault"), syncsOf(() -> DurableFiles.replace(link, new byte[1])));
        DurableFiles.replaceAmongOthers(link, new byte[2]);

        assertEquals(List.of(1L, 2L), List.of(Files.size(target), Files.size(link)));
    }

    @Test
    void copiesMovesAndDeletionsSyncTheFoldersThatTheyChange() throws IOException {
        Path file = Files.createFile(root.resolve("file"));
        Path inner = Files.createDirectory(root.resolve("inner"));

        assertEquals(List.of("inner/copy", "inner"), syncsOf(() -> DurableFiles.copy(file, inner.resolve("copy"))));
        assertEquals(List.of("inner", ""), syncsOf(() -> DurableFiles.move(file, inner.resolve("moved"))));
        assertEquals(List.of("inner"), syncsOf(() -> DurableFiles.delete(inner.resolve("moved"))));
    }

    private List<String> syncsOf(Change change) throws IOException {
        Path events = root.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            change.make();
            recording.stop();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(root))
                .map(path -> root.relativize(path).toString())
                .toList();
    }
}
