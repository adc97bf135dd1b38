package meridian.testkit.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Headless Chromium.
final class Browser {
    private static final String PROGRAM = "chromium";

    private Browser() {}

    static boolean isInstalled() {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, PROGRAM)));
    }

    static ProcessBuilder command(Path profile, String... arguments) {
        var command = new ArrayList<>(List.of(
                PROGRAM,
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profile));
        if (System.getProperty("user.name").equals("root")) command.add("--no-sandbox"); // Or it will not start.
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    }

    /// The document once the page's scripts have run for a while.
    static String render(String url, Path profile) throws IOException, InterruptedException {
        Path document = profile.resolve("document.html");
        Process browser = command(profile, "--virtual-time-budget=2500", "--dump-dom", url)
                .redirectOutput(document.toFile())
                .start();
        try {
            assertTrue(browser.waitFor(Duration.ofMinutes(2)), "the browser did not finish");
            return Files.readString(document);
        } finally {
            browser.destroyForcibly();
        }
    }
}
