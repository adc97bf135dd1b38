package meridian.protocol.proof;

import java.util.List;
import java.util.UUID;
import meridian.protocol.chain.Limits;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a block did to the accounts that neither its operations nor their outcomes say.
///
/// @param balances eight bytes for each feed entry that has an account, in order: its balance afterwards
/// @param closedDay the business day that ended with this block, or 0
/// @param holdReferences that of each hold that was posted, voided or expired, in order; empty if none of them had one
public record Effects(Bytes balances, List<ExpiredHold> expired, long closedDay, List<Reference> holdReferences)
        implements Writable {
    /// The rest wait for the next block, so that a block's work stays bounded. They can no longer be posted.
    public static final int MAX_EXPIRED = 1024;

    public static final Effects NONE = new Effects(new Bytes(new byte[0]), List.of(), 0, List.of());

    public record ExpiredHold(UUID id, long fromKey, long toKey, long amount) implements Writable {
        static ExpiredHold read(Reader in) {
            return new ExpiredHold(new UUID(in.i64(), in.i64()), in.i64(), in.i64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
            out.i64(fromKey).i64(toKey).u64(amount);
        }
    }

    public static Effects read(Reader in) {
        var balances = new Bytes(in.bytes(Limits.BLOCK_BYTES));
        List<ExpiredHold> expired = in.list(MAX_EXPIRED, ExpiredHold::read);
        var day = MarkedNumber.read(in);
        // Each of those holds left two balances.
        int most = balances.size() / (2 * Long.BYTES);
        return new Effects(
                balances, expired, day.number(), day.moreFollows() ? in.list(most, Reference::read) : List.of());
    }

    /// The reference of the block's hold that ended at this position.
    Reference holdReference(int position) {
        if (holdReferences.isEmpty()) return Reference.NONE;
        MalformedException.require(position < holdReferences.size(), "fewer references than holds");
        return holdReferences.get(position);
    }

    @Override
    public void write(Writer out) {
        out.put(balances).list(expired).put(new MarkedNumber(closedDay, !holdReferences.isEmpty()));
        if (!holdReferences.isEmpty()) out.list(holdReferences);
    }
}
