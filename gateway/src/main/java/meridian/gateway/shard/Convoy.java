package meridian.gateway.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;

/// Holds what a process that is short of CPU has to write to the ledger until a tick of the wall clock, which is the
/// same for all banks. Each then signs one batch, and they share a few blocks. Every node and gateway pays for each
/// batch and each block, however little is in it: see `journal/hand-overs.md`. It belongs to one loop.
public final class Convoy<T> {
    /// A multiple of the loop's ticks, and of that on which batches are signed.
    private static final long PERIOD_NANOS = 72_000_000;

    private final Loop loop;
    private final Consumer<List<T>> send;
    private List<T> held = new ArrayList<>();

    /// @param send gets all that it has held, in order
    public Convoy(Loop loop, Consumer<List<T>> send) {
        this.loop = loop;
        this.send = send;
    }

    /// False if the process gathers no work, and the caller is to send it at once.
    public boolean holds(T write) {
        if (held.isEmpty()) {
            if (!loop.gathersWork()) return false;
            loop.after(loop.untilTick(PERIOD_NANOS), this::leave);
        }
        return held.add(write);
    }

    private void leave() {
        List<T> all = held;
        held = new ArrayList<>();
        send.accept(all);
    }
}
