package meridian.replica.signing;

import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Trail;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The marks that bind a key in the later views of its epoch. Each only rises.
///
/// @param lock the highest notarization that it has finalized
/// @param held the highest lock that was on its disk with all its batches and ancestors
/// @param trail leads to its tip, from what was the held lock when it voted for that
/// @param clocks allow the tip's time. A tip with the time of that lock needs none
record Locks(
        @Nullable Certificate<Vote> lock,
        @Nullable Certificate<Vote> held,
        @Nullable Trail trail,
        @Nullable Clocks clocks)
        implements Writable {
    static final Locks NONE = new Locks(null, null, null, null);

    Locks locking(Certificate<Vote> notarization) {
        return new Locks(notarization, held, trail, clocks);
    }

    Locks holding() {
        return new Locks(lock, lock, trail, clocks);
    }

    Locks tipping(Trail next, @Nullable Clocks allowing) {
        return new Locks(lock, held, next, allowing);
    }

    Locks with(@Nullable Clocks stored) {
        return new Locks(lock, held, trail, stored);
    }

    boolean isLockHeld() {
        return lock != null && held != null && lock.statement().equals(held.statement());
    }

    @Nullable
    Tip tip() {
        return trail == null ? null : trail.tip();
    }

    /// From the lock to the tip, if that is above it.
    @Nullable
    Trail trailFromLock() {
        if (lock == null || trail == null) return null;
        boolean isAbove = trail.tip().rank().isAbove(lock.statement().rank());
        return isAbove ? trail.above(lock.statement().height()) : null;
    }

    /// No OUTCOME of this key above this height can be part of a certificate.
    long backedHeight() {
        if (lock == null) return 0;
        Vote locked = lock.statement();
        boolean isInView = trail != null && trail.lowest().view() == locked.view();
        long tipHeight = trail != null && isInView
                ? trail.lowest().height() + trail.steps().size()
                : 0;
        return Math.max(locked.height(), tipHeight);
    }

    /// The clocks change far less often than the rest, so the record stores them apart.
    static Locks read(Reader in) {
        Certificate<Vote> lock = in.optional(Certificate::readVote);
        return new Locks(lock, in.bool() ? lock : in.optional(Certificate::readVote), in.optional(Trail::read), null);
    }

    @Override
    public void write(Writer out) {
        out.optional(lock).bool(isLockHeld());
        if (!isLockHeld()) out.optional(held);
        out.optional(trail);
    }
}
