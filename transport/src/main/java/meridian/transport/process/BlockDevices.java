package meridian.transport.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/// What Linux's sysfs says of the disks beneath its block devices.
///
/// @param byNumber the folder that has a link for each, such as `8:1`
record BlockDevices(Path byNumber) {
    static final BlockDevices OF_THIS_MACHINE = new BlockDevices(Path.of("/sys/dev/block"));

    /// The whole disks that hold a device, be it a partition, a logical volume, an encrypted one or an array. It is
    /// empty if sysfs does not say.
    ///
    /// @param number as `makedev` gives it
    Set<Path> disksOf(long number) {
        long major = (number >>> 8) & 0xfff;
        long minor = (number & 0xff) | ((number >>> 12) & 0xffff_ff00L);
        var disks = new HashSet<Path>();
        try {
            gather(byNumber.resolve(major + ":" + minor), disks);
            return disks;
        } catch (IOException _) {
            return Set.of();
        }
    }

    /// Whether both are known, and have no disk in common.
    static boolean areApart(Set<Path> disks, Set<Path> others) {
        return !disks.isEmpty() && !others.isEmpty() && Collections.disjoint(disks, others);
    }

    private static void gather(Path link, Set<Path> disks) throws IOException {
        Path device = link.toRealPath();
        if (Files.exists(device.resolve("partition"))) {
            gather(device.resolve(".."), disks);
            return;
        }
        boolean isStacked = false;
        if (Files.isDirectory(device.resolve("slaves"))) {
            try (DirectoryStream<Path> beneath = Files.newDirectoryStream(device.resolve("slaves"))) {
                for (Path each : beneath) {
                    gather(each, disks);
                    isStacked = true;
                }
            }
        }
        if (!isStacked) disks.add(device);
    }
}
