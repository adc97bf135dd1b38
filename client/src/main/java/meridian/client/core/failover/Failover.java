package meridian.client.core.failover;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import meridian.client.core.trust.Backoff;
import meridian.client.core.write.Submission;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import org.jspecify.annotations.Nullable;

/// Judges whether the writer has failed. That needs proof that the fault is not this gateway's own: a quorum of members
/// has passed a probe on, and no reply has come. So a gateway that was cut off or frozen deposes nobody when it
/// returns.
///
/// A wrong verdict costs one opening, and never an answer's truth.
final class Failover {
    /// A reply travels twice as far as a receipt.
    private static final int RECEIPT_TIMES = 3;

    /// Takeovers that follow each other sooner than this double the patience.
    private static final long CALM_NANOS = 5_000_000_000L;

    /// After an outage the writer needs up to a second to send its batches again.
    private static final long STALL_NANOS = 1_500_000_000;

    /// One may be late news of the last block before an outage.
    private static final int RISES_IN_A_STALL = 2;

    /// A longer silence was a failure, and says nothing of how the other gateway runs.
    static final long LATEST_NANOS = 2_000_000_000L;

    /// A host that is short of CPU pauses for longer than a healthy one. Its writer is still replaced within a second.
    static final Duration MOST_LATENESS = Duration.ofMillis(600);

    /// A writer takes a list in one step, during which it replies to nothing. This allows for code not yet compiled.
    private static final long NANOS_PER_OPERATION = 10_000;

    /// About 4 s of them. A process that is short of CPU may send several before it reads the receipts of the first.
    private static final int RECENT_PROBES = 8;

    private static final class Probe {
        final long serial;
        final Set<Peer.Node> receipts = new HashSet<>();
        long sentNanos;
        int withoutWriter;
        long quorumAfterNanos = -1;

        Probe(long serial, long sentNanos) {
            this.serial = serial;
            this.sentNanos = sentNanos;
        }
    }

    private final Backoff patience = new Backoff(Duration.ofMillis(100), Duration.ofMillis(1600));

    private final Allowance lateness = new Allowance(MOST_LATENESS);

    /// It does not pay to take over sooner than a takeover takes, which on a crawling ledger is seconds.
    private final Allowance cost = new Allowance(Duration.ofSeconds(4));

    /// Gateways that take the bank from each other are both alive and both late, so a takeover gains nothing.
    private final Allowance duel = new Allowance(Duration.ofSeconds(3));

    private final Deque<Probe> recent = new ArrayDeque<>();
    private long patienceNanos = patience.failed();
    private boolean isCalm = true;
    private boolean isOpening;
    private long openedNanos;
    private long takeoverNanos;
    private @Nullable Probe unanswered;
    private @Nullable Probe lastStraw;
    private boolean knowsOfNoWriter;
    private boolean isStalled;
    private long stalledNanos;
    private long ledgerHeight;
    private int risesInStall;

    /// The oldest probe that reached a quorum is the one to wait for. Any recent one may show that there is no writer.
    void probed(long serial, long nowNanos) {
        if (recent.size() == RECENT_PROBES) recent.removeFirst();
        recent.add(new Probe(serial, nowNanos));
        if (unanswered == null || unanswered.quorumAfterNanos < 0) unanswered = recent.getLast();
    }

    void receipt(Peer.Node member, long serial, boolean toWriter, Committee committee, long nowNanos) {
        if (unanswered == null) return;
        Probe probe = unanswered.serial == serial
                ? unanswered
                : recent.stream()
                        .filter(each -> each.serial == serial)
                        .findFirst()
                        .orElse(null);
        if (probe == null || committee.seatOf(member.name()) == Committee.NO_SEAT) return;
        if (!probe.receipts.add(member)) return;
        if (probe.receipts.size() == committee.quorum()) probe.quorumAfterNanos = nowNanos - probe.sentNanos;
        if (!toWriter && ++probe.withoutWriter == committee.quorum()) knowsOfNoWriter = true;
    }

    /// The writer has had the letter with this serial.
    ///
    /// @param stalled the writer cannot get its batches certified, though this gateway sees the ledger go on
    /// @param height the highest that this gateway has seen certified
    void replied(long serial, boolean stalled, long height, long nowNanos) {
        if (unanswered != null && serial >= unanswered.serial) {
            wasLate(nowNanos - unanswered.sentNanos, nowNanos);
            unanswered = null;
        }
        recent.removeIf(probe -> probe.serial <= serial);
        knowsOfNoWriter = false;
        if (stalled && !isStalled) stalledNanos = nowNanos;
        risesInStall = isStalled ? risesInStall + (height > ledgerHeight ? 1 : 0) : 0;
        ledgerHeight = height;
        isStalled = stalled;
    }

    /// This gateway did not run for so long, and a reply may be waiting for it.
    void excuse(long nanos) {
        if (unanswered != null && unanswered.quorumAfterNanos >= 0) unanswered.sentNanos += nanos;
    }

    /// What was learnt so far is about another writer, or too old.
    void forget() {
        recent.clear();
        unanswered = null;
        knowsOfNoWriter = false;
        isStalled = false;
    }

    /// @param handedOver how many operations the writer has been sent in long lists, and may be busy with
    /// @param leastNanos how long a writer that the members still know may be silent in any case
    boolean hasWriterFailed(int handedOver, long leastNanos, long nowNanos) {
        if (!isCalm && nowNanos - takeoverNanos > CALM_NANOS) {
            isCalm = true;
            patience.reset();
            patienceNanos = patience.failed();
        }
        boolean isLeftBehind = isStalled && risesInStall >= RISES_IN_A_STALL;
        if (isLeftBehind && nowNanos - stalledNanos > STALL_NANOS + patienceNanos + cost.nanos(nowNanos)) return true;
        if (knowsOfNoWriter && isCalm) return true;
        if (unanswered == null || unanswered.quorumAfterNanos < 0) return false;
        long allowedNanos = Math.max(patienceNanos, Math.max(lateness.nanos(nowNanos), cost.nanos(nowNanos)));
        allowedNanos = Math.max(allowedNanos, Math.max(leastNanos, duel.nanos(nowNanos)));
        allowedNanos += Math.min(handedOver, Submission.MAX_OPERATIONS) * NANOS_PER_OPERATION;
        return nowNanos - unanswered.sentNanos >= Math.max(allowedNanos, RECEIPT_TIMES * unanswered.quorumAfterNanos);
    }

    /// The other gateway has called this one as its writer. If it was deposed a moment ago, it was only late.
    void calledAsWriter(long nowNanos) {
        if (lastStraw != null) wasLate(nowNanos - lastStraw.sentNanos, nowNanos);
        lastStraw = null;
    }

    /// Another gateway has taken the bank from this one.
    void deposed(long nowNanos) {
        if (!isCalm && nowNanos - takeoverNanos <= CALM_NANOS) duel.saw(nowNanos - takeoverNanos, nowNanos);
    }

    /// This gateway's opening has been applied, or another's in its place.
    void settled(long nowNanos) {
        if (isOpening) cost.saw(nowNanos - openedNanos, nowNanos);
        isOpening = false;
    }

    /// The opening of a gateway that starts, or was asked, is no verdict, but shows as well as any what a takeover
    /// would cost.
    void opened(long nowNanos) {
        isOpening = true;
        openedNanos = nowNanos;
    }

    void tookOver(long nowNanos) {
        opened(nowNanos);
        lastStraw = unanswered;
        forget();
        isCalm = false;
        takeoverNanos = nowNanos;
        patienceNanos = patience.failed();
    }

    private void wasLate(long silenceNanos, long nowNanos) {
        if (silenceNanos < duel.nanos(nowNanos)) duel.saw(silenceNanos, nowNanos);
        if (silenceNanos <= LATEST_NANOS) lateness.saw(silenceNanos, nowNanos);
    }
}
