package meridian.gateway.record;

import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// How far a reader has had the outcomes. Nothing in it belongs to one gateway or one disk.
///
/// @param owner tells this bank's from another's
/// @param throughMs it has had all outcomes from before this time, as far as they were known
/// @param paid the key of the last paid row that it has had
record OutcomeCursor(long owner, int restarts, long throughMs, RowKey paid, ToldNumbers told) implements Writable {
    private static final int FORMAT = 1;

    static OutcomeCursor read(Reader in) {
        MalformedException.require(in.u8() == FORMAT, "unknown cursor");
        return new OutcomeCursor(in.i64(), in.u32(), in.u64(), RowKey.read(in), ToldNumbers.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u8(FORMAT).i64(owner).u32(restarts).u64(throughMs).put(paid).put(told);
    }
}
