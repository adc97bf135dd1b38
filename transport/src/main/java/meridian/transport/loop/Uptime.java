package meridian.transport.loop;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/// The monotonic clock, plus the time for which the machine has been suspended. That clock stands still meanwhile, so
/// on waking the wall clock would seem to have stepped. Only Linux tells the two apart. Any thread may call it.
final class Uptime {
    static final Uptime OF_THIS_MACHINE =
            new Uptime(Path.of("/proc/uptime"), System::nanoTime, System::currentTimeMillis);

    /// The file is read only when the wall clock has moved by this much against the monotonic one.
    private static final long MOVED_MILLIS = 500;

    /// The file counts in hundredths of a second.
    private static final long PRECISION_NANOS = Duration.ofMillis(10).toNanos();

    private final Path file;
    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;

    /// The most by which the file can have led the monotonic clock at the start. Empty if there is no such file.
    private final OptionalLong firstLeadNanos;

    private long seenGapMillis;
    private long suspendedNanos;

    Uptime(Path file, LongSupplier nanoTime, LongSupplier wallMillis) {
        this.file = file;
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
        seenGapMillis = gapMillis();
        long beforeNanos = nanoTime.getAsLong();
        firstLeadNanos =
                read().stream().map(up -> up + PRECISION_NANOS - beforeNanos).findAny();
    }

    synchronized long nanos() {
        long gapMillis = gapMillis();
        if (firstLeadNanos.isPresent() && Math.abs(gapMillis - seenGapMillis) > MOVED_MILLIS) {
            read().ifPresent(up -> {
                seenGapMillis = gapMillis;
                suspendedNanos = Math.max(suspendedNanos, up - nanoTime.getAsLong() - firstLeadNanos.getAsLong());
            });
        }
        return nanoTime.getAsLong() + suspendedNanos;
    }

    private long gapMillis() {
        return wallMillis.getAsLong() - nanoTime.getAsLong() / 1_000_000;
    }

    private OptionalLong read() {
        try {
            String seconds = Files.readString(file).split(" ", 2)[0];
            return OptionalLong.of(new BigDecimal(seconds).movePointRight(9).longValue());
        } catch (IOException | NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
