package meridian.cli.banking;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import meridian.cli.banking.ScriptedGateways.Reply;
import meridian.cli.cluster.BankTokens;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayCloseTest {
    private static final String WRONG_DAY = "[{'status': 'declined', 'reason': 'wrong_day', 'height': 5, 'index': 0,"
            + " 'replayed': true, 'certificate': 'commit'}]";

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "2, 1", "3, 1"})
    void aDeclinedVoteIsNoFailureOnlyIfItsDayHasClosed(int day, int exitCode, @TempDir Path dir) throws Exception {
        BankTokens.createMissing(dir.resolve("banks/B01"));
        try (var gateways = new ScriptedGateways(
                dir, request -> new Reply(200, request.body().isEmpty() ? "{'day': 2}" : WRONG_DAY))) {
            var ending = gateways.run("day close " + day + " --bank B01");
            assertTrue(ending.out().contains("wrong_day"), ending::err);
            assertEquals(exitCode, ending.exitCode(), ending::err);
        }
    }
}
