package meridian.replica.seat;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.consensus.Consensus;
import meridian.replica.consensus.Seat;
import meridian.replica.consensus.Waste;
import meridian.replica.signing.Decision;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// This node's service in one epoch's committee: ordering blocks, and certifying what they did.
final class Term {
    private final Seat seat;
    private final SigningGuard guard;
    private final Consensus.Surroundings around;
    private final Execution execution;
    private final ResultFeed feed;
    private final Consensus consensus;
    private final Certifier certifier;

    /// An earlier life may have signed any result up to here.
    private final long signableBefore;

    /// Everything up to `standing` is certified.
    Term(
            Seat seat,
            SigningGuard guard,
            Consensus.Surroundings around,
            Execution execution,
            ResultFeed feed,
            Standing standing) {
        this.seat = seat;
        this.guard = guard;
        this.around = around;
        this.execution = execution;
        this.feed = feed;
        around.health().watch(seat.others());
        Decision decided = guard.decided();
        signableBefore = decided == null ? 0 : decided.height();
        tellReach(standing.commit());
        certifier = new Certifier(seat, guard, standing.height(), this::gathered);
        consensus = new Consensus(
                around,
                seat,
                guard,
                standing.asRoot(),
                standing.height(),
                () -> seat.post(certifier::signWhatIsDecided));
        seat.every(Duration.ofNanos(Certifier.STALL_NANOS), () -> {
            if (certifier.resendIfStalled()) consensus.shareFinalization();
        });
    }

    Seat seat() {
        return seat;
    }

    Consensus consensus() {
        return consensus;
    }

    boolean uses(@Nullable SigningGuard other) {
        return guard.equals(other);
    }

    /// A message of this epoch, or of none.
    void receive(Peer.Node from, ConsensusMessage message, long arrivedNanos) {
        int member = seat.committee().seatOf(from.name());
        if (member == Committee.NO_SEAT || member == seat.index()) return;
        switch (message) {
            case Committed(var commit) when commit.seat() == member -> certifier.count(commit, false);
            case CommitCertified(var certificate) -> certifier.receive(certificate);
            default -> consensus.receive(member, message, arrivedNanos);
        }
        if (message instanceof Heartbeat heartbeat) certifier.remind(member, heartbeat);
    }

    void executed(Standing standing, BlockHeader block, Waste waste, Supplier<List<BatchProof>> results) {
        Commit commit = standing.commit();
        if (commit.epoch() != seat.epoch()) return;
        consensus.executed(standing.asRoot(), block, waste);
        tellReach(commit);
        if (consensus.hasDecided(commit.block())) certifier.sign(commit, signed -> feed.push(signed, results));
    }

    private void tellReach(Commit executed) {
        if (executed.epoch() == seat.epoch() && executed.endsEpoch()) feed.reached(seat.epoch() + 1, executed.height());
        else if (executed.height() >= signableBefore) feed.reached(seat.epoch(), executed.height());
    }

    private void gathered(Certificate<Commit> certificate) {
        certified(certificate);
        execution.certified(certificate);
    }

    void certified(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        if (commit.epoch() != seat.epoch() || !certifier.advance(certificate)) return;
        consensus.certified(commit);

        feed.certified(certificate);
        if (commit.endsEpoch()) seat.broadcast(new CommitCertified(certificate));
    }

    OrderingReport.TermReport report() {
        Committee committee = seat.committee();
        return new OrderingReport.TermReport(
                seat.epoch(),
                guard.view(),
                committee.member(committee.leaderSeat(guard.view())).name(),
                certifier.height(),
                certifier.sinceCertificateNanos(),
                around.health().quorumRoundTripNanos(committee),
                around.syncNanos().getAsLong(),
                seat.others().stream().map(around.health()::report).toList());
    }
}
