package meridian.client.core.write;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import meridian.client.Basis;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.roster.Roster;

/// Which of a member's later statements on a block this gateway wants at once. The others wait a few milliseconds to
/// share a frame, which saves a busy gateway two frames in three. A quiet one wants them all, but among many banks
/// it lets the COMMITs wait, which only confirm its answers.
public final class Wishes {
    private static final long MEMORY_NANOS = 1_000_000_000;

    /// A quiet gateway has few batches to learn from.
    private static final long QUIET_MEMORY_NANOS = 10 * MEMORY_NANOS;

    /// In a second. With fewer, a statement would seldom meet another frame.
    private static final int BUSY_BATCHES = 50;

    private final LongSupplier clockNanos;
    private final BooleanSupplier isIdle;
    private long lockedNanos;
    private long commitsNanos;
    private long countedNanos;
    private long countedBatches;
    private boolean isBusy;
    private boolean isAmongMany;
    private boolean wasIdle;
    private Subscribe sent = new Subscribe(0);

    /// @param isIdle whether no caller is waiting
    Wishes(LongSupplier clockNanos, BooleanSupplier isIdle) {
        this.isIdle = isIdle;
        this.clockNanos = clockNanos;
        countedNanos = clockNanos.getAsLong();
        lockedNanos = commitsNanos = countedNanos - QUIET_MEMORY_NANOS;
    }

    /// Somebody waits for this certificate, or has had to.
    public void needed(Basis basis) {
        if (basis == Basis.LOCKED) lockedNanos = clockNanos.getAsLong();
        if (basis == Basis.COMMIT) commitsNanos = clockNanos.getAsLong();
    }

    /// Takes the length of the bank's chain. A late ledger makes a gateway send fewer batches. If that made it quiet,
    /// lateness would triple the members' frames, so a busy gateway stays so while it always has callers waiting.
    public void tick(long batches, int banks) {
        isAmongMany = banks > Roster.FEW_BANKS;
        long now = clockNanos.getAsLong();
        boolean hasSentMany = batches - countedBatches >= BUSY_BATCHES;
        isBusy |= hasSentMany;
        wasIdle |= isIdle.getAsBoolean();
        if (now - countedNanos < MEMORY_NANOS) return;
        if (wasIdle) isBusy = hasSentMany;
        wasIdle = false;
        countedBatches = batches;
        countedNanos = now;
    }

    /// Whether it wants more than it last said.
    public boolean haveGrown() {
        return (!sent.awaitsLocked() && wantsLocked()) || (!sent.awaitsCommits() && wantsCommits());
    }

    /// For all members.
    public Subscribe renew(long epoch) {
        sent = new Subscribe(epoch, wantsLocked(), wantsCommits());
        return sent;
    }

    /// For some, so that all are told the same.
    public Subscribe repeat(long epoch) {
        return new Subscribe(epoch, sent.awaitsLocked(), sent.awaitsCommits());
    }

    private boolean wantsLocked() {
        return !isBusy || clockNanos.getAsLong() - lockedNanos < MEMORY_NANOS;
    }

    private boolean wantsCommits() {
        long sinceNanos = clockNanos.getAsLong() - commitsNanos;
        return isBusy ? sinceNanos < MEMORY_NANOS : !isAmongMany || sinceNanos < QUIET_MEMORY_NANOS;
    }
}
