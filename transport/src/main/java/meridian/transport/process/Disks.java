package meridian.transport.process;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Tells file systems and disks apart. A [FileStore] alone would take two mounts of one file system, such as a
/// container's volumes, for two. A number alone would take a tmpfs, an overlay, a subvolume or a partition for
/// a disk.
public final class Disks {
    /// In place of the number of a device: any of this machine's, or none.
    public static final long ANY_DEVICE = 0;

    private static final Path BLOCK_DEVICES = Path.of("/proc/partitions");

    /// The bits of a device's number on Linux that name its driver.
    private static final long MAJOR_BITS = 0xffff_f000_000f_ff00L;

    /// They lie in memory, or on other file systems that they do not name.
    private static final Set<String> WITH_NO_DISK =
            Set.of("tmpfs", "ramfs", "devtmpfs", "overlay", "aufs", "fuse.fuse-overlayfs", "ecryptfs");

    /// A mounted file system.
    ///
    /// @param source what was mounted, such as `/dev/sda1` or `pool/dataset`
    /// @param disks the whole ones beneath it, or none if that is not known
    record Volume(long number, String type, String source, Set<Path> disks) {
        static Volume of(Path file) throws IOException {
            FileStore mount = Files.getFileStore(file);
            long device = deviceOf(file);
            // Btrfs gives its files numbers of no device.
            if (device == ANY_DEVICE && isDevice(mount.name()) && Files.exists(Path.of(mount.name())))
                device = (Long) Files.getAttribute(Path.of(mount.name()), "unix:rdev");
            return new Volume(numberOf(file), mount.type(), mount.name(), BlockDevices.OF_THIS_MACHINE.disksOf(device));
        }

        boolean isApartFrom(Volume other) {
            return number != other.number
                    && !WITH_NO_DISK.contains(type)
                    && !WITH_NO_DISK.contains(other.type)
                    && !pool().equals(other.pool())
                    && (!isDevice(source) || !isDevice(other.source) || BlockDevices.areApart(disks, other.disks));
        }

        private static boolean isDevice(String source) {
            return source.startsWith("/dev/");
        }

        /// All subvolumes of btrfs have one source, and the datasets of ZFS begin with the name of their pool.
        private String pool() {
            return type.equals("zfs") ? source.split("/", 2)[0] : source;
        }
    }

    private Disks() {}

    /// The number of this file's file system, which no other on this machine has.
    public static long numberOf(Path file) throws IOException {
        return (Long) Files.getAttribute(file, "unix:dev");
    }

    /// Whether each of these files is on a disk, and not on the other's.
    public static boolean areApart(Path one, Path other) throws IOException {
        return Volume.of(one).isApartFrom(Volume.of(other));
    }

    /// On Linux, the number of the block device that holds this file, or [#ANY_DEVICE] if its file system does not say.
    public static long deviceOf(Path file) throws IOException {
        long number = numberOf(file);
        return (number & MAJOR_BITS) == 0 ? ANY_DEVICE : number;
    }

    /// On Linux, all that [#deviceOf] or [#numberOf] may give for another file on this file's disk.
    public static Set<Long> devicesThatMayHold(Path file) throws IOException {
        var devices = new HashSet<>(List.of(ANY_DEVICE, numberOf(file)));
        if (Files.notExists(BLOCK_DEVICES)) return devices;
        Set<Path> own = BlockDevices.OF_THIS_MACHINE.disksOf(deviceOf(file));
        for (String line : Files.readAllLines(BLOCK_DEVICES)) {
            String[] fields = line.strip().split(" +", 3);
            if (!fields[0].matches("[0-9]+")) continue;
            long other = number(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
            if (!BlockDevices.areApart(own, BlockDevices.OF_THIS_MACHINE.disksOf(other))) devices.add(other);
        }
        return devices;
    }

    /// As `makedev` gives it. The kernel's major numbers have 12 bits.
    private static long number(long major, long minor) {
        return (major << 8) | (minor & 0xff) | ((minor & ~0xffL) << 12);
    }
}
