package meridian.gateway.mirror;

import java.time.Duration;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// When a [Mirror] calls for twins: often just after it has started or has lost one, and then seldom.
final class TwinCalls {
    private static final long HURRY_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long OFTEN_NANOS = Duration.ofMillis(900).toNanos();
    private static final long SELDOM_NANOS = Duration.ofSeconds(10).toNanos();

    /// The way to the bank's other gateways.
    @FunctionalInterface
    interface Caller {
        void call(boolean hasRows);
    }

    private final Loop loop;
    private @Nullable Caller caller;
    private long hurriedNanos;
    private long calledNanos;

    TwinCalls(Loop loop) {
        this.loop = loop;
    }

    void attach(Caller next) {
        caller = next;
        hurry();
    }

    void hurry() {
        hurriedNanos = loop.nanoTime();
        calledNanos = hurriedNanos - SELDOM_NANOS;
    }

    /// Whether a twin that runs may not have answered yet.
    boolean mayBeAnswered() {
        return caller == null || loop.nanoTime() - hurriedNanos < HURRY_NANOS;
    }

    void callIfDue(boolean hasRows) {
        Caller present = caller;
        boolean isHurried = mayBeAnswered();
        if (present == null || !(isHurried || hasRows)) return;
        if (loop.nanoTime() - calledNanos < (isHurried ? OFTEN_NANOS : SELDOM_NANOS)) return;
        calledNanos = loop.nanoTime();
        present.call(hasRows);
    }
}
