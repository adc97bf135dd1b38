package meridian.client.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.DigestOutputStream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// Reads part of a file, and leaves the file open.
final class FileRange extends InputStream {
    private final FileChannel file;
    private final long end;
    private long position;

    FileRange(FileChannel file, long offset, long length) {
        this.file = file;
        position = offset;
        end = offset + length;
    }

    /// Of what is left.
    Hash hash() throws IOException {
        var digest = Sha256.newDigest();
        transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return Hash.of(digest.digest());
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (position == end) return length == 0 ? 0 : -1;
        int count = file.read(ByteBuffer.wrap(bytes, offset, (int) Math.min(length, end - position)), position);
        position += Math.max(0, count);
        return count;
    }
}
