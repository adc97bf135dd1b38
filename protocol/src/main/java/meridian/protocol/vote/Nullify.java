package meridian.protocol.vote;

import meridian.protocol.committee.Committee;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A member leaves a view for good, and swears that it has finalized nothing above its lock.
///
/// @param version 1 is only read, and names no tip
public record Nullify(
        int version,
        long epoch,
        long view,
        Rank lock,
        @Nullable Tip tip) implements Statement {
    public Nullify(long epoch, long view, Rank lock, @Nullable Tip tip) {
        this(2, epoch, view, lock, tip);
    }

    public Nullify(long epoch, long view, Rank lock) {
        this(epoch, view, lock, null);
    }

    /// Whether a view may be opened with it: any tip is at most [Tip#MAX_ABOVE_LOCK] blocks above a lock of its own
    /// view, or is of an earlier view. Version 1 says nothing of tips.
    public boolean canOpen() {
        if (tip == null) return version > 1;
        Rank rank = tip.rank();
        return rank.view() > 0
                && (rank.view() < lock.view()
                        || (rank.view() == lock.view() && rank.height() - lock.height() <= Tip.MAX_ABOVE_LOCK));
    }

    public boolean hasTipAboveLock() {
        return tip != null && tip.rank().isAbove(lock);
    }

    @Override
    public int signersNeeded(Committee committee) {
        return committee.quorum();
    }

    @Override
    public String purpose() {
        return "nullify/" + version;
    }

    public static Nullify read(Reader in) {
        int version = in.version(2);
        return new Nullify(version, in.u64(), in.u64(), Rank.read(in), version == 1 ? null : in.optional(Tip::read));
    }

    @Override
    public void write(Writer out) {
        out.version(version).u64(epoch).u64(view).put(lock);
        if (version > 1) out.optional(tip);
    }
}
