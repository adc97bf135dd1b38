package meridian.gateway.courier;

import java.util.UUID;
import meridian.protocol.wire.Bytes;

/// What a [Consignment] has its [Courier] do.
sealed interface ConsignmentEffect {
    record Later(long delayNanos, ConsignmentEvent event) implements ConsignmentEffect {}

    /// Lets its letter stand for the receiver.
    record Offer(Bytes letter, long standingNanos) implements ConsignmentEffect {}

    /// Asks the receiver's bank to listen, if none of its gateways does.
    record Wake(long forNanos) implements ConsignmentEffect {}

    /// Asks this bank's other gateways to keep it too.
    ///
    /// @param onlyIfNeighbour to ask only if the receiver runs in this process
    record AskTwins(Bytes letter, long standingNanos, boolean onlyIfNeighbour) implements ConsignmentEffect {}

    record Write(Bytes letter) implements ConsignmentEffect {}

    record Read() implements ConsignmentEffect {}

    /// Puts its file in the backup store.
    record Shelve() implements ConsignmentEffect {}

    record SetMark(UUID transfer) implements ConsignmentEffect {}

    /// Finds out whether its transfer was made.
    record LookUp(Bytes letter) implements ConsignmentEffect {}

    /// Tells the receiver where its transfer is, since that may have forgotten the credit.
    record Locate(UUID transfer) implements ConsignmentEffect {}

    /// Its transfer is paid, and nobody has acknowledged it in its time. It goes on all the same.
    record ReportOverdue() implements ConsignmentEffect {}

    record Tell(CourierCaller caller, CourierCaller.Standing standing) implements ConsignmentEffect {}

    enum End implements ConsignmentEffect {
        TAKEN,
        /// Only one that moves nothing does.
        RUN_OUT,
        /// Its transfer was not made.
        UNPAID,
        /// The same of one that an earlier life has left, so a restart ceremony may have voided its transfer.
        LOST,
        /// Only this file ends, and another of the same message may take its place.
        DAMAGED
    }
}
