package meridian.protocol.vote;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The result of executing a finalized block. A member never takes one back, and 2f+1 of them are a bank's certificate.
///
/// @param historyRoot the root over the commits of all lower heights
/// @param nextCommittee present exactly when this height ends the epoch
public record Commit(
        long epoch,
        long height,
        long timeMillis,
        Hash block,
        Hash resultsRoot,
        Hash stateRoot,
        Hash historyRoot,
        @Nullable Committee nextCommittee)
        implements Result {

    @Override
    public Commit commit() {
        return this;
    }

    public boolean endsEpoch() {
        return nextCommittee != null;
    }

    @Override
    public int version() {
        return 1;
    }

    @Override
    public int signersNeeded(Committee committee) {
        return committee.quorum();
    }

    @Override
    public String purpose() {
        return "commit/1";
    }

    public static Commit read(Reader in) {
        return new Commit(
                in.u64(),
                in.u64(),
                in.u64(),
                Hash.read(in),
                Hash.read(in),
                Hash.read(in),
                Hash.read(in),
                in.optional(Committee::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(epoch).u64(height).u64(timeMillis).put(block);
        out.put(resultsRoot).put(stateRoot).put(historyRoot).optional(nextCommittee);
    }
}
