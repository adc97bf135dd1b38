package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.roster.Bank;

/// Adds up the [Waste] in a view's final blocks.
///
/// An honest leader orders batches in vain only until it has executed an act that takes their key out of force. A bank
/// can time that as it likes, so each change to the banks excuses a window's worth, for a moment.
final class Padding {
    private static final int TOLERATED_BYTES = InFlight.ASSURED_BYTES / 4;
    private static final int EXCUSED_BYTES = Voter.MAX_UNCERTIFIED_BYTES / 2;

    private final Shared shared;
    private List<Bank> banks;
    private long excusedBytes;
    private long excusedUntilNanos;

    private long skippedBytes;

    Padding(Shared shared) {
        this.shared = shared;
        this.banks = shared.tree().root().roster().banks();
    }

    void enteredView() {

        skippedBytes = 0;
    }

    boolean isExcessive() {
        return skippedBytes > TOLERATED_BYTES;
    }

    void executed(Waste waste) {
        renewExcuse(shared.tree().root().roster().banks());
        long excused = Math.min(waste.revokedBytes(), excusedBytes);
        excusedBytes -= excused;
        skippedBytes += waste.spentBytes() + waste.revokedBytes() - excused;
    }

    private void renewExcuse(List<Bank> inForce) {
        long now = shared.seat().now();
        if (!inForce.equals(banks)) {
            excusedBytes = EXCUSED_BYTES;
            excusedUntilNanos = now + shared.settings().maxTimeout().toNanos();
        } else if (now - excusedUntilNanos > 0) {
            excusedBytes = 0;
        }
        banks = inForce;
    }
}
