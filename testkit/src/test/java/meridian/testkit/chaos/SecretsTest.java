package meridian.testkit.chaos;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
    @Test
    void aLoggedKeyIsFoundAndItsPublicHalfIsNot(@TempDir Path dir) throws IOException {
        Path key = dir.resolve("payment.key");
        Path log = Files.writeString(
                dir.resolve("log"), "signing with " + KeyFile.create(key).key());
        var secrets = new Secrets(List.of(dir));
        assertEquals(List.of(), secrets.shownIn(log));

        Files.writeString(log, "cannot use " + Files.readString(key));
        assertEquals(List.of(key), secrets.shownIn(log));
    }
}
