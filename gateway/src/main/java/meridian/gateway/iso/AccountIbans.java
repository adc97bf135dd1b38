package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.client.core.port.IdHash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The IBAN of each of one bank's accounts that has just one. A [Directory] keeps only hashes, so this reads its files
/// again when it is first asked after a reload, and keeps a hash table in a temporary file. The files may have been
/// edited since, so a row counts only if the directory in use agrees with it.
public final class AccountIbans {
    /// Makes one, which is deleted when it is closed.
    @FunctionalInterface
    public interface TemporaryFiles {
        FileChannel open() throws IOException;
    }

    private static final System.Logger LOG = System.getLogger(AccountIbans.class.getName());
    /// An account's number, a length, and an IBAN of up to 34 characters. A length of 0 marks a free slot.
    private static final int SLOT_BYTES = 43;
    private static final String SEVERAL = "*";

    private record Listed(long number, String iban) {
        static Listed read(Reader in) {
            return new Listed(in.i64(), in.text(in.remaining()));
        }
    }

    private final List<DirectoryIndex> files;
    private final int bank;
    private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
    private @Nullable Directory source;
    private @Nullable FileChannel table;
    private long rows;

    AccountIbans(List<DirectoryIndex> files, int bank) {
        this.files = files;
        this.bank = bank;
    }

    /// Empty if the account has no IBAN, or several.
    synchronized String of(long number, Directory directory, Roster roster, TemporaryFiles temporary)
            throws IOException {
        if (source == null || !source.hasRowsOf(directory)) build(directory, roster, temporary);
        if (table == null) return "";
        var _ = seek(table, number);
        String iban = ibanInSlot();
        return iban.equals(SEVERAL) ? "" : iban;
    }

    private void build(Directory directory, Roster roster, TemporaryFiles temporary) throws IOException {
        source = null;
        rows = 0;
        if (table != null) table.close();
        table = null;
        try (var listed = new ReportSpool(temporary.open())) {
            for (DirectoryIndex each : files) collect(each.file(), each.isChanges(), directory, roster, listed);
            listed.rewind();
            if (rows > 0) {
                FileChannel filled = temporary.open();
                table = filled;
                for (long row = 0; row < rows; row++) put(filled, listed.next(Listed::read));
            }
        }
        source = directory;
    }

    private void collect(Path file, boolean isChanges, Directory directory, Roster roster, ReportSpool listed)
            throws IOException {
        if (!Files.exists(file)) return;
        try {
            DirectoryReader.readIbans(file, isChanges, roster, iban -> {
                AccountId account = directory.accountWithIban(iban);
                if (account == null || account.bank() != bank) return;
                try {
                    listed.add(new Writer(SLOT_BYTES)
                            .i64(account.number())
                            .text(iban)
                            .toBytes());
                    rows++;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (MalformedException e) {
            LOG.log(Level.WARNING, e.getMessage() + ", so statements may lack IBANs until it is mended and reloaded");
        }
    }

    private void put(FileChannel into, Listed row) throws IOException {
        long at = seek(into, row.number);
        String earlier = ibanInSlot();
        byte[] iban = (earlier.isEmpty() || earlier.equals(row.iban) ? row.iban : SEVERAL).getBytes(US_ASCII);
        slot.clear().putLong(row.number).put((byte) iban.length).put(iban).clear();
        while (slot.hasRemaining()) into.write(slot, at + slot.position());
    }

    /// Reads the account's slot, or the free one where it belongs, and says where that is.
    private long seek(FileChannel in, long number) throws IOException {
        long slots = 2 * rows;
        for (long next = Math.unsignedMultiplyHigh(IdHash.of(0, 0, number), slots); ; next = (next + 1) % slots) {
            long at = next * SLOT_BYTES;
            slot.clear().put(Long.BYTES, (byte) 0);
            while (slot.hasRemaining()) {
                if (in.read(slot, at + slot.position()) < 0) break;
            }
            if (slot.get(Long.BYTES) == 0 || slot.getLong(0) == number) return at;
        }
    }

    private String ibanInSlot() {
        return new String(slot.array(), Long.BYTES + 1, slot.get(Long.BYTES), US_ASCII);
    }
}
