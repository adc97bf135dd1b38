package meridian.client.day;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.protocol.proof.FeedEntry;

/// A stretch of a temporary file that holds entries sorted by account. Each account's entries follow a heading with
/// its balances before and after them, because a statement gives the closing balance first.
record Run(long start, long end, long checksum) {
    /// At least a heading and an entry.
    private static final int RECORD_BYTES = 96 + SealNames.LONGEST_SEAL_BYTES;

    private static final int BUFFER_BYTES = 1 << 16;
    private static final List<FeedEntry.Event> EVENTS = List.of(FeedEntry.Event.values());

    static Run append(FileChannel file, List<FeedEntry> sorted) throws IOException {
        long start = file.position();
        var out = ByteBuffer.allocate(BUFFER_BYTES);
        var crc = new CRC32C();
        for (int i = 0, nextAccount = 0; i < sorted.size(); i++) {
            if (out.remaining() < RECORD_BYTES) drain(out, file, crc);
            FeedEntry entry = sorted.get(i);
            if (i == nextAccount) {
                while (nextAccount < sorted.size()
                        && sorted.get(nextAccount).account().equals(entry.account())) nextAccount++;
                out.putLong(entry.account().key()).putInt(nextAccount - i);
                out.putLong(entry.balance() - entry.change())
                        .putLong(sorted.get(nextAccount - 1).balance());
            }
            put(out, entry);
        }
        drain(out, file, crc);
        return new Run(start, file.position(), crc.getValue());
    }

    private static void put(ByteBuffer out, FeedEntry entry) {
        byte[] reference = entry.reference().bytes();
        out.putLong(entry.height()).putInt(entry.index());
        out.put((byte) EVENTS.indexOf(entry.event())).put((byte) (entry.payee() ? 1 : 0));
        out.putLong(entry.id().getMostSignificantBits()).putLong(entry.id().getLeastSignificantBits());
        out.putLong(entry.counterparty().key()).putLong(entry.amount()).putLong(entry.balance());
        out.put((byte) reference.length).put(reference).putLong(entry.timeMs());
    }

    private static void drain(ByteBuffer out, FileChannel file, CRC32C crc) throws IOException {
        crc.update(out.duplicate().flip());
        for (out.flip(); out.hasRemaining(); ) file.write(out);
        out.clear();
    }

    /// The cursor stands at the run's first account.
    Cursor open(FileChannel file, int bufferBytes) throws IOException {
        var cursor = new Cursor(this, file, Math.clamp(bufferBytes, RECORD_BYTES, BUFFER_BYTES));
        cursor.nextAccount();
        return cursor;
    }

    /// Reads a run, one account at a time. Damage fails it when it reads the last bytes, at the latest.
    static final class Cursor {
        /// By account, and within one in the order in which the runs were written.
        static final Comparator<Cursor> ORDER =
                Comparator.comparing(Cursor::account).thenComparingLong(cursor -> cursor.run.start);

        private final Run run;
        private final FileChannel file;
        private final ByteBuffer in;
        private final CRC32C crc = new CRC32C();
        private long position;
        private AccountId account = AccountId.ofKey(0);
        private int entriesLeft;
        private long opening;
        private long closing;

        private Cursor(Run run, FileChannel file, int bufferBytes) {
            this.run = run;
            this.file = file;
            this.in = ByteBuffer.allocate(bufferBytes).limit(0);
            this.position = run.start;
        }

        AccountId account() {
            return account;
        }

        long opening() {
            return opening;
        }

        long closing() {
            return closing;
        }

        boolean hasEntry() {
            return entriesLeft > 0;
        }

        boolean nextAccount() throws IOException {
            refill();
            if (!in.hasRemaining()) return false;
            account = AccountId.ofKey(in.getLong());
            entriesLeft = in.getInt();
            opening = in.getLong();
            closing = in.getLong();
            return true;
        }

        FeedEntry nextEntry() throws IOException {
            refill();
            entriesLeft--;
            return new FeedEntry(
                    in.getLong(),
                    in.getInt(),
                    EVENTS.get(in.get()),
                    in.get() == 1,
                    new UUID(in.getLong(), in.getLong()),
                    account,
                    AccountId.ofKey(in.getLong()),
                    in.getLong(),
                    in.getLong(),
                    Operation.NO_DEADLINE,
                    readReference(),
                    in.getLong());
        }

        private Reference readReference() {
            var bytes = new byte[Byte.toUnsignedInt(in.get())];
            in.get(bytes);
            return Reference.of(bytes);
        }

        private void refill() throws IOException {
            if (in.remaining() >= RECORD_BYTES || position == run.end) return;
            in.compact();
            in.limit((int) Math.min(in.capacity(), in.position() + run.end - position));
            while (in.hasRemaining()) {
                int read = file.read(in, position);
                if (read < 0) throw new EOFException("a temporary file was cut short");
                crc.update(in.slice(in.position() - read, read));
                position += read;
            }
            if (position == run.end && crc.getValue() != run.checksum)
                throw new IOException("a temporary file is damaged");
            in.flip();
        }
    }
}
