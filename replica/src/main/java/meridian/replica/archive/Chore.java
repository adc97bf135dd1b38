package meridian.replica.archive;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import meridian.protocol.port.Loop;

/// Work that is done in steps on a loop, from when it is woken until a step finds nothing to do.
final class Chore {
    private final Supplier<Loop> loop;
    private final BooleanSupplier step;
    private final IntSupplier restsPerStep;
    private final AtomicBoolean isAwake = new AtomicBoolean();

    /// @param restsPerStep how many times as long as a step took the loop then rests
    Chore(Supplier<Loop> loop, BooleanSupplier step, IntSupplier restsPerStep) {
        this.loop = loop;
        this.step = step;
        this.restsPerStep = restsPerStep;
    }

    /// Any thread. However long a step is stuck, nothing queues up behind it.
    void wake() {
        if (!isAwake.compareAndSet(false, true)) return;
        Loop own = loop.get();
        own.post(() -> run(own));
    }

    private void run(Loop own) {
        long startNanos = own.nanoTime();
        if (step.getAsBoolean()) own.after((own.nanoTime() - startNanos) * restsPerStep.getAsInt(), () -> run(own));
        else isAwake.set(false);
    }
}
