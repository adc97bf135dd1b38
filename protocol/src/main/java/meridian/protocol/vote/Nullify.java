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
