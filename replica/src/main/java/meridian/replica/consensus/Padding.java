package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.roster.Bank;

/// Counts the batches of a view's blocks that execution will skip. They would pass for congestion, and every archive
/// would have to keep them.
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
    private long inspectedHeight;
    private long skippedBytes;

    Padding(Shared shared) {
        this.shared = shared;
        this.banks = shared.tree().root().roster().banks();
    }

    void enteredView() {
        inspectedHeight = 0;
        skippedBytes = 0;
    }

    boolean isExcessive() {
        return skippedBytes > TOLERATED_BYTES;
    }

    /// Counts the blocks that are new on this path. Every block passes here before it is voted for.
    void inspect(Path path) {
        renewExcuse(path.root().roster().banks());
        if (path.height() <= inspectedHeight) return;
        var _ = path.heads();
        for (Link link : path.links()) {
            if (link.height() <= inspectedHeight
                    || link.header.view() != shared.guard().view()) continue;
            long excused = Math.min(link.skippedBytes, excusedBytes);
            excusedBytes -= excused;
            skippedBytes += link.skippedBytes - excused;
        }
        inspectedHeight = path.height();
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
