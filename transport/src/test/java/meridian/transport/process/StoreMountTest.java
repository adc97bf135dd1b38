package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMountTest {
    @Test
    void aNewMachineWaitsForAFileSystemThatItIsSetToMount(@TempDir Path dir) throws IOException {
        Path folder = Files.createDirectory(dir.resolve("old blocks")).toRealPath();
        String line = "/dev/sdb " + folder.toString().replace(" ", "\\040") + " xfs nofail 0 0\n";
        String root = "/dev/sdc /boot xfs defaults 0 0\n";
        var tables = new StoreMount.Tables(dir.resolve("planned"), Files.writeString(dir.resolve("present"), root));
        var mount = new StoreMount(folder, dir.resolve("data"), tables);

        Files.writeString(tables.planned(), root + "#" + line);
        assertTrue(mount.isMounted());
        Files.writeString(tables.planned(), root + line);
        assertFalse(mount.isMounted());
        Files.writeString(tables.present(), root + line);
        assertTrue(mount.isMounted());
    }
}
