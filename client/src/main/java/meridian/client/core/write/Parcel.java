package meridian.client.core.write;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Operations;
import meridian.protocol.proof.BatchResult;
import org.jspecify.annotations.Nullable;

/// The operations of one batch and the callers who wait for them, from being gathered until being indexed.
final class Parcel {
    /// Neighbouring positions of a submission that wait for neighbouring operations of this parcel.
    private static final class Run {
        final Submission submission;
        final int position;
        final int slot;
        /// The reason of the conflict that they get in place of the outcomes, if any.
        final @Nullable String conflict;
        /// Whether its call put these operations here, and so is the one that gets no replay.
        final boolean isOriginal;

        int length = 1;

        Run(Submission submission, int position, int slot, @Nullable String conflict, boolean isOriginal) {
            this.conflict = conflict;
            this.isOriginal = isOriginal;
            this.submission = submission;
            this.position = position;
            this.slot = slot;
        }
    }

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final long begunNanos;
    private long sealedNanos;
    private long signedNanos;
    private final SequencedSet<Run> runs = new LinkedHashSet<>(4);
    private byte[] operations;
    private int[] offsets = new int[4];
    private int count;
    private int credits;
    private long firstNumber;
    private @Nullable Batch batch;
    private @Nullable Link result;
    private @Nullable Link early;
    private Basis earlyBasis = Basis.NONE;
    private long earlyNanos;
    private int answeredEarly;
    private boolean mustBeSigned;

    Parcel(int expectedBytes, long begunNanos) {
        operations = new byte[expectedBytes];
        this.begunNanos = begunNanos;
    }

    long begunNanos() {
        return begunNanos;
    }

    int count() {
        return count;
    }

    /// How many of its operations the ledger's window may list.
    int credits() {
        return credits;
    }

    void countCredit() {
        credits++;
    }

    /// The number that [OpenIds] gave its first id.
    long firstNumber() {
        return firstNumber;
    }

    void numberFrom(long first) {
        firstNumber = first;
    }

    int sizeBytes() {
        return offsets[count];
    }

    /// Appends the operation under the cursor, and returns its slot.
    int append(byte[] packed, OperationCursor cursor) {
        int length = cursor.end() - cursor.start();
        int end = sizeBytes() + length;
        if (end > operations.length) operations = Arrays.copyOf(operations, 2 * end);
        if (count + 1 == offsets.length) offsets = Arrays.copyOf(offsets, 4 * offsets.length);
        System.arraycopy(packed, cursor.start(), operations, sizeBytes(), length);
        offsets[count + 1] = end;
        return count++;
    }

    boolean holds(int slot, byte[] packed, OperationCursor cursor) {
        return Operations.areSame(operations, offsets[slot], offsets[slot + 1], packed, cursor.start(), cursor.end());
    }

    /// An operation's id follows its first byte.
    boolean hasId(int slot, long high, long low) {
        int at = offsets[slot] + 1;
        return (long) LONGS.get(operations, at) == high && (long) LONGS.get(operations, at + Long.BYTES) == low;
    }

    boolean isCancel(int slot) {
        return kindAt(slot) == Kind.CANCEL;
    }

    Kind kindAt(int slot) {
        var cursor = new OperationCursor(0, operations);
        cursor.seek(offsets[slot]);
        cursor.next();
        return cursor.kind();
    }

    void forEachOperation(int bank, Consumer<OperationCursor> each) {
        var cursor = new OperationCursor(bank, operations);
        for (int slot = 0; slot < count && cursor.next(); slot++) each.accept(cursor);
    }

    /// Ends the gathering, and returns the packed operations.
    byte[] seal(long nowNanos) {
        sealedNanos = nowNanos;
        if (operations.length != sizeBytes()) operations = Arrays.copyOf(operations, sizeBytes());
        return operations;
    }

    long signedNanos() {
        return signedNanos;
    }

    void signed(Batch signed, long nowNanos) {
        signedNanos = nowNanos;
        batch = signed;
    }

    Batch batch() {
        return requireNonNull(batch, "the parcel is not signed yet");
    }

    @Nullable
    Link result() {
        return result;
    }

    /// Of either kind.
    boolean hasCertificate() {
        return early != null || result != null;
    }

    /// When its early certificate came, or else the given time.
    long certifiedNanos(long otherwiseNanos) {
        return early == null ? otherwiseNanos : earlyNanos;
    }

    Answer answerAt(int slot) {
        Link link = result != null ? result : early;
        if (link == null) return Answer.uncertified(Status.PENDING, "");
        int index = link.result().firstIndex() + slot;
        Basis basis = result != null ? Basis.COMMIT : earlyBasis;
        return Answer.certified(link.outcomes().get(slot), link.result().height(), index, true, basis);
    }

    /// Gives a position of a submission the outcome of a slot, once there is a certificate that it takes.
    void await(int slot, Submission submission, int position) {
        if (early != null && submission.takes(earlyBasis)) {
            tell(early, earlyBasis, slot, submission, position, true);
        } else {
            join(slot, submission, position, null, false);
        }
    }

    /// The same for the call that has just appended the slot.
    void awaitOwn(int slot, Submission submission, int position) {
        join(slot, submission, position, null, true);
    }

    /// Whether it has a certificate that this submission takes.
    boolean isCertifiedFor(Submission submission) {
        return result != null || (early != null && submission.takes(earlyBasis));
    }

    /// Gives a position a conflict once this parcel [#isCertifiedFor] it. Until then a takeover could void the parcel.
    void conflictOnceCertified(int slot, Submission submission, int position, String reason) {
        join(slot, submission, position, reason, false);
    }

    /// Callers may retry for as long as an outage lasts, and one that has left is charged to nobody.
    private void join(int slot, Submission submission, int position, @Nullable String conflict, boolean isOriginal) {
        if (extendLastRun(slot, submission, position, conflict, isOriginal)) return;
        mustBeSigned |= submission.turn() != null;
        var run = new Run(submission, position, slot, conflict, isOriginal);
        runs.add(run);
        run.submission.whenHandedBack(() -> mustBeSigned |= runs.remove(run));
    }

    /// Whether a labelled write has waited for it, which others may have followed, or a caller has left with `pending`
    /// and could not be told of a refusal.
    boolean mustBeSigned() {
        return mustBeSigned;
    }

    /// Tells all who wait for it that it will never be signed, and returns them.
    List<Submission> turnAway(Function<Submission, Status> status) {
        for (Run run : runs) {
            for (int i = 0; i < run.length; i++)
                run.submission.answer(run.position + i, status.apply(run.submission), Reasons.OVERLOADED);
        }
        return runs.stream().map(run -> run.submission).toList();
    }

    /// Answers those of its callers who take an early certificate.
    void certifiedEarly(Link proven, Basis basis, Callers callers) {
        early = proven;
        earlyBasis = basis;
        earlyNanos = callers.nanoTime();
        List<Run> answered = answerRuns(proven, basis);
        for (Run run : answered) answeredEarly += run.length;
        hand(answered, basis, callers);
    }

    /// The early certificate has been declared void.
    void retractEarly() {
        early = null;
    }

    /// Answers the rest of its callers.
    void certified(Link proven, Callers callers) {
        if (result != null) return;
        result = proven;
        if (answeredEarly > 0) callers.confirmed(answeredEarly, earlyNanos);
        hand(answerRuns(proven, Basis.COMMIT), Basis.COMMIT, callers);
    }

    private List<Run> answerRuns(Link proven, Basis basis) {
        var due = new ArrayList<Run>(runs.size());
        runs.removeIf(run -> run.submission.takes(basis) && due.add(run));
        for (Run run : due) {
            for (int i = 0; i < run.length; i++) {
                if (run.conflict == null)
                    tell(proven, basis, run.slot + i, run.submission, run.position + i, !run.isOriginal);
                else if (run.conflict.equals(Reasons.ID_REUSED))
                    run.submission.conflict(run.position + i, answerAt(run.slot + i));
                else run.submission.answer(run.position + i, Status.CONFLICT, run.conflict);
            }
        }
        return due;
    }

    private static void tell(
            Link proven, Basis basis, int slot, Submission submission, int position, boolean replayed) {
        BatchResult result = proven.result();
        submission.certify(
                position, proven.outcomes().get(slot), result.height(), result.firstIndex() + slot, replayed, basis);
    }

    private void hand(List<Run> answered, Basis basis, Callers callers) {
        for (Run run : answered) {
            callers.certified(run.submission, run.length, basis, sealedNanos, signedNanos);
            if (run.submission.isAnswered()) callers.update(run.submission);
        }
    }

    private boolean extendLastRun(
            int slot, Submission submission, int position, @Nullable String conflict, boolean isOriginal) {
        if (runs.isEmpty()) return false;
        Run last = runs.getLast();
        boolean adjoins = last.submission.equals(submission)
                && last.position + last.length == position
                && last.slot + last.length == slot
                && last.isOriginal == isOriginal
                && Objects.equals(last.conflict, conflict);
        if (adjoins) last.length++;
        return adjoins;
    }
}
