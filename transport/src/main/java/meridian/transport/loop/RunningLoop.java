package meridian.transport.loop;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import meridian.protocol.port.Loop;

/// A loop on a real thread, as its owner sees it.
public interface RunningLoop extends Loop, AutoCloseable {
    @Override
    default long nanoTime() {
        return System.nanoTime();
    }

    @Override
    default long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    default long wallNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    default long unsteppedNanos() {
        return Uptime.OF_THIS_MACHINE.nanos();
    }

    /// The time spent in tasks so far. Its rate of growth says how close the loop is to saturation.
    long busyNanos();

    /// For how long it has had work without finishing any.
    Duration still();

    /// Drops what is waiting, without waiting for the task in progress.
    void stop();

    /// Drops what is waiting, and returns once the task in progress has ended.
    @Override
    void close();
}
