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
/// @param timeMs the block's, if its feed entries carry it, which they do from version 3 of the rules. Otherwise 0
public record Effects(
        Bytes balances, List<ExpiredHold> expired, long closedDay, List<Reference> holdReferences, long timeMs)
        implements Writable {
    /// The rest wait for the next block, so that a block's work stays bounded. They can no longer be posted.
    public static final int MAX_EXPIRED = 1024;

    public static final Effects NONE = new Effects(new Bytes(new byte[0]), List.of(), 0, List.of());

    /// In the day's number, where it was always clear.
    private static final long HAS_TIME = 1L << 62;

    public Effects(Bytes balances, List<ExpiredHold> expired, long closedDay, List<Reference> holdReferences) {
        this(balances, expired, closedDay, holdReferences, 0);
    }

    /// The same with the block's time on its feed entries. With none, no hash would vouch for a time.
    public Effects at(long blockTimeMs) {
        boolean hasEntries = balances.size() > 0 || closedDay != 0;
        return new Effects(balances, expired, closedDay, holdReferences, hasEntries ? blockTimeMs : 0);
    }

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
        List<Reference> references = day.rest(in, more -> more.list(most, Reference::read), List.of());
        var effects = new Effects(balances, expired, day.number() & ~HAS_TIME, references);
        if ((day.number() & HAS_TIME) == 0) return effects;
        Effects timed = effects.at(in.u64());
        MalformedException.require(timed.timeMs != 0, "a time is above 0, and only for a block with feed entries");
        return timed;
    }

    /// The reference of the block's hold that ended at this position.
    Reference holdReference(int position) {
        if (holdReferences.isEmpty()) return Reference.NONE;
        MalformedException.require(position < holdReferences.size(), "fewer references than holds");
        return holdReferences.get(position);
    }

    @Override
    public void write(Writer out) {
        long day = timeMs == 0 ? closedDay : closedDay | HAS_TIME;
        out.put(balances).list(expired).put(new MarkedNumber(day, !holdReferences.isEmpty()));
        if (!holdReferences.isEmpty()) out.list(holdReferences);
        if (timeMs != 0) out.u64(timeMs);
    }
}
