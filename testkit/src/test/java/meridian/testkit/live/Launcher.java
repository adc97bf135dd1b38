package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// Runs the checkout's `./meridian`, as a user does.
public final class Launcher {
    private static final Path SCRIPT =
            Path.of("..", "meridian").toAbsolutePath().normalize();
    private static final int TIMEOUT_MINUTES = 5;

    private Launcher() {}

    public record Result(int exitCode, String out, String err) {
        /// Returns the standard output.
        public String succeeded() {
            assertEquals(0, exitCode, out + err);
            return out;
        }

        /// The last line must name the cause.
        public void failedWith(String cause) {
            assertNotEquals(0, exitCode, out + err);
            assertTrue(err.lines().toList().getLast().contains(cause), err);
        }
    }

    public static Result run(Object... arguments) throws IOException, InterruptedException {
        return runWith(Map.of(), arguments);
    }

    static Result runWith(Map<String, String> environment, Object... arguments)
            throws IOException, InterruptedException {
        return runProgram(environment, SCRIPT.toString(), arguments);
    }

    /// Runs any other program.
    public static Result runProgram(Map<String, String> environment, String program, Object... arguments)
            throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(program));
        for (Object argument : arguments) command.add(argument.toString());
        Path out = Files.createTempFile("meridian", ".out");
        Path err = Files.createTempFile("meridian", ".err");
        var builder = new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            assertTrue(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES), command + " hangs");
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            process.destroy();
            Files.delete(out);
            Files.delete(err);
        }
    }
}
