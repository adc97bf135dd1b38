package meridian.gateway.courier;

import java.util.function.Consumer;
import meridian.gateway.letter.Reach;
/// Someone who waits for a [Consignment], and is told once.
///
/// @param patienceNanos after which it is told in any case

record CourierCaller(Goal goal, long patienceNanos, Consumer<Standing> then) {
    enum Goal {
        /// This gateway's disk has taken it, or has failed to.
        WRITTEN,
        /// It is on two disks, and the ledger says so.
        SAFE,
        /// The receiver's system has it. Such a caller also waits for this gateway's disk, however long that takes.
        TAKEN
    }

    /// What a caller is told.
    ///
    /// @param isSaved on this gateway's disk
    /// @param isFinal whether its sender can be told to stop
    record Standing(Reach reach, boolean isSaved, boolean isFinal) {
        static final Standing TAKEN = new Standing(Reach.TAKEN, true, true);
    }
}
