package meridian.testkit.live;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
    /// Its clock is ahead, so that no step of a slow machine races the scheme's limit.
    private static final String PRELUDE = """
            set -euo pipefail
            date() { command date -u -d '+40 seconds' +%FT%TZ 2>/dev/null || command date -u -v+40S +%FT%TZ; }
            """;

    @Test
    void everyCommandOfTheTutorialSucceedsAndPrintsWhatItsCommentSays(@TempDir Path dir) throws Exception {
        String script = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs/tutorial.md")))
                .results()
                .map(block -> block.group(1))
                .collect(joining())
                .replaceAll("(?m)^(.*?) +# (.*)$", "{ $1; } | tee said; grep -qF '$2' said; echo checked")
                .replace("meridian up ", "meridian up --base-port " + TestPorts.freeBase() + " ")
                .replace(
                        "./meridian",
                        "'" + Path.of("../meridian").toAbsolutePath().normalize() + "'");
        Path log = dir.resolve("log");
        Process shell = new ProcessBuilder("bash", "-c", PRELUDE + script)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertTrue(shell.waitFor(10, TimeUnit.MINUTES), "it hangs");
            assertEquals(0, shell.exitValue(), Files.readString(log));
            assertTrue(Files.readAllLines(log).contains("checked"));
        } finally {
            shell.destroy();
            var _ = Launcher.run("down", "--dir", dir.resolve("cluster"));
        }
    }
}
