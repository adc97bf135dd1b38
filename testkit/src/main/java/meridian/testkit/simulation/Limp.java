package meridian.testkit.simulation;

import java.time.Duration;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Scheduler;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.network.Interference;

/// Stops one host's process in bursts, as other tenants of its machine would, until it is ended.
final class Limp implements Interference {
    private static final long SHORTEST_STOP_NANOS = Duration.ofMillis(20).toNanos();
    private static final long LONGEST_STOP_NANOS = Duration.ofMillis(160).toNanos();

    private final Host host;
    private final Scheduler scheduler;
    private final Dice dice;
    private final long longestGapNanos;
    private boolean hasEnded;

    Limp(Host host, Duration longestGap) {
        this.host = host;
        this.scheduler = host.world.scheduler();
        this.dice = host.machine.dice().fork();
        this.longestGapNanos = longestGap.toNanos();
    }

    void stopLater() {
        scheduler.after(Duration.ofNanos(dice.nextLong(longestGapNanos)), this::stop);
    }

    @Override
    public void end() {
        hasEnded = true;
    }

    private void stop() {
        if (hasEnded) return;
        if (!host.isUp() || host.isPaused()) {
            stopLater();
            return;
        }
        SimProcess process = host.process();
        process.pause();
        scheduler.after(Duration.ofNanos(dice.nextLong(SHORTEST_STOP_NANOS, LONGEST_STOP_NANOS)), () -> {
            process.resume();
            stopLater();
        });
    }
}
