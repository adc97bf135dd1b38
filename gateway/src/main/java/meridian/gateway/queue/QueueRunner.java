package meridian.gateway.queue;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.mirror.Shelf;

/// Keeps a [PaymentQueue]'s lanes and its sweep going. It belongs to the queue's loop.
final class QueueRunner {
    private static final Duration TICK = Duration.ofMillis(500);
    private static final int TICKS_A_SWEEP = 2;

    /// Of payments under way, in all lanes together. Instant ones share that memory, and keep the rest.
    private static final long MOST_BYTES = 16 << 20;

    private static final int PART_OF_THE_ALLOWANCE = 8;

    private final QueueGround ground;
    private final QueueTurns turns;
    private final QueueSweep sweep;
    private final Map<Integer, QueueLane> lanes = new LinkedHashMap<>();
    private long laneBytes = MOST_BYTES;
    private long ticks;
    private boolean isTicking;
    private boolean isReplaying;
    private boolean isCallingWriter;
    private boolean isHeld;

    QueueRunner(QueueGround ground, QueueTurns turns) {
        this.ground = ground;
        this.turns = turns;
        sweep = new QueueSweep(ground, turns);
    }

    /// A bank that has never queued a payment has no timer for it.
    void start() {
        ground.store().onArrival(added -> ground.loop().post(() -> arrived(added)));
        ground.store().mirror.whenQueued(() -> ground.loop().post(this::beginToTick));
    }

    boolean isSilent(int lane) {
        QueueLane known = lanes.get(lane);
        return known != null && known.isSilent();
    }

    private void beginToTick() {
        if (isTicking) return;
        isTicking = true;
        tick();
        ground.loop().every(TICK, this::tick);
    }

    private void arrived(List<QueueEntry> added) {
        if (!ground.writes() || !ground.isAllowed()) return;
        var woken = new LinkedHashSet<QueueLane>();
        for (QueueEntry entry : added) {
            QueueLane lane = laneOf(entry);
            lane.arrived(entry.rank());
            woken.add(lane);
        }
        woken.forEach(QueueLane::advance);
    }

    private void tick() {
        var _ = ground.loop().tries(() -> {
            OpenRows rows = ground.store().rows();
            if (rows.restarts() != ground.gateway().lineage().restarts()) reopenRows(rows);
            long depth = rows.depth();
            long nowMs = ground.nowMs();
            List<QueueEntry> due = depth == 0
                    ? List.of()
                    : rows.heads().stream()
                            .filter(each -> each.terms().dueMs() <= nowMs)
                            .toList();
            long sinceMs =
                    due.stream().mapToLong(each -> each.terms().dueMs()).min().orElse(nowMs);
            ground.store().measured(new QueueSize(depth, nowMs - sinceMs, isHeld && depth > 0));
            if (depth == 0) ground.store().dated.swept();
            if (!ground.isAllowed()) return;
            serve(due);
            if (depth > 0 && ticks++ % TICKS_A_SWEEP == 0) {
                sweep.begin();
                lookForRelease();
            }
        });
    }

    private void serve(List<QueueEntry> due) {
        long room = Math.min(MOST_BYTES, ground.parts().allowance().share().totalBytes() / PART_OF_THE_ALLOWANCE);
        laneBytes = room / Math.max(1, due.size());
        var wanted = due.stream().map(each -> each.terms().lane()).toList();
        lanes.entrySet().removeIf(lane -> !lane.getValue().isBusy() && !wanted.contains(lane.getKey()));
        if (ground.writes()) due.forEach(first -> laneOf(first).tick(first));
        else if (!due.isEmpty()) callWriter(due.getFirst().terms().id());
    }

    /// A spare takes over only while somebody waits for the writer.
    private void callWriter(UUID id) {
        if (isCallingWriter) return;
        isCallingWriter = true;
        ground.then(
                ground.gateway().withNoCaller().usedAmong(List.of(id), 0, QueueGround.PATIENCE),
                (_, _) -> isCallingWriter = false);
    }

    /// A ceremony may have voided what ended a payment, so all are open again until a sweep has looked.
    private void reopenRows(OpenRows rows) {
        if (isReplaying) return;
        isReplaying = true;
        ground.then(ground.store().mirror.replay(Shelf.QUEUE), (_, failure) -> {
            isReplaying = false;
            if (failure != null) return;
            var _ = ground.loop()
                    .tries(() -> rows.noteRestarts(ground.gateway().lineage().restarts()));
        });
    }

    private void lookForRelease() {
        UUID release = QueueGround.releaseUnder(ground.gateway().lineage());
        if (release == null || !sweep.hasAnyFromBefore()) {
            isHeld = false;
            return;
        }
        ground.then(ground.gateway().settledAmong(List.of(release), QueueGround.PATIENCE), (used, _) -> {
            if (used != null) isHeld = used.isEmpty();
        });
    }

    private QueueLane laneOf(QueueEntry entry) {
        return lanes.computeIfAbsent(entry.terms().lane(), lane -> new QueueLane(ground, turns, lane, () -> laneBytes));
    }
}
