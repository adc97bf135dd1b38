package meridian.replica.storage;

import static java.lang.System.Logger.Level.WARNING;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.replica.port.Disk;

/// A folder whose files are checksummed, and can be rebuilt or fetched from peers. What the disk cannot read comes back
/// as zeros, so a bad sector fails its checksum and is repaired like any other damage.
///
/// The fault may pass, and may have struck the peers too. So a disk that cannot read a new file either stops the node,
/// and a file that could not be read is never deleted.
public final class RepairableFolder implements Disk {
    private static final System.Logger LOG = System.getLogger(RepairableFolder.class.getName());

    private static final String PROBE = "read-probe";

    /// Begins the name of a file that could not be read, and is no longer needed.
    public static final String SET_ASIDE = "unreadable-";

    private record FailedRead(long offset, int length) {}

    private final Disk folder;
    private final Map<String, FailedRead> unreadable = new ConcurrentHashMap<>();

    public RepairableFolder(Disk parent, String name) {
        folder = parent.folder(name);
    }

    @Override
    public Disk folder(String name) {
        return new RepairableFolder(folder, name);
    }

    @Override
    public File open(String name) {
        return new RepairableFile(name);
    }

    @Override
    public List<String> list() {
        return folder.list();
    }

    @Override
    public void delete(String name) {
        if (!setAsideIfUnreadable(name)) folder.delete(name);
    }

    @Override
    public void discard(String name) {
        if (!setAsideIfUnreadable(name)) folder.discard(name);
    }

    @Override
    public void rename(String from, String to) {
        setAsideIfUnreadable(to);
        folder.rename(from, to);
        FailedRead failed = unreadable.remove(from);
        if (failed != null) unreadable.put(to, failed);
    }

    @Override
    public void sync() {
        folder.sync();
    }

    @Override
    public long freeBytes() {
        return folder.freeBytes();
    }

    boolean hasFailed() {
        return !unreadable.isEmpty();
    }

    /// Whether a read that has failed succeeds now.
    boolean hasRecovered() {
        return folder.list().stream().anyMatch(this::canBeReadAgain);
    }

    private boolean canBeReadAgain(String name) {
        FailedRead failed = unreadable.get(name);
        if (failed == null) return false;
        try (File file = folder.open(name)) {
            file.read(failed.offset, ByteBuffer.allocate(failed.length));
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    private boolean setAsideIfUnreadable(String name) {
        if (unreadable.remove(name) == null || !folder.list().contains(name)) return false;
        folder.rename(name, SET_ASIDE + name);
        return true;
    }

    private void requireWorkingDisk() {
        try (File probe = folder.open(PROBE)) {
            probe.write(0, ByteBuffer.allocate(1));
            probe.sync();
            probe.read(0, ByteBuffer.allocate(1));
        }
    }

    private final class RepairableFile implements File {
        private final File file;
        private final String name;

        RepairableFile(String name) {
            this.name = name;
            file = folder.open(name);
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            int length = into.remaining();
            try {
                file.read(offset, into);
            } catch (UncheckedIOException e) {
                // A node that is stopping closes its files under their readers.
                if (e.getCause() instanceof ClosedChannelException) throw e;
                requireWorkingDisk();
                if (unreadable.putIfAbsent(name, new FailedRead(offset, length)) == null)
                    LOG.log(WARNING, e.getMessage() + ", which is taken for damage");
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
