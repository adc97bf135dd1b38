package meridian.protocol.chain;

import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// How far a bank's chain has come: the number of batches applied, openings included, the last one, and the last
/// opening.
public record ChainHead(long sequence, Hash batch, Hash opening) implements Writable {
    public static final ChainHead EMPTY = new ChainHead(0, Hash.ZERO, Hash.ZERO);

    /// The same head, where only an opening applies.
    public ChainHead closed() {
        return new ChainHead(sequence, Hash.ZERO, opening);
    }

    /// The skip rule: the head after this batch, or null if the batch does not apply here.
    public @Nullable ChainHead after(BatchHeader header, Hash hash) {
        if (header.isOpening()) {
            return header.predecessor().equals(opening) ? new ChainHead(sequence + 1, hash, hash) : null;
        }
        boolean follows = isOpen()
                && header.sequence() == sequence + 1
                && header.predecessor().equals(batch);
        return follows ? new ChainHead(sequence + 1, hash, opening) : null;
    }

    /// Whether any batch but an opening can apply here.
    public boolean isOpen() {
        return sequence > 0 && !batch.equals(Hash.ZERO);
    }

    public @Nullable ChainHead after(Batch next) {
        return after(next.header(), next.hash());
    }

    public static ChainHead read(Reader in) {
        return new ChainHead(in.u64(), Hash.read(in), Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u64(sequence).put(batch).put(opening);
    }
}
