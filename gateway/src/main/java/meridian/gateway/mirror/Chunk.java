package meridian.gateway.mirror;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Adler32;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import meridian.client.post.Letter;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Rows that were put together, as their size and a zlib stream (RFC 1950). A few rows deflate slowly and poorly, so
/// their stream has one plain block, and the store compresses many such chunks at once: see `journal/plain-chunks.md`.
record Chunk(int number, byte[] packed) implements Writable {
    /// Reading one row inflates all of its chunk.
    private static final int USUAL_BYTES = 64 << 10;

    /// Only a very busy bank has chunks of this size, and plain ones would fill its write buffer every second.
    private static final int WORTH_DEFLATING = 48 << 10;

    /// A zlib header, and that of a last block which is not compressed. Its length and the inverse of that follow.
    private static final byte[] PLAIN_START = {0x78, 0x01, 0x01};

    private static final int PLAIN_AT = Integer.BYTES + PLAIN_START.length + 2 * Short.BYTES;

    private static final int MOST_ROWS = 4096;
    private static final int MOST_BYTES = Mirror.MAX_ROW_BYTES + 2 * Integer.BYTES;

    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED));

    /// The rows in their order, in as many chunks as they need.
    static List<List<byte[]>> split(List<byte[]> rows) {
        var parts = new ArrayList<List<byte[]>>();
        int from = 0;
        int bytes = 0;
        for (int at = 0; at < rows.size(); at++) {
            int size = Integer.BYTES + rows.get(at).length;
            if (at > from && (bytes + size > USUAL_BYTES || at - from == MOST_ROWS)) {
                parts.add(rows.subList(from, at));
                from = at;
                bytes = 0;
            }
            bytes += size;
        }
        if (from < rows.size()) parts.add(rows.subList(from, rows.size()));
        return parts;
    }

    static Chunk of(int number, List<byte[]> rows) {
        int size = Integer.BYTES;
        for (byte[] row : rows) size += Integer.BYTES + row.length;
        if (size >= WORTH_DEFLATING)
            return deflate(number, new Writer(size).list(rows, Writer::bytes).view());

        var out = new Writer(PLAIN_AT + size + Integer.BYTES).u32(size).raw(PLAIN_START);
        out.u8(size & 0xff).u8(size >> 8).u8(~size & 0xff).u8(~size >> 8 & 0xff);
        byte[] packed = out.list(rows, Writer::bytes).u32(0).finish();
        var checksum = new Adler32();
        checksum.update(packed, PLAIN_AT, size);
        ByteBuffer.wrap(packed).putInt(PLAIN_AT + size, (int) checksum.getValue());
        return new Chunk(number, packed);
    }

    /// The same rows for the line to a twin, which is narrow.
    ///
    /// @throws MalformedException if it fails its checksum
    Chunk deflated() {
        boolean isPlain = size() < WORTH_DEFLATING && packed.length > size();
        return isPlain ? deflate(number, unpacked()) : this;
    }

    private static Chunk deflate(int number, ByteBuffer plain) {
        int size = plain.remaining();
        var out = new Writer(size / 4).u32(size);
        var piece = new byte[Math.min(size, 8 << 10)];
        Deflater deflater = DEFLATER.get();
        deflater.setInput(plain);
        deflater.finish();
        while (!deflater.finished()) out.raw(piece, 0, deflater.deflate(piece));
        deflater.reset();
        return new Chunk(number, out.toBytes());
    }

    static Chunk read(Reader in) {
        return new Chunk(in.u32(), in.bytes(Letter.MAX_BYTES));
    }

    /// @throws MalformedException if it fails its checksum
    List<byte[]> rows() {
        return new Reader(unpacked()).list(MOST_ROWS, in -> in.bytes(Mirror.MAX_ROW_BYTES));
    }

    private int size() {
        return new Reader(packed).count(MOST_BYTES);
    }

    private ByteBuffer unpacked() {
        int size = size();
        // The spare byte lets the inflater reach the checksum.
        var plain = new byte[size + 1];
        try (var inflater = new Inflater()) {
            inflater.setInput(packed, Integer.BYTES, packed.length - Integer.BYTES);
            MalformedException.require(
                    inflater.inflate(plain) == size && inflater.finished(), "a chunk has another size than it says");
        } catch (DataFormatException e) {
            throw new MalformedException("a chunk is damaged: " + e.getMessage());
        }
        return ByteBuffer.wrap(plain, 0, size);
    }

    static List<MirrorRow> placed(LogName log, int number, List<byte[]> rows) {
        var placed = new ArrayList<MirrorRow>(rows.size());
        for (byte[] row : rows) placed.add(new MirrorRow(new Place(log, number, placed.size()), row));
        return placed;
    }

    @Override
    public void write(Writer out) {
        out.u32(number).bytes(packed);
    }
}
