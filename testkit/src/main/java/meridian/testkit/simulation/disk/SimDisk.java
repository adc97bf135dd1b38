package meridian.testkit.simulation.disk;

import java.nio.ByteBuffer;
import java.util.List;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.machine.Processor;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.machine.Tally;
import org.jspecify.annotations.Nullable;

/// A process's view of one folder of a [Volume].
final class SimDisk implements Disk {
    private final Volume volume;
    private final Folder folder;
    private final @Nullable SimProcess process;

    SimDisk(Volume volume, Folder folder, @Nullable SimProcess process) {
        this.volume = volume;
        this.folder = folder;
        this.process = process;
    }

    @Override
    public Disk folder(String name) {
        return new SimDisk(volume, folder.folder(name), process);
    }

    @Override
    public File open(String name) {
        return new Handle(folder.open(name));
    }

    @Override
    public List<String> list() {
        return folder.list();
    }

    @Override
    public void delete(String name) {
        beforeChange();
        folder.move(name, null);
    }

    @Override
    public void rename(String from, String to) {
        beforeChange();
        if (!folder.move(from, to)) throw Volume.failure("No such file: " + from);
    }

    @Override
    public void sync() {
        beforeSync();
        folder.sync();
    }

    @Override
    public long freeBytes() {
        return volume.freeBytes();
    }

    private void beforeChange() {
        if (process != null && !process.isAlive()) throw new SimProcess.Death();
        volume.beforeChange();
    }

    private void charge(int bytes) {
        if (process == null) return;
        Processor processor = process.machine().processor();
        processor.work(bytes * processor.costs().diskByte());
    }

    private void beforeSync() {
        beforeChange();
        long nanos = volume.beginSync();
        if (process == null) return;
        process.machine().processor().tally().add(Tally.Deed.SYNCS, 1);
        process.machine().scheduler().block(nanos);
    }

    private final class Handle implements File {
        private final Inode file;
        private boolean closed;

        Handle(Inode file) {
            this.file = file;
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            if (offset < 0) throw new IllegalArgumentException("a read at " + offset);
            charge(into.remaining());
            volume.beginRead();
            file().read(offset, into);
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            beforeChange();
            charge(from.remaining());
            long room = Math.max(0, size() + volume.freeBytes() - offset);
            if (room >= from.remaining()) {
                file().write(Math.toIntExact(offset), from);
                return;
            }
            file().write(Math.toIntExact(offset), from.slice().limit((int) room));
            throw Volume.failure("No space left on device");
        }

        @Override
        public long size() {
            return file().visible().size();
        }

        @Override
        public void truncate(long size) {
            beforeChange();
            if (size < size()) file().truncate((int) size);
        }

        @Override
        public void sync() {
            beforeSync();
            file().sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private Inode file() {
            if (closed) throw new IllegalStateException("a closed file was used");
            return file;
        }
    }
}
