package meridian.transport.device;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginTest {
    @Test
    void aStalePinIsTriedOnceHoweverManyFilesHoldItAndAgainOnceOneIsWritten(@TempDir Path dir) throws Exception {
        var login = new Login("token");
        var tries = new AtomicInteger();
        Login.Token token = _ -> {
            if (tries.incrementAndGet() == 1) throw new DeviceException("C_Login", 0xA0);
        };
        for (String bank : List.of("alder", "birch", "cedar")) {
            Path file = Files.createFile(dir.resolve(bank));
            assertThrows(DeviceException.class, () -> login.attempt(file, () -> "1234", token));
        }
        assertEquals(1, tries.get());

        Files.setLastModifiedTime(dir.resolve("birch"), FileTime.fromMillis(1000));
        login.attempt(dir.resolve("birch"), () -> "1234", token);
        login.attempt(dir.resolve("alder"), () -> "1234", token);
        assertEquals(3, tries.get());
    }

    @Test
    void aFileThatIsWrittenAgainCostsOneTryHoweverManyProcessesWatchIt(@TempDir Path dir) throws Exception {
        Path file = Files.createFile(dir.resolve("pin"));
        var processes = List.of(new Login("shared"), new Login("shared"), new Login("shared"));
        var tries = new AtomicInteger();
        Login.Token refusing = _ -> {
            tries.incrementAndGet();
            throw new DeviceException("C_Login", 0xA0);
        };
        for (int writes = 1; writes <= 2; writes++) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * writes));
            for (Login login : processes)
                assertThrows(DeviceException.class, () -> login.attempt(file, () -> "1234", refusing));
            assertEquals(writes, tries.get());
        }

        Files.setLastModifiedTime(file, FileTime.fromMillis(3000));
        for (Login login : processes) login.attempt(file, () -> "1234", _ -> {});
        new Login("shared").attempt(file, () -> "1234", _ -> {});
    }

    @Test
    void aRefusalOutlastsTheProcessInItsDataFolderIfThePinsOwnTakesNoFile(@TempDir Path data) throws Exception {
        RefusedPins.keepIn(data);
        Path pinFile = Files.createFile(data.resolve("no-folder")).resolve("pin");
        var tries = new AtomicInteger();
        Login.Token token = pin -> {
            tries.incrementAndGet();
            if (pin.equals("stale")) throw new DeviceException("C_Login", 0xA0);
        };
        for (int start = 0; start < 3; start++)
            assertThrows(DeviceException.class, () -> new Login("token").attempt(pinFile, () -> "stale", token));
        new Login("token").attempt(pinFile, () -> "right", token);
        assertEquals(2, tries.get());
    }
}
