package meridian.replica.seat;

import java.util.List;
import java.util.Map;
import meridian.protocol.act.Reseating;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.stage.StageTotals;
import meridian.replica.liveness.PeerHealth;
import org.jspecify.annotations.Nullable;

/// What ordering has lately observed.
///
/// @param votingKey the key that this node holds, or null while its record is being opened
/// @param checked whether the restart check has passed
/// @param fenced whether the ledger knows this node by another key
/// @param wantsKeyOrdered whether the fresh key of a fenced node should now be put on the ledger
/// @param term absent unless the node is voting
/// @param viewChanges how many views have ended while it voted, by the doubt that most members gave
/// @param interruptedSwap one that this node had voted for when it stopped, and has not executed since
/// @param pooledBytes the memory that all banks' waiting batches take
public record OrderingReport(
        @Nullable PublicKey votingKey,
        long pooledBytes,
        boolean checked,
        boolean fenced,
        boolean wantsKeyOrdered,
        @Nullable TermReport term,
        Map<Doubt, Long> viewChanges,
        @Nullable Reseating interruptedSwap) {
    static final OrderingReport STARTING = new OrderingReport(null, 0, false, false, false, null, Map.of(), null);

    /// The epoch in which this node votes.
    ///
    /// @param others every member but this node
    /// @param stages since the node started
    /// @param lateness of every member, this node included
    public record TermReport(
            long epoch,
            long view,
            String leader,
            long certifiedHeight,
            long sinceCertificateNanos,
            long quorumRoundTripNanos,
            long syncNanos,
            List<PeerHealth.Report> others,
            StageTotals stages,
            List<Lateness> lateness) {}
}
