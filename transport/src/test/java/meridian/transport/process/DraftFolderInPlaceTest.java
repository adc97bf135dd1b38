package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A backup may go to a fresh volume, whose root exists and cannot be renamed.
class DraftFolderInPlaceTest {
    @TempDir
    Path volume;

    @Test
    void anEmptyFolderIsFilledInPlaceAndOnlyOnce() throws IOException {
        Files.createDirectory(volume.resolve("lost+found"));
        try (var draft = DraftFolder.of(volume)) {
            Files.writeString(
                    Files.createDirectory(draft.path().resolve("blocks")).resolve("1"), "one");
            draft.publish();
        }
        assertEquals(Set.of("blocks", "lost+found"), Set.of(volume.toFile().list()));
        assertEquals("one", Files.readString(volume.resolve("blocks/1")));
        assertThrows(StartupException.class, () -> DraftFolder.of(volume));
    }

    @Test
    void aFailureLeavesItEmpty() throws IOException {
        try (var draft = DraftFolder.of(volume)) {
            Files.writeString(draft.path().resolve("half"), "ha");
        }
        assertEquals(Set.of(), Set.of(volume.toFile().list()));
    }

    @Test
    void whatACrashLeftOnItsWayUpIsFinished() throws IOException {
        Files.writeString(volume.resolve("first"), "1");
        Files.writeString(
                Files.createDirectory(volume.resolve(".meridian-whole")).resolve("second"), "2");
        assertThrows(StartupException.class, () -> DraftFolder.of(volume));
        assertEquals(Set.of("first", "second"), Set.of(volume.toFile().list()));
    }
}
