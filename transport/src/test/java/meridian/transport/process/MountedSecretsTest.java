package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountedSecretsTest {
    @Test
    void aGroupIsTheProcesssOwnOnlyIfNoOtherUserIsInIt() {
        var own = new OwnGroups(
                1000,
                Set.of(1000L, 100L, 44L, 2000L),
                List.of("root:x:0:0::/root:/bin/sh", "meridian:x:1000:1000::/:/bin/sh", "guest:x:1001:100::/:/bin/sh"),
                List.of("meridian:x:1000:root", "users:x:100:meridian", "certs:x:44:meridian,guest", "empty:x:50:"));
        assertTrue(own.isAloneIn(1000));
        assertTrue(own.isAloneIn(2000), "a group that only the orchestrator knows");
        assertFalse(own.isAloneIn(100), "another user's main group");
        assertFalse(own.isAloneIn(44), "it lists another user");
        assertFalse(own.isAloneIn(50), "the process is not in it");
    }

    @Test
    void aReadOnlySecretOfTheProcesssOwnGroupIsTakenAndAnythingWiderIsNot(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("token"), "secret\n");
        assumeTrue(OwnGroups.ofThisProcess().isAloneIn((int) Files.getAttribute(file, "unix:gid")));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        assertEquals("secret", SecretFiles.read(file));

        for (String mode : List.of("r--r--r--", "r--rw----", "rw-r-----")) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
            assertEquals(
                    "exposed_secret",
                    assertThrows(StartupException.class, () -> SecretFiles.read(file))
                            .code());
        }
    }
}
