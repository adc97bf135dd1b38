package meridian.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// A folder in which each of a host's gateways keeps an empty file, named after its process id, while it starts. It
/// only decides who goes first, so a failure to use it costs nothing but time.
public record Openings(Path folder) {
    private static final System.Logger LOG = System.getLogger(Openings.class.getName());

    /// Keeps the gateway's file until `served` completes in any way, or the limit has passed.
    ///
    /// @return completes once the file is gone
    CompletableFuture<Void> announce(long pid, CompletableFuture<?> served, Duration limit) {
        begin(pid);
        return served.handle((_, _) -> true)
                .completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS)
                .thenRunAsync(() -> end(pid));
    }

    private void begin(long pid) {
        try {
            Files.createDirectories(folder);
            try (Stream<Path> files = Files.list(folder)) {
                for (Path left : files.filter(file -> !isAlive(file)).toList()) Files.deleteIfExists(left);
            }
            Files.write(fileOf(pid), new byte[0]);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot ask this host's nodes to give way: " + e);
        }
    }

    private void end(long pid) {
        try {
            Files.deleteIfExists(fileOf(pid));
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot tell this host's nodes to go on: " + e);
        }
    }

    /// A gateway that died while it started does not count.
    public boolean isAnyUnderWay() {
        try (Stream<Path> files = Files.list(folder)) {
            return files.anyMatch(Openings::isAlive);
        } catch (IOException | UncheckedIOException noneToBeSeen) {
            return false;
        }
    }

    private Path fileOf(long pid) {
        return folder.resolve(Long.toString(pid));
    }

    private static boolean isAlive(Path file) {
        try {
            return ProcessHandle.of(Long.parseLong(file.getFileName().toString()))
                    .isPresent();
        } catch (NumberFormatException notOurs) {
            return false;
        }
    }
}
