package meridian.cli.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.apache.commons.io.IOUtils;

/// Copies a file of a log as its node reads it, with zeros for a bad sector. Such a file stays in use after its
/// records have been fetched again, and the backup's check tells whether they have.
final class ReadableSectors {
    private static final int SECTOR_BYTES = 4096;
    private static final int STEP_BYTES = 256 * SECTOR_BYTES;

    private ReadableSectors() {}

    static void copy(SeekableByteChannel source, Path copy) throws IOException {
        try (var out = Files.newOutputStream(Files.createFile(copy, SecretFiles.ownerOnly()))) {
            for (long offset = 0; offset < source.size(); ) {
                byte[] step = read(source, offset, (int) Math.min(STEP_BYTES, source.size() - offset));
                out.write(step);
                offset += step.length;
            }
        }
        DurableFiles.keep(copy);
    }

    private static byte[] read(SeekableByteChannel source, long offset, int length) {
        var bytes = ByteBuffer.allocate(length);
        try {
            source.position(offset);
            IOUtils.readFully(source, bytes);
        } catch (IOException _) {
            if (length <= SECTOR_BYTES) return new byte[length];
            for (int at = 0; at < length; at += SECTOR_BYTES)
                bytes.put(at, read(source, offset + at, Math.min(SECTOR_BYTES, length - at)));
        }
        return bytes.array();
    }
}
