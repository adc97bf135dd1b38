package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LateOptimisingTest {
    /// Prints the thresholds during its start, and after it.
    static final class Child {
        private Child() {}

        public static void main(String[] arguments) throws InterruptedException {
            printThresholds();
            LateOptimising.start();
            if (Boolean.getBoolean("hurry")) LateOptimising.hurry();
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().equals("late-optimising")) thread.join();
            }
            printThresholds();
        }

        private static void printThresholds() {
            var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            System.out.println(Stream.of("Invocation", "MinInvocation", "Compile", "BackEdge")
                    .map(name -> jvm.getVMOption("Tier4" + name + "Threshold").getValue())
                    .toList());
        }
    }

    @Test
    void afterItsStartAProcessOptimisesAsAnyJvmDoes() throws Exception {
        String usual = thresholds(List.of()).getFirst();

        List<String> seen = thresholds(endingAtOnce());

        assertNotEquals(usual, seen.getFirst());
        assertEquals(usual, seen.getLast());
    }

    @Test
    void anOperatorsOwnThresholdStays() throws Exception {
        List<String> seen = thresholds(endingAtOnce("-XX:Tier4InvocationThreshold=7777"));

        assertEquals("[7777, 600, 15000, 40000]", seen.getLast());
    }

    @Test
    void aProcessThatIsShortOfCpuOptimisesSoonerThanUsual() throws Exception {
        List<String> seen = thresholds(endingAtOnce("-D" + LateOptimising.SECONDS + "=3600", "-Dhurry=true"));

        assertEquals("[1250, 150, 3750, 10000]", seen.getLast());
    }

    private static List<String> endingAtOnce(String... more) {
        var flags = new ArrayList<>(LateOptimising.flags());
        flags.add("-D" + LateOptimising.SECONDS + "=0");
        flags.addAll(List.of(more));
        return flags;
    }

    private static List<String> thresholds(List<String> flags) throws Exception {
        var words = new ArrayList<>(flags);
        words.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+PerfDisableSharedMem",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName()));
        Process child = new ProcessBuilder(words).start();
        List<String> lines = child.inputReader().readAllLines();
        String errors = child.errorReader().readAllAsString();
        assertEquals(0, child.waitFor(), errors);
        return lines;
    }
}
