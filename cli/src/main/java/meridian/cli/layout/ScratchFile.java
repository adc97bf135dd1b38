package meridian.cli.layout;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.CommandFailure;
import meridian.replica.ledger.OpeningBalances;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// A file that is made on first use and loses its name at once, so that not even a killed command leaves it behind. It
/// lies in the ledger's folder, because the system's temporary one is often memory.
final class ScratchFile implements AutoCloseable {
    private final Path folder;
    private @Nullable FileChannel channel;

    ScratchFile(Path folder) {
        this.folder = folder;
    }

    /// Returns a way to read what was written.
    OpeningBalances.Source append(DurableFiles.Content content) throws IOException {
        if (channel == null) {
            if (!Files.isDirectory(folder)) SecretFiles.createFolder(folder);
            channel = FileChannel.open(Files.createTempFile(folder, ".sorting", null), READ, WRITE, DELETE_ON_CLOSE);
        }
        FileChannel file = channel;
        long start = file.position();
        try {
            content.writeTo(Channels.newOutputStream(file));
        } catch (IOException e) {
            throw new CommandFailure(
                    "cannot sort the accounts in " + folder + ", which takes 40 bytes for each: " + e.getMessage(), e);
        }
        long end = file.position();
        return () -> new Part(file, start, end);
    }

    @Override
    public void close() throws IOException {
        if (channel != null) channel.close();
    }

    private static final class Part extends InputStream {
        private final FileChannel file;
        private final long end;
        private long position;

        Part(FileChannel file, long start, long end) {
            this.file = file;
            this.position = start;
            this.end = end;
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (position == end) return length == 0 ? 0 : -1;
            int read = file.read(ByteBuffer.wrap(into, offset, (int) Math.min(length, end - position)), position);
            position += Math.max(0, read);
            return read;
        }

        @Override
        public int read() throws IOException {
            var one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }
    }
}
