package meridian.replica.port;

import java.nio.ByteBuffer;
import java.util.List;

/// One folder of a node's storage. Every call blocks, and reports a failure (a full disk included) as
/// `UncheckedIOException`. Any loop may call a `Disk`; each [File] is used by one loop at a time.
///
/// A power loss keeps only what was synced: a file's bytes and size after [File#sync], and the
/// folder's names (creations, renames, deletions) after [#sync]. Of the rest it may keep any part.
public interface Disk {
    /// The subfolder of that name, created durably if it is missing.
    Disk folder(String name);

    /// Opens a file for reading and writing, and creates it empty if it is missing.
    File open(String name);

    /// The names of the files here, without subfolders, in ascending order.
    List<String> list();

    /// Removes a file if it exists. Handles that are open on it keep working.
    void delete(String name);

    /// Like [#delete], for a large file on which no handle is open. Its room may come back only over some seconds, so
    /// that no sync waits for that.
    default void discard(String name) {
        delete(name);
    }

    /// Renames a file atomically, replacing any file called `to`. Open handles follow the file.
    void rename(String from, String to);

    /// Makes this folder's names durable.
    void sync();

    /// The bytes that can still be written to the device.
    long freeBytes();

    /// An open file.
    interface File extends AutoCloseable {
        /// Reads from `offset` until `into` is full or the file ends, and advances the buffer's position.
        void read(long offset, ByteBuffer into);

        /// Writes all that remains of `from` at `offset`, and advances the buffer's position. The file
        /// grows as needed, and a gap reads as zeros. The caller may reuse the buffer afterwards.
        void write(long offset, ByteBuffer from);

        /// The length in bytes.
        long size();

        /// Cuts the file to `size` bytes, if it is longer.
        void truncate(long size);

        /// Makes the bytes and the size durable (`fdatasync`).
        void sync();

        @Override
        void close();
    }
}
