package meridian.testkit.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.traffic.JoinedTraffic;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import org.jspecify.annotations.Nullable;

/// One host's load, and any plain transfers beside it. Each has its own figures, and they are checked as one.
record HostLoads(HostRun main, @Nullable HostRun plain) {
    Traffic traffic() {
        return plain == null ? main.traffic() : new JoinedTraffic(main.traffic(), plain.traffic());
    }

    List<Figures> figures() {
        return plain == null ? List.of(main.figures()) : List.of(main.figures(), plain.figures());
    }

    Transcript drive(Runnable onMeasuring, HostRun.Ending ending) throws InterruptedException, ExecutionException {
        HostRun other = plain;
        if (other == null) return main.drive(onMeasuring, ending);
        var othersHeight = new CompletableFuture<Long>();
        var beside = new FutureTask<>(() -> {
            try {
                return other.drive(() -> {}, height -> {
                    othersHeight.complete(height);
                    return height;
                });
            } finally {
                othersHeight.complete(0L);
            }
        });
        Thread.ofPlatform().name("plain").daemon().start(beside);
        Transcript own = main.drive(onMeasuring, height -> ending.agree(Math.max(height, othersHeight.get())));
        return new JoinedTraffic(main.traffic(), other.traffic()).join(own, beside.get());
    }
}
