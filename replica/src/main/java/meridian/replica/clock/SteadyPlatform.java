package meridian.replica.clock;

import meridian.protocol.port.Loop;
import meridian.replica.port.ForwardingPlatform;
import meridian.replica.port.Platform;

/// A platform whose loops all tell the time by one [SteadyClock].
public final class SteadyPlatform extends ForwardingPlatform {
    private final SteadyClock clock;

    public SteadyPlatform(Platform platform, SteadyClock clock) {
        super(platform);
        this.clock = clock;
    }

    @Override
    public Loop loop(String name) {
        return new SteadyLoop(super.loop(name), clock);
    }

    private record SteadyLoop(Loop loop, SteadyClock clock) implements Loop {
        @Override
        public void post(Runnable task) {
            loop.post(task);
        }

        @Override
        public void postUnhurried(Runnable task) {
            loop.postUnhurried(task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            loop.after(delayNanos, task);
        }

        @Override
        public long nanoTime() {
            return loop.nanoTime();
        }

        @Override
        public long wallMillis() {
            return clock.nanos() / 1_000_000;
        }

        @Override
        public long wallNanos() {
            return clock.nanos();
        }
    }
}
