package meridian.gateway.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import meridian.gateway.queue.QueueTurns.Turn;

/// Walks all open payments again and again, due or not, at the writer and at its twins. It drops those whose ids are
/// used, and ends those whose time is over, however their lanes are doing.
final class QueueSweep {
    private static final int PAGE = 1000;
    private static final int AT_ONCE = 64;
    private static final Duration BETWEEN_PAGES = Duration.ofMillis(100);

    private final QueueGround ground;
    private final QueueTurns turns;
    private final Queue<Turn> ready = new ArrayDeque<>();
    private byte[] next = OpenRows.START;
    private boolean isWalking;
    private boolean isOnLastPage;
    private boolean sawAnyFromBefore;
    private boolean hasAnyFromBefore;
    private int underWay;

    QueueSweep(QueueGround ground, QueueTurns turns) {
        this.ground = ground;
        this.turns = turns;
    }

    /// Whether any open payment was queued before the last restart ceremony.
    boolean hasAnyFromBefore() {
        return hasAnyFromBefore || sawAnyFromBefore;
    }

    /// Begins a walk, unless one is under way.
    void begin() {
        if (isWalking) return;
        isWalking = true;
        next = OpenRows.START;
        load();
    }

    private void load() {
        isWalking = ground.loop().tries(() -> {
            List<QueueEntry> page = ground.store().rows().from(next, PAGE, false, _ -> true);
            isOnLastPage = page.size() < PAGE;
            if (!page.isEmpty()) next = OpenRows.after(page.getLast().rank());
            for (QueueEntry each : page) {
                if (each.terms().isOnlyDated())
                    ground.store().dated.add(each.terms().id());
                sawAnyFromBefore |= ground.mayBeHeld(each.terms());
            }
            turns.begin(page, null, screened -> {
                screened.stream()
                        .filter(turn -> turn.state instanceof TurnState.Ready)
                        .forEach(ready::add);
                advance();
            });
        });
    }

    private void advance() {
        while (underWay < AT_ONCE && !ready.isEmpty()) {
            underWay++;
            turns.admit(ready.remove(), _ -> {
                underWay--;
                advance();
            });
        }
        if (underWay > 0) return;
        if (!isOnLastPage) {
            ground.loop().after(BETWEEN_PAGES, this::load);
            return;
        }
        isWalking = false;
        hasAnyFromBefore = sawAnyFromBefore;
        sawAnyFromBefore = false;
        ground.store().dated.swept();
    }
}
