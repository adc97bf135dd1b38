package meridian.server.process;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/// Keeps the optimising compiler to the hottest code while a process starts. At its usual thresholds it takes a fifth
/// of a shared host after a blackout, much of it for code that never runs again. Higher ones for good would leave code
/// that runs once a block slow for many minutes, so they last only for the start. See `journal/ten-seconds.md`.
public final class LateOptimising {
    static final String SECONDS = "meridian.lateOptimisingSeconds";

    private static final System.Logger LOG = System.getLogger(LateOptimising.class.getName());
    private static final long START_SECONDS = 20;
    private static final long FACTOR = 20;
    private static final long HASTE = 4;
    private static final CountDownLatch NEED = new CountDownLatch(1);

    private record Threshold(String flag, long usual) {
        long raised() {
            return usual * FACTOR;
        }
    }

    private static final List<Threshold> THRESHOLDS = List.of(
            new Threshold("Tier4InvocationThreshold", 5000),
            new Threshold("Tier4MinInvocationThreshold", 600),
            new Threshold("Tier4CompileThreshold", 15_000),
            new Threshold("Tier4BackEdgeThreshold", 40_000));

    private LateOptimising() {}

    /// For the command line of a JVM on Linux.
    public static List<String> flags() {
        var flags = new ArrayList<>(List.of("-D" + SECONDS + "=" + START_SECONDS));
        THRESHOLDS.forEach(threshold -> flags.add("-XX:" + threshold.flag() + "=" + threshold.raised()));
        return flags;
    }

    /// The process is short of CPU for work that will go on. If it is still starting, its code is now optimised sooner
    /// than usual. Any thread may call it, however often.
    public static void hurry() {
        NEED.countDown();
    }

    /// Does nothing without the [#flags]. A threshold that the operator has set otherwise stays.
    static void start() {
        Long seconds = Long.getLong(SECONDS);
        if (seconds == null) return;
        Thread.ofPlatform().name("late-optimising").daemon().start(() -> {
            try {
                long haste = NEED.await(seconds, TimeUnit.SECONDS) ? HASTE : 1;
                var numbers = new JvmNumbers();
                for (Threshold each : THRESHOLDS) numbers.replace(each.flag(), each.raised(), each.usual() / haste);
            } catch (InterruptedException | RuntimeException e) {
                LOG.log(Level.WARNING, "the optimising compiler stays late, so early waits may be longer: " + e);
            }
        });
    }
}
