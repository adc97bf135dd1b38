package meridian.node.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.replica.port.Disk;

/// A folder whose files all have a second name, a hard link in a twin folder. Writing costs no more for that.
///
/// @param disk the folder at `path`
/// @param twin the one at `twinPath`
record LinkedDisk(Disk disk, Path path, Disk twin, Path twinPath) implements Disk {
    @Override
    public Disk folder(String name) {
        return new LinkedDisk(disk.folder(name), path.resolve(name), twin.folder(name), twinPath.resolve(name));
    }

    @Override
    public File open(String name) {
        File file = disk.open(name);
        try {
            if (!Files.exists(twinPath.resolve(name))) Files.createLink(twinPath.resolve(name), path.resolve(name));
            return file;
        } catch (IOException e) {
            file.close();
            throw new UncheckedIOException("cannot link " + twinPath.resolve(name) + ": " + e, e);
        }
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public void delete(String name) {
        twin.delete(name);
        disk.delete(name);
    }

    @Override
    public void rename(String from, String to) {
        twin.rename(from, to);
        disk.rename(from, to);
    }

    @Override
    public void sync() {
        twin.sync();
        disk.sync();
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }
}
