package meridian.replica.follower;

import java.time.Duration;
import meridian.protocol.committee.Committee;

/// When a starting node loads its state. A standby has no use for it while the ledger stands still, and after an outage
/// the member that shares its host wants the CPU and the disk. So it loads once the ledger runs, or once it learns
/// that it has a seat. It waits only on a peer's word that the ledger stands still. On the storage loop.
final class FirstLoad {
    /// A ledger that stays down must still be readable.
    private static final Duration LATEST = Duration.ofSeconds(5);

    private static final Duration UNANSWERED = Duration.ofMillis(800);

    private final Follower follower;
    private final Runnable load;
    private boolean mayWait;
    private boolean standsStill;
    private boolean isHeld;
    private boolean isDue;
    private boolean hasBegun;

    FirstLoad(Follower follower, Runnable load) {
        this.follower = follower;
        this.load = load;
    }

    /// Before the node starts. Without this it loads at once, as one must that has no peers to hear from.
    void allowWaiting() {
        mayWait = true;
    }

    /// Before the node starts. Nothing is loaded until [#release].
    void hold() {
        isHeld = true;
    }

    void release() {
        isHeld = false;
        if (isDue) begin();
    }

    /// The block log is open.
    void opened() {
        boolean isNew = follower.blocks().holdings().newest() == null;
        if (!mayWait || isNew || follower.audits() || hasSeat()) {
            begin();
            return;
        }
        follower.blocks().loop().after(LATEST, this::begin);
        follower.blocks().loop().after(UNANSWERED, () -> {
            if (!standsStill) begin();
        });
    }

    void heard(boolean ledgerRuns) {
        if (ledgerRuns) begin();
        else standsStill = true;
    }

    void learntHandover() {
        if (hasSeat()) begin();
    }

    void begin() {
        isDue = true;
        if (hasBegun || isHeld) return;
        hasBegun = true;
        load.run();
    }

    private boolean hasSeat() {
        return follower.epochs().current().seatOf(follower.name()) != Committee.NO_SEAT;
    }
}
