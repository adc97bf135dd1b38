package meridian.cli.banking;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import meridian.cli.banking.ScriptedGateways.Reply;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CancelCommandTest {
    private static final UUID ID = new UUID(1, 2);

    @ParameterizedTest
    @CsvSource({"open, 1", "freeze, 1", "hold, 0"})
    void aDeclinedFirstAccountDoesNotShowThatItsCommandDidNothing(String kind, int exitCode, @TempDir Path dir)
            throws IOException {
        String declined = "{'status': 'declined', 'reason': 'any', 'height': 3, 'kind': '" + kind + "'}";
        try (var gateways = new ScriptedGateways(dir, request -> {
            if (!request.body().isEmpty()) return new Reply(200, "[" + declined + "]");
            return request.path().contains(ID.toString())
                    ? new Reply(200, declined)
                    : new Reply(404, "{'error': 'unknown_id'}");
        })) {
            assertEquals(exitCode, gateways.run("cancel B01 " + ID).exitCode());
        }
    }
}
