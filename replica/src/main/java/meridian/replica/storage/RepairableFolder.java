package meridian.replica.storage;

import static java.lang.System.Logger.Level.WARNING;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import meridian.replica.port.Disk;

/// A folder whose files are checksummed, and can be rebuilt or fetched from peers. What the disk cannot read comes back
/// as zeros, so a bad sector fails its checksum and is repaired like any other damage. A disk that has failed
/// altogether still stops the node, at its next write.
public final class RepairableFolder implements Disk {
    private static final System.Logger LOG = System.getLogger(RepairableFolder.class.getName());

    private final Disk folder;

    public RepairableFolder(Disk parent, String name) {
        folder = parent.folder(name);
    }

    @Override
    public Disk folder(String name) {
        return new RepairableFolder(folder, name);
    }

    @Override
    public File open(String name) {
        return new RepairableFile(folder.open(name));
    }

    @Override
    public List<String> list() {
        return folder.list();
    }

    @Override
    public void delete(String name) {
        folder.delete(name);
    }

    @Override
    public void discard(String name) {
        folder.discard(name);
    }

    @Override
    public void rename(String from, String to) {
        folder.rename(from, to);
    }

    @Override
    public void sync() {
        folder.sync();
    }

    @Override
    public long freeBytes() {
        return folder.freeBytes();
    }

    private static final class RepairableFile implements File {
        private final File file;
        private boolean hasWarned;

        RepairableFile(File file) {
            this.file = file;
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            try {
                file.read(offset, into);
            } catch (UncheckedIOException e) {
                // A node that is stopping closes its files under their readers.
                if (e.getCause() instanceof ClosedChannelException) throw e;
                if (!hasWarned) LOG.log(WARNING, e.getMessage() + ", which is taken for damage");
                hasWarned = true;
                into.put(new byte[into.remaining()]);
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            file.write(offset, from);
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void sync() {
            file.sync();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
