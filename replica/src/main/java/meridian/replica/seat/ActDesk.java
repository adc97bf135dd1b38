package meridian.replica.seat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import meridian.protocol.committee.Peer;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.replica.pool.ActPool;

/// Lets into the pool only acts that execution would accept, and takes them out again once it would not. Vetting costs
/// signature checks, so it has its own loop, and each sender has one act under way at a time.
final class ActDesk {
    private static final Duration REVET_INTERVAL = Duration.ofMillis(250);
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(50);

    private final Loop loop;
    private final Loop vetting;
    private final ActPool pool;
    private final Execution execution;
    private final Set<Peer> busy = new HashSet<>();

    ActDesk(Loop loop, Loop vetting, ActPool pool, Execution execution) {
        this.vetting = vetting;
        this.loop = loop;
        this.pool = pool;
        this.execution = execution;
    }

    void start() {
        loop.after(REVET_INTERVAL, this::revet);
    }

    /// A full pool can take longer than the interval, so the next round waits for this one.
    private void revet() {
        for (ActPool.Waiting waiting : pool.waiting()) {
            vet(waiting.act(), (accepted, firstHeight) -> {
                if (!accepted || firstHeight > waiting.firstHeight()) pool.remove(List.of(waiting.act()));
            });
        }
        vetting.post(this::start);
    }

    void offer(Peer sender, Bytes act) {
        if (pool.waiting().stream().anyMatch(waiting -> waiting.act().equals(act)) || !busy.add(sender)) return;
        vet(act, (accepted, firstHeight) -> {
            if (accepted) pool.add(act, sender, loop.nanoTime(), firstHeight);
            loop.after(accepted ? Duration.ZERO : PAUSE_AFTER_REFUSAL, () -> busy.remove(sender));
        });
    }

    private void vet(Bytes act, BiConsumer<Boolean, Long> verdict) {
        vetting.post(() -> {
            long firstHeight = execution.firstHeightFor(act);
            boolean accepted = execution.wouldAccept(act);
            loop.post(() -> verdict.accept(accepted, firstHeight));
        });
    }
}
