package meridian.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Has Linux back the heap with memory once the process listens. A first touch can take a virtual machine
/// seconds for each gigabyte, which is too slow to leave to a payment, and which `-XX:+AlwaysPreTouch` would add to
/// every restart. The kernel changes no content, so this is safe beside running threads.
final class HeapToucher {
    private static final System.Logger LOG = System.getLogger(HeapToucher.class.getName());
    private static final Pattern ANONYMOUS_MAPPING = Pattern.compile("(\\w+)-(\\w+) rw-p 0+ 00:00 0\\s*");
    private static final int MADV_POPULATE_WRITE = 23;

    /// Early in a JVM's life, only the heap and the collector's tables are this large.
    private static final long MIN_MAPPING_BYTES = 16 << 20;

    /// A call holds up any thread that wants to map memory, so calls are small, have pauses between them, and wait
    /// for the end of start-up, which maps memory hundreds of times.
    private static final long STEP_BYTES = 2 << 20;

    record Mapping(long start, long end) {}

    private HeapToucher() {}

    /// Does nothing without `-Dmeridian.touchHeap=true`, and first waits for `-Dmeridian.touchHeapAfterSeconds`.
    static void start() {
        if (!Boolean.getBoolean("meridian.touchHeap")) return;
        Thread.ofPlatform().name("touch-heap").daemon().start(() -> {
            try {
                Thread.sleep(Duration.ofSeconds(Long.getLong("meridian.touchHeapAfterSeconds", 0)));
                touch(largeMappings(Files.readAllLines(Path.of("/proc/self/maps"))));
            } catch (Throwable e) {
                LOG.log(Level.WARNING, "the heap was not touched in advance, so early waits may be longer: " + e);
            }
        });
    }

    static List<Mapping> largeMappings(List<String> maps) {
        return maps.stream()
                .map(ANONYMOUS_MAPPING::matcher)
                .filter(Matcher::matches)
                .map(line -> new Mapping(
                        Long.parseUnsignedLong(line.group(1), 16), Long.parseUnsignedLong(line.group(2), 16)))
                .filter(mapping -> mapping.end() - mapping.start() >= MIN_MAPPING_BYTES)
                .toList();
    }

    @SuppressWarnings("restricted")
    private static void touch(List<Mapping> mappings) throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (Mapping mapping : mappings) {
            for (long at = mapping.start(); at < mapping.end(); at += STEP_BYTES) {
                long startNanos = System.nanoTime();
                int status =
                        (int) madvise.invokeExact(at, Math.min(STEP_BYTES, mapping.end() - at), MADV_POPULATE_WRITE);
                if (status != 0) throw new IOException("madvise failed, as it does before Linux 5.14");
                LockSupport.parkNanos((System.nanoTime() - startNanos) / 2);
            }
        }
    }
}
