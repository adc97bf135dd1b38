package meridian.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProcessesTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aProcessThatIsReplacingItsProgramIsNotTakenForStopped() throws Exception {
        var command = new ArrayList<>(Collections.nCopies(300, "env"));
        command.addAll(List.of("sleep", "86399", "1"));
        Process process = new ProcessBuilder(command).start();
        try {
            String line;
            do {
                line = Processes.commandLineOf(process.toHandle());
                // The JDK reads the program apart from its arguments, and may name the one before.
                assertTrue(line.endsWith(" 86399 1"), "its command line was '" + line + "'");
            } while (line.contains("env "));
        } finally {
            process.destroyForcibly();
        }
    }
}
