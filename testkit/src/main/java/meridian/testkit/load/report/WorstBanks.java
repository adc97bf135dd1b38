package meridian.testkit.load.report;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.traffic.Traffic;

/// For each step of the timeline, the highest p99 that any one bank saw. A bank's waits are kept only until all its
/// transfers of that step are accounted for.
final class WorstBanks implements Writable {
    /// For a transfer that was refused or rejected.
    static final long NO_WAIT = -1;

    private static final class Open {
        final long[] waitNanos;
        int waits;
        int transfers;

        Open(int due) {
            waitNanos = new long[due];
        }
    }

    private final Traffic traffic;
    private final Period period;
    private final long[] p99Nanos;
    private final Map<Long, Open> open = new HashMap<>();

    WorstBanks(Traffic traffic, Period period) {
        this.traffic = traffic;
        this.period = period;
        p99Nanos = new long[period.steps()];
    }

    void add(int bank, int step, long waitNanos) {
        Long key = (long) step * traffic.banks() + bank;
        Open some = open.computeIfAbsent(key, _ -> new Open(dueBefore(bank, step + 1) - dueBefore(bank, step)));
        if (waitNanos != NO_WAIT) some.waitNanos[some.waits++] = waitNanos;
        if (++some.transfers < some.waitNanos.length) return;
        open.remove(key);
        if (some.waits == 0) return;
        Arrays.sort(some.waitNanos, 0, some.waits);
        p99Nanos[step] = Math.max(p99Nanos[step], some.waitNanos[some.waits - some.waits / 100 - 1]);
    }

    private int dueBefore(int bank, int step) {
        long nanos = Math.min(period.startNanos() + step * period.stepNanos(), period.endNanos());
        int low = 0;
        for (int high = traffic.count(bank); low < high; ) {
            int middle = (low + high) >>> 1;
            if (traffic.dueNanos(bank, middle) < nanos) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    double p99MsIn(int step) {
        return Waits.roundedMs(p99Nanos[step]);
    }

    void addAll(Reader other) {
        Arrays.setAll(p99Nanos, step -> Math.max(p99Nanos[step], other.u64()));
    }

    @Override
    public void write(Writer out) {
        Arrays.stream(p99Nanos).forEach(out::u64);
    }
}
