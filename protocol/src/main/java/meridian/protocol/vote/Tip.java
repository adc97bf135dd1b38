package meridian.protocol.vote;

import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A member's highest NOTARIZE among those that it signed at most [#MAX_ABOVE_LOCK] blocks above a lock of the same
/// view. It only rises, and it outlives the view.
public record Tip(Rank rank, Hash block) implements Writable {
    public static final int MAX_ABOVE_LOCK = 32;

    public static Tip read(Reader in) {
        return new Tip(Rank.read(in), Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(rank).put(block);
    }
}
