package meridian.protocol.proof;

import java.util.function.Function;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A number of a released record, whose top bit was always clear and now says that more fields follow. So
/// what was stored or hashed without those fields reads and hashes the same.
record MarkedNumber(long number, boolean moreFollows) implements Writable {
    static MarkedNumber read(Reader in) {
        long bits = in.i64();
        return new MarkedNumber(bits & Long.MAX_VALUE, bits < 0);
    }

    /// The fields that follow, or `none`, which is never written out.
    <T> T rest(Reader in, Function<Reader, T> read, T none) {
        if (!moreFollows) return none;
        T fields = read.apply(in);
        MalformedException.require(!fields.equals(none), "further fields are announced, and say nothing");
        return fields;
    }

    @Override
    public void write(Writer out) {
        out.i64(moreFollows ? number | Long.MIN_VALUE : number);
    }
}
