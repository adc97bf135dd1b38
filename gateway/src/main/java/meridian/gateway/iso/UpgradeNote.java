package meridian.gateway.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.gateway.iso.Inheritance.Listing;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// How things stood at a gateway's upgrade. Its bank may be unable to write for any length of time afterwards.
///
/// @param rows what the directory gave
/// @param bankCount in the first roster that was confirmed afterwards, or [#UNCOUNTED] until then
record UpgradeNote(List<Listing> rows, int bankCount) {
    static final int UNCOUNTED = 0;

    private static final int MAX_TEXT_BYTES = 1 << 20;

    /// Null if it is damaged.
    static @Nullable UpgradeNote read(Path file) throws IOException {
        try {
            var in = new Reader(Files.readAllBytes(file));
            Hash stored = Hash.read(in);
            byte[] body = in.raw(in.remaining());
            if (!stored.equals(checksum(body))) return null;
            return Reader.decode(
                    body, from -> new UpgradeNote(from.list(Integer.MAX_VALUE, UpgradeNote::readRow), from.u16()));
        } catch (MalformedException _) {
            return null;
        }
    }

    private static Listing readRow(Reader in) {
        return new Listing(new Agent(in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES), ""), in.text(MAX_TEXT_BYTES));
    }

    void keepIn(Path file) throws IOException {
        byte[] body =
                new Writer().list(rows, UpgradeNote::writeRow).u16(bankCount).toBytes();
        DurableFiles.replace(file, new Writer().put(checksum(body)).raw(body).toBytes());
    }

    private static void writeRow(Writer out, Listing row) {
        out.text(row.identifier().bic()).text(row.identifier().memberId()).text(row.bank());
    }

    private static Hash checksum(byte[] body) {
        return Sha256.of("gateway-upgraded/1", out -> out.raw(body));
    }
}
