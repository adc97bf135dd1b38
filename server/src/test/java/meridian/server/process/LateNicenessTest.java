package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateNicenessTest {
    private static final Path SELF = Path.of("/proc/self");

    /// Prints a line once it has given way, and ends with its input.
    static final class Child {
        private Child() {}

        public static void main(String[] arguments) throws Exception {
            LateNiceness.start();
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().equals("give-way")) thread.join();
            }
            System.out.println("done");
            int _ = System.in.read();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(60)
    void everyThreadGivesWayAndSoDoesASessionOfTheProcessAlone(boolean hasOwnSession) throws Exception {
        assumeTrue(Files.exists(SELF.resolve("autogroup")));
        String ourSession = Files.readString(SELF.resolve("autogroup"));
        int expected = Math.min(19, nicenessOf(SELF) + 7);
        var words = new ArrayList<>(hasOwnSession ? List.of("setsid") : List.<String>of());
        words.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + LateNiceness.STEPS + "=7",
                "-D" + LateNiceness.AFTER_SECONDS + "=0",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName()));
        Process child = new ProcessBuilder(words).start();
        try {
            assertEquals("done", child.inputReader().readLine());
            Path process = Path.of("/proc", Long.toString(child.pid()));
            assertEquals(Set.of(expected), nicenessesOfThreads(process));
            assertEquals(ourSession, Files.readString(SELF.resolve("autogroup")));
            String session = Files.readString(process.resolve("autogroup")).strip();
            if (hasOwnSession) assertTrue(session.endsWith(" nice " + expected), session);
        } finally {
            child.destroyForcibly();
        }
    }

    private static Set<Integer> nicenessesOfThreads(Path process) throws IOException {
        var found = new HashSet<Integer>();
        try (var threads = Files.newDirectoryStream(process.resolve("task"))) {
            for (Path thread : threads) {
                try {
                    found.add(nicenessOf(thread));
                } catch (IOException _) {
                    // It has just ended.
                }
            }
        }
        return found;
    }

    private static int nicenessOf(Path task) throws IOException {
        return Integer.parseInt(Files.readString(task.resolve("stat"))
                .replaceFirst(".*\\) ", "")
                .split(" ", -1)[16]);
    }
}
