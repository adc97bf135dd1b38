package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Path;
import meridian.transport.process.Disks.Volume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DisksTest {
    @ParameterizedTest
    @CsvSource({
        "ext4, /dev/sda1, xfs, /dev/sdb1, true",
        "ext4, /dev/sda1, nfs4, vault:/backups, true",
        "ext4, /dev/sda1, tmpfs, shm, false",
        "ext4, /dev/sda1, overlay, overlay, false",
        "btrfs, /dev/sda1, btrfs, /dev/sda1, false",
        "btrfs, /dev/sda1, btrfs, /dev/sdb1, true",
        "zfs, tank/data, zfs, tank/backups, false",
        "zfs, tank/data, zfs, vault/data, true"
    })
    void twoFileSystemsAreNotAlwaysTwoDisks(
            String type, String source, String otherType, String otherSource, boolean areApart) {
        var one = new Volume(1, type, source);
        var other = new Volume(2, otherType, otherSource);
        assertEquals(areApart, one.isApartFrom(other));
        assertEquals(areApart, other.isApartFrom(one));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStoreInMemoryOutlivesNoDisk(@TempDir Path data) throws IOException {
        assertFalse(FolderStore.in(Path.of("/dev/shm")).outlivesDiskOf(data));
        assertFalse(FolderStore.in(data).outlivesDiskOf(data));
    }
}
