package meridian.transport.process;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpeningsTest {
    private static final long SELF = ProcessHandle.current().pid();
    private static final long PARENT =
            ProcessHandle.current().parent().orElseThrow().pid();
    /// Above the largest that Linux gives out.
    private static final long DEAD = 1 << 23;

    private final Path folder;
    private final Openings openings;

    OpeningsTest(@TempDir Path host) {
        folder = host.resolve("opening");
        openings = new Openings(folder);
    }

    @Test
    void nodesWaitUntilTheLastGatewayHasOpened() {
        assertFalse(openings.isAnyUnderWay());
        openings.begin(SELF);
        openings.begin(PARENT);
        openings.end(SELF);
        assertTrue(openings.isAnyUnderWay());
        openings.end(PARENT);
        assertFalse(openings.isAnyUnderWay());
    }

    @Test
    void aGatewayThatDiedHoldsNobodyUpAndIsClearedAway() throws IOException {
        openings.begin(DEAD);
        Files.createFile(folder.resolve("stray"));
        assertFalse(openings.isAnyUnderWay());
        openings.begin(SELF);
        assertFalse(Files.exists(folder.resolve(Long.toString(DEAD))));
    }

    @Test
    void aFolderThatCannotBeUsedStopsNothing() throws IOException {
        Files.createFile(folder);
        openings.begin(SELF);
        assertFalse(openings.isAnyUnderWay());
        openings.end(SELF);
    }
}
