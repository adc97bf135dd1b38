package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadTest {
    private final Reload reload = new Reload();
    private int takenUp;

    @Test
    void aLinkThatIsTurnedToAFileOfTheSameSizeAndTimeIsAChange(@TempDir Path dir) throws IOException {
        Path first = Files.writeString(dir.resolve("first"), "one");
        Path second = Files.setLastModifiedTime(
                Files.writeString(dir.resolve("second"), "two"), Files.getLastModifiedTime(first));
        Path link = Files.createSymbolicLink(dir.resolve("link"), first);
        reload.ifChanged(List.of(link), () -> takenUp++);
        reload.ifChanged(List.of(link), () -> takenUp++);
        assertEquals(1, takenUp);

        Files.delete(link);
        reload.ifChanged(List.of(Files.createSymbolicLink(link, second)), () -> takenUp++);

        assertEquals(2, takenUp);
    }

    @Test
    void anUnforeseenFailureIsARefusalAndIsTriedAgain(@TempDir Path dir) {
        reload.ifChanged(List.of(dir), () -> {
            throw new IllegalStateException("a parser's own");
        });
        assertNotNull(reload.refusal());

        reload.ifChanged(List.of(dir), () -> takenUp++);
        assertNull(reload.refusal());
    }
}
