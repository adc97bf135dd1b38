package meridian.gateway.queue;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import meridian.client.Reasons;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.letter.Room;
import meridian.gateway.queue.QueueTurns.Turn;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// The writer's way through the payments that are due to one payee. It has only a few pages in memory, and two places
/// on the disk: that of the first payment which has had no turn, and that of a *pass* over those which are left before
/// it. The two take pages in turn, so neither old failures nor a long file keep the other waiting.
final class QueueLane {
    private static final int LEAST_PAGE = 32;
    private static final long LEAST_PAUSE_NANOS = 500_000_000;
    private static final long LONGEST_PAUSE_NANOS = 8_000_000_000L;

    /// While a payment only lacks funds or its release, which costs no offer to find out.
    private static final long LONGEST_LOOKING_PAUSE_NANOS = 1_000_000_000;

    /// So that passes over a long lane take about a tenth of the time.
    private static final long PAUSE_NANOS_A_ROW = 50_000;

    private final QueueGround ground;
    private final QueueTurns turns;
    private final LongSupplier roomBytes;
    private final LanePace pace = new LanePace();
    private final Queue<Turn> ready = new ArrayDeque<>();

    /// What the payments that are ready or under way may take.
    private final Map<AccountId, Long> promised = new HashMap<>();

    private byte[] fresh;
    private boolean mayHaveFresh = true;
    private byte @Nullable [] pass;
    private boolean isPassNext;
    private int passed;
    private boolean isAnyShort;
    private long pauseNanos = LEAST_PAUSE_NANOS;
    private long nextPassNanos;
    private boolean isLoading;
    private boolean wasPageInVain;
    private int underWay;
    private long underWayBytes;

    /// @param roomBytes its share of the memory for payments under way
    QueueLane(QueueGround ground, QueueTurns turns, int lane, LongSupplier roomBytes) {
        this.ground = ground;
        this.turns = turns;
        this.roomBytes = roomBytes;
        fresh = OpenRows.startOf(lane);
        nextPassNanos = ground.loop().nanoTime();
    }

    boolean isBusy() {
        return isLoading || underWay > 0 || !ready.isEmpty();
    }

    boolean isSilent() {
        return pace.isSilent();
    }

    /// A twin's may come late, and so lie behind others.
    void arrived(byte[] rank) {
        if (Arrays.compareUnsigned(rank, fresh) < 0) fresh = rank;
        mayHaveFresh = true;
    }

    /// Its first payment is due.
    void tick(QueueEntry first) {
        mayHaveFresh = true;
        byte[] rank = first.rank();
        if (pass == null
                && Arrays.compareUnsigned(rank, fresh) < 0
                && ground.loop().nanoTime() - nextPassNanos >= 0) {
            pass = rank;
            passed = 0;
            isAnyShort = false;
        }
        advance();
    }

    void advance() {
        if (!ground.writes()) {
            while (!ready.isEmpty()) turns.drop(release(ready.remove()));
            return;
        }
        while (!ready.isEmpty() && underWay < pace.window() && (underWay == 0 || underWayBytes < roomBytes.getAsLong()))
            launch(ready.remove());
        if (!isLoading && ready.size() < pace.window()) {
            var _ = ground.loop().tries(this::load);
        }
    }

    private void launch(Turn turn) {
        long bytes = 3L * turn.entry.terms().textBytes() + 2 * Room.OVERHEAD_BYTES;
        long startNanos = ground.loop().nanoTime();
        long answers = pace.answers();
        underWay++;
        underWayBytes += bytes;
        turns.admit(turn, last -> {
            if (!(last instanceof TurnState.Left(String reason))) {
                pace.answered(ground.loop().nanoTime() - startNanos, underWay);
                pauseNanos = LEAST_PAUSE_NANOS;
            } else if (reason.equals(Obstacle.PAYEE_SILENT.label())
                    || reason.equals(Obstacle.TOO_MANY_OFFERS.label())) {
                pace.unanswered(answers);
            }
            underWay--;
            underWayBytes -= bytes;
            var _ = release(turn);
            advance();
        });
    }

    private void load() {
        int most = wasPageInVain ? LanePace.MOST : Math.max(LEAST_PAGE, pace.window());
        List<QueueEntry> page = List.of();
        while (page.isEmpty() && (mayHaveFresh || pass != null)) {
            isPassNext = !isPassNext;
            byte[] from = pass;
            page = from != null && (isPassNext || !mayHaveFresh) ? nextOfPass(from, most) : nextFresh(most);
        }
        if (page.isEmpty()) return;
        isLoading = true;
        turns.begin(page, account -> promised.getOrDefault(account, 0L), this::screened);
    }

    private List<QueueEntry> nextFresh(int most) {
        long nowMs = ground.nowMs();
        List<QueueEntry> page = ground.store()
                .rows()
                .from(fresh, most, true, each -> each.terms().dueMs() <= nowMs);
        mayHaveFresh = page.size() == most;
        if (!page.isEmpty()) fresh = OpenRows.after(page.getLast().rank());
        return page;
    }

    private List<QueueEntry> nextOfPass(byte[] from, int most) {
        List<QueueEntry> page =
                ground.store().rows().from(from, most, true, each -> Arrays.compareUnsigned(each.rank(), fresh) < 0);
        passed += page.size();
        pass = page.size() == most ? OpenRows.after(page.getLast().rank()) : null;
        if (pass == null) {
            long pause = isAnyShort ? Math.min(pauseNanos, LONGEST_LOOKING_PAUSE_NANOS) : pauseNanos;
            nextPassNanos = ground.loop().nanoTime() + Math.max(pause, passed * PAUSE_NANOS_A_ROW);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        }
        return page;
    }

    private void screened(List<Turn> page) {
        isLoading = false;
        wasPageInVain = true;
        for (Turn turn : page) {
            if (turn.state instanceof TurnState.Ready) {
                wasPageInVain = false;
                ready.add(turn);
                promised.merge(turn.entry.terms().from(), promiseOf(turn), Long::sum);
            } else if (turn.state instanceof TurnState.Left(String reason)
                    && (reason.equals(Reasons.FUNDS_SHORT) || reason.equals(QueueReasons.HELD))) {
                isAnyShort = true;
                pauseNanos = Math.min(pauseNanos, LONGEST_LOOKING_PAUSE_NANOS);
            }
        }
        advance();
    }

    private Turn release(Turn turn) {
        long rest = promised.merge(turn.entry.terms().from(), -promiseOf(turn), Long::sum);
        if (rest == 0) promised.remove(turn.entry.terms().from());
        return turn;
    }

    /// One that is only to be ended may have any amount, and their sum must not overflow.
    private static long promiseOf(Turn turn) {
        return Math.min(turn.entry.terms().amount(), Long.MAX_VALUE / (8 * LanePace.MOST));
    }
}
