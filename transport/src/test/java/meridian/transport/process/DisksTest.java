package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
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
        "ext4, /dev/sda1, xfs, /dev/sda2, false",
        "ext4, /dev/sda1, xfs, /dev/unlisted, false",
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
        var one = new Volume(1, type, source, diskOf(source));
        var other = new Volume(2, otherType, otherSource, diskOf(otherSource));
        assertEquals(areApart, one.isApartFrom(other));
        assertEquals(areApart, other.isApartFrom(one));
    }

    private static Set<Path> diskOf(String source) {
        return source.startsWith("/dev/sd") ? Set.of(Path.of(source.substring(0, 8))) : Set.of();
    }

    @Test
    void partitionsAndVolumesAreOnTheDisksBeneathThem(@TempDir Path sys) throws IOException {
        Path byNumber = Files.createDirectory(sys.resolve("numbers"));
        Map<String, String> devices =
                Map.of("8:0", "sda", "8:1", "sda/sda1", "8:2", "sda/sda2", "8:16", "sdb", "253:300", "dm-300");
        for (var each : devices.entrySet()) {
            Path device = Files.createDirectories(sys.resolve(each.getValue()));
            Files.createSymbolicLink(byNumber.resolve(each.getKey()), device);
            if (each.getValue().contains("/")) Files.createFile(device.resolve("partition"));
            else Files.createDirectories(device.resolve("slaves"));
        }
        Files.createSymbolicLink(sys.resolve("dm-300/slaves/sda2"), sys.resolve("sda/sda2"));
        Files.createSymbolicLink(sys.resolve("dm-300/slaves/sdb"), sys.resolve("sdb"));
        var listed = new BlockDevices(byNumber);
        Path first = sys.resolve("sda").toRealPath();
        Path second = sys.resolve("sdb").toRealPath();

        assertEquals(Set.of(first), listed.disksOf(0x801));
        assertEquals(Set.of(first), listed.disksOf(0x802));
        assertEquals(Set.of(second), listed.disksOf(0x810));
        assertEquals(Set.of(first, second), listed.disksOf(0x10_fd2c));
        assertEquals(Set.of(), listed.disksOf(0x820));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStoreInMemoryOutlivesNoDisk(@TempDir Path data) throws IOException {
        assertFalse(FolderStore.in(Path.of("/dev/shm")).outlivesDiskOf(data));
        assertFalse(FolderStore.in(data).outlivesDiskOf(data));
    }
}
