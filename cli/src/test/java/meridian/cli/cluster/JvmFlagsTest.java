package meridian.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.server.process.LateOptimising;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmFlagsTest {
    private static final long NEEDED_MEBIBYTES = 2700;

    private static JvmFlags flags(ProcessKind kind, int cores, long memoryMebibytes, int neighbours) {
        return new JvmFlags(kind, 15_000_000, NEEDED_MEBIBYTES, new Machine(cores, memoryMebibytes), neighbours);
    }

    private static long size(String prefix, JvmFlags flags) {
        return flags.list().stream()
                .filter(flag -> flag.startsWith(prefix))
                .mapToLong(flag -> Long.parseLong(flag.replaceAll("\\D", "")))
                .sum();
    }

    @Test
    void aHeapLeavesRoomWithinTheMemoryLimitOrTheOperatorIsTold() {
        for (ProcessKind kind : ProcessKind.values()) {
            for (int cores : List.of(1, 2, 4, 16)) {
                for (long limit = 256; limit <= 8192; limit += 256) {
                    JvmFlags flags = flags(kind, cores, limit, 1);
                    if (limit < (kind == ProcessKind.GATEWAY ? 384 : 2560)) {
                        assertThrows(CommandFailure.class, () -> flags.requireMemory("it"));
                        continue;
                    }
                    if (kind != ProcessKind.GATEWAY && limit < 3328) {
                        assertTrue(flags.requireMemory("it").orElseThrow().contains("needs 3328 MiB"));
                        assertTrue(size("-Xms", flags) <= limit / 2, flags.toString());
                        continue;
                    }
                    assertEquals(Optional.empty(), flags.requireMemory("it"));
                    assertTrue(size("-Xms", flags) <= size("-Xmx", flags), flags.toString());
                    assertTrue(size("-Xmx", flags) <= limit - 256, flags.toString());
                    assertTrue(kind == ProcessKind.GATEWAY || size("-Xmx", flags) > NEEDED_MEBIBYTES);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1024, 2048})
    void aSmallLedgerRunsInLessMemoryThanItsBoundWouldTake(long limit) {
        for (int cores : List.of(1, 2, 4, 16)) {
            var flags = new JvmFlags(ProcessKind.CORE, 100_000, 1700, new Machine(cores, limit), 1);
            assertTrue(flags.requireMemory("it").orElseThrow().contains("needs 2304 MiB"));
            assertTrue(size("-Xms", flags) <= 300, flags.toString());
            assertTrue(size("-Xmx", flags) > 1700, "the node would refuse this heap");
        }
    }

    @Test
    void whatBanksWaitForOnASharedHostOptimisesLittleWhileItStarts() {
        for (ProcessKind kind : List.of(ProcessKind.CORE, ProcessKind.STANDBY, ProcessKind.GATEWAY)) {
            assertEquals(
                    OS.LINUX.isCurrentOs(), flags(kind, 6, 32_768, 11).list().containsAll(LateOptimising.flags()));
        }
    }

    @Test
    void onlyAFirstStartOnAHostOfItsOwnWaitsForItsHeap() {
        String before = System.setProperty("meridian.collector", "-XX:+UseShenandoahGC");
        try {
            JvmFlags own = flags(ProcessKind.GATEWAY, 8, 32_768, 1);
            assertTrue(own.listForFirstStart().contains("-XX:+AlwaysPreTouch"));
            assertFalse(own.listForFirstStart().contains("-Dmeridian.touchHeap=true"));
            assertFalse(own.list().contains("-XX:+AlwaysPreTouch"));

            JvmFlags shared = flags(ProcessKind.GATEWAY, 6, 32_768, 11);
            assertEquals(shared.list(), shared.listForFirstStart());
        } finally {
            if (before == null) System.clearProperty("meridian.collector");
            else System.setProperty("meridian.collector", before);
        }
    }

    /// The JVM ignores a command for a method that has been renamed.
    @Test
    @EnabledOnOs(OS.LINUX)
    void theMethodsThatAreOptimisedFirstExist() throws ClassNotFoundException {
        List<String[]> named = flags(ProcessKind.CORE, 6, 32_768, 11).list().stream()
                .filter(flag -> flag.contains("::"))
                .map(flag -> flag.split(",|::", -1))
                .toList();

        assertFalse(named.isEmpty());
        for (String[] parts : named) {
            assertTrue(
                    Stream.of(Class.forName(parts[1]).getDeclaredMethods())
                            .anyMatch(method -> List.of("*", method.getName()).contains(parts[2])),
                    parts[1] + " has no " + parts[2]);
        }
    }

    @Test
    void theRefusalNamesTheSizeThatIsNeeded() {
        var refusal = assertThrows(
                CommandFailure.class, () -> flags(ProcessKind.CORE, 4, 2048, 1).requireMemory("core-1"));
        assertTrue(String.valueOf(refusal.getMessage()).contains("core-1 needs 3328 MiB"), refusal.getMessage());
    }

    @Test
    void neighboursDoNotFillMoreMemoryThanTheyHaveTogether() {
        long node = size("-Xms", flags(ProcessKind.CORE, 16, 4096, 2));
        assertTrue(node + size("-Xms", flags(ProcessKind.GATEWAY, 16, 4096, 2)) <= 3072);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseZGC", "-XX:+UseParallelGC -Xmx64m", "-Xms5g", "-XX:MaxRAMPercentage=1"})
    void aJvmStartsWithAnOperatorsOwnCollectorOrHeap(String own) throws Exception {
        List<String> given = List.of(own.split(" "));
        for (JvmFlags ours : List.of(flags(ProcessKind.CORE, 8, 8192, 4), flags(ProcessKind.WATCHER, 4, 8192, 20))) {
            var words = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString()));
            words.addAll(new OwnFlags(given).leaveOf(ours.list()));
            words.addAll(given);
            words.add("-version");
            Process jvm = new ProcessBuilder(words).redirectErrorStream(true).start();
            List<String> said = jvm.inputReader().readAllLines();
            assertEquals(0, jvm.waitFor(), said.toString());
        }
    }
}
