package meridian.replica.storage;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;

/// A folder of small checksummed files, each replaced in one step. One that is damaged is passed over.
public final class CheckedFiles {
    private static final System.Logger LOG = System.getLogger(CheckedFiles.class.getName());
    private static final String PARTIAL = "partial";
    private static final int VERSION = 1;
    public static final int MAX_BYTES = 4 << 20;

    private final Disk folder;
    private final String folderName;

    public CheckedFiles(Disk data, String folderName) {
        this.folder = data.folder(folderName);
        this.folderName = folderName;
    }

    public Disk folder() {
        return folder;
    }

    public synchronized void store(String name, Writable content) {
        var bytes = new Bytes(content.encoded());
        try (Disk.File file = folder.open(PARTIAL)) {
            file.truncate(0);
            file.write(
                    0, new Writer().u8(VERSION).put(bytes).put(checksum(bytes)).view());
            file.sync();
        }
        folder.rename(PARTIAL, name);
        folder.sync();
    }

    public <T> Optional<T> load(String name, Function<Reader, T> read) {
        if (!folder.list().contains(name)) return Optional.empty();
        try {
            return Optional.of(Reader.decode(load(name).array(), read));
        } catch (MalformedException e) {
            LOG.log(Level.WARNING, "passing over the damaged file " + folderName + "/" + name + ": " + e.getMessage());
            return Optional.empty();
        }
    }

    private Bytes load(String name) {
        try (Disk.File file = folder.open(name)) {
            var buffer = ByteBuffer.allocate((int) Math.min(file.size(), MAX_BYTES));
            file.read(0, buffer);
            var in = new Reader(buffer.flip());
            MalformedException.require(in.u8() == VERSION, "its version is unknown");
            var bytes = new Bytes(in.bytes(MAX_BYTES));
            MalformedException.require(in.whole(Hash::read).equals(checksum(bytes)), "its checksum is wrong");
            return bytes;
        }
    }

    private static Hash checksum(Bytes bytes) {
        return Sha256.of("case-file/1", bytes);
    }
}
