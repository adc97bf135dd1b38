package meridian.client.core;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import org.jspecify.annotations.Nullable;

/// The operations of one batch and the callers who wait for them, from being gathered until being indexed.
final class Parcel {
    /// Neighbouring positions of a submission that wait for neighbouring operations of this parcel.
    private static final class Run {
        final Submission submission;
        final int position;
        final int slot;
        int length = 1;

        Run(Submission submission, int position, int slot) {
            this.submission = submission;
            this.position = position;
            this.slot = slot;
        }
    }

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final long begunNanos;
    private long sealedNanos;
    private long signedNanos;
    private final List<Run> runs = new ArrayList<>(2);
    private int pruneAtRuns = 64;
    private byte[] operations;
    private int[] offsets = new int[4];
    private int count;
    private long firstNumber;
    private @Nullable Batch batch;
    private @Nullable Link result;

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
        return Arrays.equals(operations, offsets[slot], offsets[slot + 1], packed, cursor.start(), cursor.end());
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

    Answer answerAt(int slot) {
        if (result == null) return Answer.uncertified(Status.PENDING, "");
        int index = result.result().firstIndex() + slot;
        return Answer.certified(result.outcomes().get(slot), result.result().height(), index, true);
    }

    /// Gives a position of a submission the outcome of a slot, once there is one.
    void await(int slot, Submission submission, int position) {
        if (extendLastRun(slot, submission, position)) return;
        runs.add(new Run(submission, position, slot));
        if (runs.size() >= pruneAtRuns) forgetDepartedCallers();
    }

    /// Answers its callers. For each slot, the first that still waits is told that it is no replay.
    void certified(Link proven, Callers callers) {
        if (result != null) return;
        result = proven;
        long height = proven.result().height();
        int firstIndex = proven.result().firstIndex();
        var untold = new BitSet(count);
        untold.set(0, count);
        for (Run run : runs) {
            for (int i = 0; i < run.length; i++) {
                if (run.submission.isAnswered(run.position + i)) continue;
                int slot = run.slot + i;
                Outcome outcome = proven.outcomes().get(slot);
                run.submission.certify(run.position + i, outcome, height, firstIndex + slot, !untold.get(slot));
                untold.clear(slot);
            }
        }
        callers.untold().add(height, firstIndex, untold);
        for (Run run : runs) {
            callers.certified(run.submission, run.length, sealedNanos, signedNanos);
            if (run.submission.isAnswered()) callers.update(run.submission);
        }
        runs.clear();
    }

    private boolean extendLastRun(int slot, Submission submission, int position) {
        if (runs.isEmpty()) return false;
        Run last = runs.getLast();
        boolean adjoins = last.submission.equals(submission)
                && last.position + last.length == position
                && last.slot + last.length == slot;
        if (adjoins) last.length++;
        return adjoins;
    }

    /// Callers may retry for as long as an outage lasts.
    private void forgetDepartedCallers() {
        runs.removeIf(run -> run.submission.isAnswered());
        pruneAtRuns = 64 + 2 * runs.size();
    }
}
