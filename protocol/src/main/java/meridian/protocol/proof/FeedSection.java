package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Operations;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All of one bank's feed entries at one height, still packed. From version 3 of the rules the block's time
/// follows them, so the hash that proves them proves it too.
public record FeedSection(long height, Bytes packed) implements Writable {
    /// The smallest post or void of a hold. No other operation makes as much of a feed for its size.
    private static final int DECISION_BYTES = Operations.TRANSFER_BYTES + 16;

    /// Both sides' entries of a hold's end, with the hold's longest reference, which is not in that block.
    private static final int HOLD_END_BYTES = 2 * (55 + 32);

    /// A block of one bank's decisions on its own holds, in which the most holds expire and the day ends.
    public static final int MAX_BYTES =
            (Limits.BLOCK_BYTES / DECISION_BYTES + Effects.MAX_EXPIRED + 2) * HOLD_END_BYTES;

    public List<FeedEntry> entries() {
        return new PackedEntries(List.of(this), height, 0);
    }

    /// The highest index of a bank that an entry names, or 0.
    public int highestBank() {
        byte[] bytes = packed.array();
        int highest = 0;
        for (int at = 0, end; FeedEntries.hasEntry(bytes, at); at = end) {
            end = FeedEntries.endOfEntry(bytes, at);
            highest = Math.max(highest, FeedEntries.higherBank(bytes, at));
        }
        return highest;
    }

    /// The bank's head after these entries.
    public FeedHead extend(int bank, FeedHead before) {
        return before.after(bank, height, Hash.at(Sha256.digest().digest(packed.array()), 0));
    }

    public static FeedSection read(Reader in) {
        return new FeedSection(in.u64(), new Bytes(in.bytes(MAX_BYTES)));
    }

    @Override
    public void write(Writer out) {
        out.u64(height).put(packed);
    }
}
