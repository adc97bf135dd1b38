package meridian.client.core.write;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.protocol.chain.Limits;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// One call's operations and their answers so far. It belongs to the loop until its future completes, and never
/// changes after that.
public final class Submission implements Answers {
    public static final int MAX_OPERATIONS = 100_000;

    /// Ample for the way to the writer and back.
    private static final long FORWARDING_NANOS = 250_000_000;

    private final CompletableFuture<Answers> future = new CompletableFuture<>();
    private final long calledNanos;
    private final long deadlineNanos;
    private final Status[] statuses;
    private final String[] reasons;
    private final long[] heights;
    private final int[] indexes;
    private final boolean[] replays;
    private final Basis[] bases;
    private final byte[] operations;
    private final Await await;
    private final @Nullable Turn turn;
    private final List<Runnable> atEnd = new ArrayList<>(1);
    private int unanswered;

    /// One with a label and no operation has nothing to answer, but others may follow it.
    private boolean awaitsLook;

    private @Nullable String openReason;
    /// The positions that are turned away, and become `refused` if [Refusals] says so.
    private @Nullable BitSet unproven;

    /// Those that are `expired` only if [Refusals] shows that no other gateway can have them on their way.
    private @Nullable BitSet unprovenExpiries;

    private @Nullable BitSet unused;
    private List<Rival> rivals = List.of();
    private BooleanSupplier isOutdated = () -> false;
    private boolean needsFunds;
    private boolean isGuest;
    private boolean isForwarded;
    private boolean mayBeSigned;

    private Submission(
            byte[] operations, int count, @Nullable Turn turn, Await await, long calledNanos, long deadlineNanos) {
        this.turn = turn;
        this.await = await;
        this.operations = operations;
        this.calledNanos = calledNanos;
        this.deadlineNanos = deadlineNanos;
        statuses = new Status[count];
        reasons = new String[count];
        heights = new long[count];
        indexes = new int[count];
        replays = new boolean[count];
        bases = new Basis[count];
        unanswered = count;
        awaitsLook = count == 0 && turn != null;
    }

    /// Checks on the caller's thread that the operations can be put into batches.
    public static Submission of(
            byte[] operations, @Nullable Turn turn, Await await, long calledNanos, long deadlineNanos) {
        int count = 0;
        int groupCount = 0;
        int groupStart = 0;
        try {
            for (var cursor = new OperationCursor(0, operations); cursor.next(); count++) {
                require(groupCount == 0 || cursor.canBeLinked(), "only transfers can be linked");
                boolean fits =
                        ++groupCount <= Limits.BATCH_OPERATIONS && cursor.end() - groupStart <= Limits.BATCH_BYTES;
                require(fits, "a linked group does not fit in one batch");
                if (cursor.linked()) continue;
                groupCount = 0;
                groupStart = cursor.end();
            }
            require(groupCount == 0, "the last transfer is linked to nothing");
            require(count <= MAX_OPERATIONS, "too many operations in one submission");
        } catch (MalformedException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return new Submission(operations, count, turn, await, calledNanos, deadlineNanos);
    }

    /// Before it is handed to the loop. They are in the order of their positions, none of which is in a linked group.
    public Submission unless(List<Rival> any) {
        int last = 0;
        for (Rival rival : any) {
            require(rival.position() >= last && rival.position() < size(), "a rival id is out of order");
            last = rival.position();
        }
        rivals = any;
        return this;
    }

    /// Before it is handed to the loop. Once this is true, what it rests on may be void, and no more of it is signed.
    public void endWhen(BooleanSupplier outdated) {
        isOutdated = outdated;
    }

    /// Before it is handed to the loop. Its debits are signed only if [OwnFunds] covers them, so only here.
    public Submission ifCovered() {
        needsFunds = true;
        return this;
    }

    boolean needsFunds() {
        return needsFunds;
    }

    boolean isOutdated() {
        return isOutdated.getAsBoolean();
    }

    public List<Rival> rivals() {
        return rivals;
    }

    public CompletableFuture<Answers> future() {
        return future;
    }

    /// For whatever refers to it, and must let go once its caller has left.
    void whenHandedBack(Runnable action) {
        atEnd.add(action);
    }

    void handBack() {
        atEnd.forEach(Runnable::run);
        atEnd.clear();
        future.complete(this);
    }

    /// The bank's writer has dealt with it.
    public void lookedAt() {
        awaitsLook = false;
    }

    public byte[] operations() {
        return operations;
    }

    long calledNanos() {
        return calledNanos;
    }

    public long deadlineNanos() {
        return deadlineNanos;
    }

    /// When it is answered `pending` here. The writer ends one that was forwarded, so that an outcome which it calls
    /// new finds the caller still waiting.
    long expiryNanos() {
        return isForwarded ? deadlineNanos + FORWARDING_NANOS : deadlineNanos;
    }

    boolean isForwarded() {
        return isForwarded;
    }

    public void forwarded() {
        isForwarded = mayBeSigned = true;
    }

    /// Whether a batch or another gateway has had any of it, in this life or an earlier one.
    public boolean mayBeSigned() {
        return mayBeSigned;
    }

    void enqueued() {
        mayBeSigned = true;
    }

    public @Nullable Turn turn() {
        return turn;
    }

    public Await await() {
        return await;
    }

    public boolean takes(Basis basis) {
        return await == Await.FIRST || basis == Basis.COMMIT;
    }

    /// Whether its caller is told to send some of it again.
    public boolean hasOpenAnswer() {
        return openReason != null;
    }

    /// It is the writer's copy of a spare's call.
    public void cameFromSpare() {
        isGuest = true;
    }

    boolean isFromSpare() {
        return isGuest;
    }

    /// A spare hears of no position before all are answered, and if it takes over it signs what it has not heard of.
    /// So a refusal must not wait for the other positions, or a later refusal of the same id could overtake it.
    void endIfSpareMustHear() {
        if (isGuest && openReason != null) leaveRestPending(openReason);
    }

    boolean isAnswered(int position) {
        return statuses[position] != null;
    }

    public boolean isAnswered() {
        return unanswered == 0 && !awaitsLook && !awaitsProof();
    }

    public BitSet answered() {
        var answered = new BitSet();
        for (int position = 0; unanswered < size() && position < size(); position++)
            answered.set(position, isAnswered(position));
        return answered;
    }

    void certify(int position, Outcome outcome, long height, int index, boolean replayed, Basis basis) {
        certify(position, Status.of(outcome), outcome.reason(), height, index, replayed, basis);
    }

    public void certify(
            int position, Status status, String reason, long height, int index, boolean replayed, Basis basis) {
        if (isAnswered(position)) return;
        heights[position] = height;
        indexes[position] = index;
        replays[position] = replayed;
        bases[position] = basis;
        answer(position, status, reason);
    }

    /// The id is another operation's, which has this outcome.
    void conflict(int position, Answer other) {
        answer(
                position,
                new Answer(
                        Status.CONFLICT,
                        Reasons.ID_REUSED,
                        other.isApplied() ? other.height() : 0,
                        other.isApplied() ? other.index() : 0,
                        false,
                        Basis.NONE));
    }

    /// Takes an answer that is not certified.
    public void answer(int position, Answer answer) {
        if (isAnswered(position)) return;
        heights[position] = answer.height();
        indexes[position] = answer.index();
        answer(position, answer.status(), answer.reason());
        if (answer.unused()) markUnused(position);
    }

    /// The first answer for a position stands.
    public void answer(int position, Status status, String reason) {
        if (isAnswered(position)) return;
        statuses[position] = status;
        reasons[position] = reason;
        if (status.isOpen()) openReason = reason;
        unanswered--;
    }

    void turnAway(int position, Admission.Denial denial) {
        if (isAnswered(position)) return;
        answer(position, denial.status(), denial.reason());
        if (!denial.isProvable()) return;
        if (unproven == null) unproven = new BitSet();
        unproven.set(position);
    }

    void expire(int position, String reason) {
        if (isAnswered(position)) return;
        answer(position, Status.EXPIRED, reason);
        if (unprovenExpiries == null) unprovenExpiries = new BitSet();
        unprovenExpiries.set(position);
    }

    private void withdrawUnprovenExpiries() {
        if (unprovenExpiries == null) return;
        unprovenExpiries.stream().forEach(position -> {
            statuses[position] = Status.PENDING;
            reasons[position] = Reasons.NOT_THE_WRITER;
        });
        openReason = Reasons.NOT_THE_WRITER;
        unprovenExpiries = null;
    }

    boolean awaitsProof() {
        return unproven != null || unprovenExpiries != null;
    }

    /// Makes the positions that await a proof `refused`, or leaves them `expired`.
    void refuse(boolean areUnused) {
        if (areUnused) unprovenExpiries = null;
        if (unproven == null) return;
        unproven.stream().forEach(areUnused ? this::markUnused : position -> statuses[position] = Status.REFUSED);
    }

    void proofEnded() {
        withdrawUnprovenExpiries();
        unproven = null;
    }

    private void markUnused(int position) {
        statuses[position] = Status.REFUSED;
        if (unused == null) unused = new BitSet();
        unused.set(position);
    }

    /// The spare that forwarded it has a final answer for this position.
    public void skip(int position) {
        if (isAnswered(position)) return;
        statuses[position] = Status.PENDING;
        reasons[position] = "";
        unanswered--;
    }

    /// The highest that any of its answers names, or 0.
    public long highestHeight() {
        long highest = 0;
        for (long height : heights) highest = Math.max(highest, height);
        return highest;
    }

    /// In place of answers that may not be given.
    public Answers allPending(String reason) {
        var untold = new Submission(operations, size(), turn, await, calledNanos, deadlineNanos);
        untold.leaveRestPending(reason);
        return untold;
    }

    void leaveRestPending(String reason) {
        answerRest(Status.PENDING, reason);
    }

    void answerRest(Status status, String reason) {
        awaitsLook = false;
        for (int position = 0; position < size(); position++) answer(position, status, reason);
    }

    @Override
    public int size() {
        return statuses.length;
    }

    @Override
    public Status status(int position) {
        return statuses[position];
    }

    @Override
    public String reason(int position) {
        return reasons[position];
    }

    @Override
    public long height(int position) {
        return heights[position];
    }

    @Override
    public int index(int position) {
        return indexes[position];
    }

    @Override
    public boolean replayed(int position) {
        return replays[position];
    }

    @Override
    public boolean unused(int position) {
        return unused != null && unused.get(position);
    }

    @Override
    public Basis basis(int position) {
        return statuses[position].isCertified() ? bases[position] : Basis.NONE;
    }
}
