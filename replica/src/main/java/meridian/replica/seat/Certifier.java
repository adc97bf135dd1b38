package meridian.replica.seat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tally;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Signs this member's COMMITs, gathers everyone's into certificates, and repeats what a member may have missed.
final class Certifier {
    private static final int MAX_AHEAD_BLOCKS = 1024;
    private static final int LAGGING_BLOCKS = 64;

    private record Unsigned(Commit commit, Consumer<Signed<Commit>> signed) {}

    private final Deque<Unsigned> unsigned = new ArrayDeque<>();
    private final Seat seat;
    private final SigningGuard guard;
    private final Consumer<Certificate<Commit>> certified;
    private final NavigableMap<Long, Tally<Commit>> tallies = new TreeMap<>();
    private final long[] remindedNanos;
    private final long stallNanos;
    private @Nullable Certificate<Commit> latest;
    private long height;
    private long certifiedNanos;
    private @Nullable Signed<Commit> own;
    /// Since when a COMMIT of its own has waited with no new certificate.
    private long waitingNanos;

    Certifier(
            Seat seat,
            SigningGuard guard,
            long certifiedHeight,
            long stallNanos,
            Consumer<Certificate<Commit>> certified) {
        this.stallNanos = stallNanos;
        this.seat = seat;
        this.guard = guard;
        this.certified = certified;
        this.height = certifiedHeight;
        this.certifiedNanos = seat.now();
        this.remindedNanos = new long[seat.committee().size()];
        Arrays.fill(remindedNanos, certifiedNanos);
    }

    long height() {
        return height;
    }

    long sinceCertificateNanos() {
        return seat.now() - certifiedNanos;
    }

    /// Signs as soon as the block's decision is durable, and shows the signature to `signed` first.
    void sign(Commit commit, Consumer<Signed<Commit>> signed) {
        unsigned.add(new Unsigned(commit, signed));
        signWhatIsDecided();
    }

    void signWhatIsDecided() {
        while (!unsigned.isEmpty()
                && guard.hasDurablyDecided(unsigned.getFirst().commit())) {
            Unsigned next = unsigned.removeFirst();
            Signed<Commit> vote = guard.commit(next.commit());
            if (vote == null) continue;
            next.signed().accept(vote);
            seat.broadcast(new Committed(vote));
            if (own == null || own.statement().height() <= height) waitingNanos = seat.now();
            own = vote;
            count(vote, true);
        }
    }

    void count(Signed<Commit> signed, boolean trusted) {
        long at = signed.statement().height();
        long ownHeight = own == null ? 0 : own.statement().height();
        if (at <= height || (!trusted && at > Math.max(height, ownHeight) + MAX_AHEAD_BLOCKS)) return;
        Tally<Commit> tally = tallies.computeIfAbsent(at, _ -> new Tally<>(seat.domain(), seat.committee()));
        Certificate<Commit> certificate = trusted ? tally.addTrusted(signed) : tally.add(signed);
        if (certificate != null) certified.accept(certificate);
    }

    void receive(Certificate<Commit> certificate) {
        if (certificate.statement().height() > height && certificate.isValid(seat.domain(), seat.committee())) {
            certified.accept(certificate);
        }
    }

    /// Takes note of a valid certificate of this epoch, from whatever source. Returns whether it is the newest.
    boolean advance(Certificate<Commit> certificate) {
        long at = certificate.statement().height();
        if (at == height) latest = certificate;
        if (at <= height) return false;
        latest = certificate;
        height = at;
        certifiedNanos = waitingNanos = seat.now();
        tallies.headMap(height, true).clear();
        return true;
    }

    /// Shows the latest certificate to a member that is well behind, or behind at all when nothing moves.
    void remind(int member, Heartbeat heartbeat) {
        long lag = height - heartbeat.certifiedHeight();
        boolean needed = lag > LAGGING_BLOCKS || (lag > 0 && sinceCertificateNanos() > stallNanos);
        if (latest == null || !needed || seat.now() - remindedNanos[member] < stallNanos) return;
        remindedNanos[member] = seat.now();
        seat.send(member, new CommitCertified(latest));
    }

    /// Repeats this member's COMMIT if it has waited too long for a certificate, and says whether it did.
    boolean resendIfStalled() {
        if (own == null || own.statement().height() <= height || seat.now() - waitingNanos <= stallNanos) return false;
        seat.broadcast(new Committed(own));
        return true;
    }
}
