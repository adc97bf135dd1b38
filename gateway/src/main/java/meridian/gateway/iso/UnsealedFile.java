package meridian.gateway.iso;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;

/// A bank's [UnsealedTransfers] on disk. There may be more than memory holds, so they are only ever streamed.
record UnsealedFile(Path path, Hash ledger, int bank) {
    private static final int RECORD_BYTES = 5 * Long.BYTES;

    record Paid(UUID id, AccountId from, AccountId to, long amount) {}

    interface Sink {
        void add(Paid paid) throws IOException;
    }

    interface Source {
        void pourInto(Sink sink) throws IOException, InterruptedException;
    }

    /// Replaces the file once the source has given everything.
    void write(Source source) throws IOException, InterruptedException {
        Path draft = DurableFiles.draftOf(path);
        CRC32C sum = newChecksum();
        var record = ByteBuffer.allocate(RECORD_BYTES);
        try (var out = new CheckedOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)), sum)) {
            source.pourInto(paid -> out.write(record.clear()
                    .putLong(paid.id.getMostSignificantBits())
                    .putLong(paid.id.getLeastSignificantBits())
                    .putLong(paid.from.key())
                    .putLong(paid.to.key())
                    .putLong(paid.amount)
                    .array()));
            out.write(record.putLong(0, sum.getValue()).array(), 0, Long.BYTES);
        } catch (IOException e) {
            var _ = draft.toFile().delete();
            throw e;
        }
        DurableFiles.sync(draft);
        DurableFiles.move(draft, path);
    }

    long count() throws IOException {
        return Files.size(path) / RECORD_BYTES;
    }

    /// Damage shows only at the end, so nothing that `each` got may be used if this throws.
    void read(Consumer<Paid> each) throws IOException {
        CRC32C sum = newChecksum();
        var record = ByteBuffer.allocate(RECORD_BYTES);
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path), 1 << 16)) {
            int got;
            while ((got = in.readNBytes(record.clear().array(), 0, RECORD_BYTES)) == RECORD_BYTES) {
                sum.update(record.array());
                each.accept(new Paid(
                        new UUID(record.getLong(), record.getLong()),
                        AccountId.ofKey(record.getLong()),
                        AccountId.ofKey(record.getLong()),
                        record.getLong()));
            }
            if (got != Long.BYTES || record.getLong() != sum.getValue())
                throw new IOException(path + " is damaged, or another bank's");
        }
    }

    private CRC32C newChecksum() {
        var sum = new CRC32C();
        sum.update(new Writer().put(ledger).u16(bank).toBytes());
        return sum;
    }
}
