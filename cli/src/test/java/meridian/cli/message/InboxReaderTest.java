package meridian.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterHttp;
import meridian.gateway.sdk.Messages;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InboxReaderTest {
    private static final String PAGE = """
            {"messages": [{"type": "camt.056", "ref": "r", "from": "B02", "xml": "<again/>"}], "ack": 1}""";

    private static Messages denying() {
        return new Messages((_, _) -> {
            throw new ClusterHttp.Denied("the token is wrong");
        });
    }

    @Test
    void aGatewayThatDeniesTheTokenDoesNotEndTheReadingOfTheOther(@TempDir Path folder) throws Exception {
        var serving = new Messages((_, _) -> PAGE.getBytes(UTF_8));
        new InboxReader(folder, null, Duration.ofMinutes(1), true).read(List.of(denying(), serving));

        assertEquals("<again/>", Files.readString(folder.resolve("r.camt.056.xml")));
    }

    @Test
    void aLookAcknowledgesNothingAndItsFilesArePrivate(@TempDir Path folder) throws Exception {
        for (boolean acknowledges : List.of(false, true)) {
            var polls = new ArrayList<String>();
            var serving = new Messages((path, _) -> {
                polls.add(path);
                return PAGE.getBytes(UTF_8);
            });
            new InboxReader(folder, null, Duration.ZERO, acknowledges).read(List.of(serving));

            assertEquals(acknowledges, polls.stream().anyMatch(path -> path.contains("ack=1")));
        }
        for (String name : List.of("r.camt.056.xml", "r.camt.056.json"))
            assertEquals(
                    "rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name))));
    }

    @Test
    void aTokenThatAllDenyEndsIt(@TempDir Path folder) {
        var failure = assertThrows(
                CommandFailure.class,
                () -> new InboxReader(folder, null, null, true).read(List.of(denying(), denying())));
        assertTrue(failure.toString().contains("the token is wrong"));
    }

    @Test
    void aRepeatNeverWritesIntoTheFileThatWasAcknowledged(@TempDir Path folder) throws Exception {
        Path stored = Files.writeString(folder.resolve("r.camt.056.xml"), "<first/>");
        try (var reading = Files.newInputStream(stored)) {
            new InboxReader(folder, null, Duration.ZERO, true)
                    .read(List.of(new Messages((_, _) -> PAGE.getBytes(UTF_8))));

            assertEquals("<first/>", new String(reading.readAllBytes(), UTF_8));
        }
        assertEquals("<again/>", Files.readString(stored));
    }
}
