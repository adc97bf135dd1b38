package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import meridian.transport.process.FolderLock;
import meridian.transport.process.KeyFile;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class ProcessFilesTest {
    private static void assertRefused(String code, Executable action) {
        assertEquals(code, assertThrows(StartupException.class, action).code());
    }

    @Test
    void aKeyIsForItsOwnerAloneAndIsNeverOverwritten(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("identity.key");
        var key = KeyFile.create(file).key();
        assertRefused("bad_secret_file", () -> KeyFile.create(file));
        assertEquals(key, KeyFile.read(file).key());

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        assertRefused("exposed_secret", () -> KeyFile.read(file));
    }

    @Test
    void aDataFolderHasOneUserAtATime(@TempDir Path folder) {
        try (var _ = FolderLock.acquire(folder.resolve("data"))) {
            assertRefused("data_in_use", () -> FolderLock.acquire(folder.resolve("data")));
        }
        FolderLock.acquire(folder.resolve("data")).close();
    }

    @Test
    void settingsOfAnotherVersionAreRefused(@TempDir Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("node.json"), "{\"format\": \"meridian-node/2\"}");
        assertRefused("bad_settings", () -> new SettingsFile(file).read("meridian-node/1", (json, _) -> json));
    }

    @Test
    void aPeersTextCannotForgeALogRecord() {
        String hostile = "x\"}\n{\"level\":\"error\"";
        String line = new JsonLog("core-1").format(new LogRecord(Level.WARNING, hostile));
        assertEquals(1, line.lines().count());
        assertEquals(hostile, JsonMapper.shared().readTree(line).path("message").stringValue());
    }
}
