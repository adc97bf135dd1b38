package meridian.transport.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Another process is in the middle of its login.
class SlowLoginTest {
    private static final String TOKEN = "slow";

    @TempDir
    private Path dir;

    /// Its token takes `arguments[1]` seconds to refuse the PIN of the file `arguments[0]`.
    static final class OtherProcess {
        private OtherProcess() {}

        static void main(String[] arguments) throws DeviceException {
            new Login(TOKEN).attempt(Path.of(arguments[0]), () -> "stale", _ -> {
                System.out.println("trying");
                LockSupport.parkNanos(
                        Duration.ofSeconds(Long.parseLong(arguments[1])).toNanos());
                throw new DeviceException("C_Login", 0xA0);
            });
        }
    }

    @Test
    void aPinThatIsRefusedSlowlyIsStillTriedOnce() throws IOException {
        Process other = otherInItsLogin(6);
        try {
            assertThrows(
                    DeviceException.class,
                    () -> new Login(TOKEN).attempt(dir.resolve("pin"), () -> "stale", _ -> fail("a second try")));
        } finally {
            other.destroyForcibly();
        }
    }

    @Test
    void aLoginThatHasLongHungKeepsNobodyOut() throws Exception {
        Process other = otherInItsLogin(600);
        try (var files = Files.list(dir)) {
            for (Path file : files.toList()) Files.setLastModifiedTime(file, FileTime.fromMillis(0));
            var isIn = new AtomicBoolean();
            new Login(TOKEN).attempt(dir.resolve("pin"), () -> "right", _ -> isIn.set(true));
            assertTrue(isIn.get() && other.isAlive());
        } finally {
            other.destroyForcibly();
        }
    }

    private Process otherInItsLogin(int seconds) throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherProcess.class.getName(),
                        Files.createFile(dir.resolve("pin")).toString(),
                        Integer.toString(seconds))
                .start();
        assertEquals("trying", other.inputReader(UTF_8).readLine());
        return other;
    }
}
