package meridian.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.gateway.sdk.Messages;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InboxReaderTest {
    private static final String PAGE = """
            {"messages": [{"type": "camt.056", "ref": "r", "from": "B02", "xml": "<again/>"}], "ack": 1}""";

    @Test
    void aRepeatNeverWritesIntoTheFileThatWasAcknowledged(@TempDir Path folder) throws Exception {
        Path stored = Files.writeString(folder.resolve("r.camt.056.xml"), "<first/>");
        try (var reading = Files.newInputStream(stored)) {
            new InboxReader(folder, null, Duration.ZERO).read(List.of(new Messages((_, _) -> PAGE.getBytes(UTF_8))));

            assertEquals("<first/>", new String(reading.readAllBytes(), UTF_8));
        }
        assertEquals("<again/>", Files.readString(stored));
    }
}
