package meridian.testkit.load.drive;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.Answers;

/// Takes the answers to one request in order, and joins neighbours that are alike.
public final class Reply {
    /// Stands in [Answers] only until the bank has taken them.
    static final int PENDING = -3;

    private static final Map<String, Outcome> DECLINES = Arrays.stream(Outcome.values())
            .filter(Outcome::isDecline)
            .collect(toUnmodifiableMap(Outcome::reason, outcome -> outcome));

    private final BankLoad bank;
    private final int endSequence;
    private final boolean followsOpenAttempt;
    private final List<Answers> runs = new ArrayList<>(2);
    private long answeredNanos;

    // The run that is still growing.
    private int firstSequence;
    private int count;
    private int code;
    private long height;
    private int firstIndex;
    private Basis basis = Basis.NONE;

    /// @param followsOpenAttempt an earlier attempt was not refused and may still apply, so a refusal ends nothing
    Reply(BankLoad bank, int firstSequence, int count, boolean followsOpenAttempt) {
        this.followsOpenAttempt = followsOpenAttempt;
        this.bank = bank;
        this.firstSequence = firstSequence;
        this.endSequence = firstSequence + count;
    }

    /// The answer to the next transfer. Its height and index count only if it is certified.
    public void add(Status status, String reason, long atHeight, int atIndex, Basis restsOn) {
        if (firstSequence + count == endSequence) throw new IllegalStateException("more answers than transfers");
        int next = status.isTurnedAway() && followsOpenAttempt ? PENDING : codeOf(status, reason);
        boolean continues =
                next == code && restsOn == basis && (next < 0 || (atHeight == height && atIndex == firstIndex + count));
        if (count == 0 || !continues) {
            endRun();
            code = next;
            basis = restsOn;
            height = next < 0 ? 0 : atHeight;
            firstIndex = next < 0 ? 0 : atIndex;
        }
        count++;
    }

    /// Transfers that got no answer are pending.
    public void close() {
        endRun();
        count = endSequence - firstSequence;
        code = PENDING;
        basis = Basis.NONE;
        endRun();
        bank.take(runs);
    }

    private void endRun() {
        if (answeredNanos == 0) answeredNanos = bank.nowNanos();
        if (count == 0) return;
        runs.add(new Answers(bank.index(), firstSequence, count, code, height, firstIndex, basis, answeredNanos));
        firstSequence += count;
        count = 0;
    }

    static int codeOf(Status status, String reason) {
        return switch (status) {
            case APPLIED -> Outcome.APPLIED.code();
            case CANCELLED -> Outcome.CANCELLED.code();
            case DECLINED -> DECLINES.containsKey(reason) ? DECLINES.get(reason).code() : Answers.REJECTED;
            case PENDING -> PENDING;
            case REFUSED, UNKNOWN -> Answers.REFUSED;
            case CONFLICT, INVALID, EXPIRED -> Answers.REJECTED;
        };
    }
}
