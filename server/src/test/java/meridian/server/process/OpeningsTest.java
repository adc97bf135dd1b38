package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpeningsTest {
    private static final long SELF = ProcessHandle.current().pid();
    private static final long PARENT =
            ProcessHandle.current().parent().orElseThrow().pid();
    /// Above the largest that Linux gives out.
    private static final long DEAD = 1 << 23;

    private static final Duration NO_LIMIT = Duration.ofDays(1);

    private final Path folder;
    private final Openings openings;

    OpeningsTest(@TempDir Path host) {
        folder = host.resolve("opening");
        openings = new Openings(folder);
    }

    @Test
    void nodesWaitUntilTheLastGatewayHasOpenedOrFailed() {
        assertFalse(openings.isAnyUnderWay());
        var first = new CompletableFuture<Void>();
        var last = new CompletableFuture<Void>();
        var firstEnded = openings.announce(SELF, first, NO_LIMIT);
        var lastEnded = openings.announce(PARENT, last, NO_LIMIT);
        first.complete(null);
        firstEnded.join();
        assertTrue(openings.isAnyUnderWay());
        last.completeExceptionally(new IOException("no index"));
        lastEnded.join();
        assertFalse(openings.isAnyUnderWay());
    }

    @Test
    void aGatewayThatNeverOpensHoldsNobodyUpPastTheLimit() throws Exception {
        openings.announce(SELF, new CompletableFuture<>(), Duration.ofMillis(10))
                .get(1, TimeUnit.MINUTES);
        assertFalse(openings.isAnyUnderWay());
    }

    @Test
    void aGatewayThatDiedHoldsNobodyUpAndIsClearedAway() throws IOException {
        beginOpening(DEAD);
        Files.createFile(folder.resolve("stray"));
        assertFalse(openings.isAnyUnderWay());
        beginOpening(SELF);
        assertFalse(Files.exists(folder.resolve(Long.toString(DEAD))));
    }

    @Test
    void aFolderThatCannotBeUsedStopsNothing() throws IOException {
        Files.createFile(folder);
        var served = new CompletableFuture<Void>();
        var ended = openings.announce(SELF, served, NO_LIMIT);
        assertFalse(openings.isAnyUnderWay());
        served.complete(null);
        ended.join();
    }

    private void beginOpening(long pid) {
        var _ = openings.announce(pid, new CompletableFuture<>(), NO_LIMIT);
    }
}
