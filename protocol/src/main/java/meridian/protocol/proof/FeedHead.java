package meridian.protocol.proof;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The end of one bank's feed: the last height at which it had entries, and a hash over all of them ever.
public record FeedHead(long height, Hash hash) implements Writable {
    public static final FeedHead EMPTY = new FeedHead(0, Hash.ZERO);

    /// The head after one more block's entries. Its hash is also the leaf in that block's tree of feeds.
    ///
    /// @param entriesHash the SHA-256 of the entries' bytes
    public FeedHead after(int bank, long nextHeight, Hash entriesHash) {
        return new FeedHead(
                nextHeight, Merkle.leaf(link(bank, nextHeight, entriesHash).encoded()));
    }

    /// What [#after] hashes.
    public Writable link(int bank, long nextHeight, Hash entriesHash) {
        return out -> {
            write(out.u16(bank).u64(nextHeight));
            entriesHash.write(out);
        };
    }

    public static FeedHead read(Reader in) {
        return new FeedHead(in.u64(), Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u64(height).put(hash);
    }
}
