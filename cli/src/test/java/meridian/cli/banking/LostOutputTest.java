package meridian.cli.banking;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import meridian.cli.banking.ScriptedGateways.Ending;
import meridian.cli.banking.ScriptedGateways.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostOutputTest {
    @Test
    void aFollowerStopsAtThePageThatItCouldNotWriteAndNamesItsHeight(@TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(dir, request -> {
            int height = Integer.parseInt(request.path().replaceAll(".*from_height=([0-9]+).*", "$1"));
            if (height > 5) return new Reply(401, "{}");
            return new Reply(
                    200,
                    "{'as_of': 9, 'next_height': %d, 'restarts': 0, 'entries': [{'height': %d, 'event': 'event%d'}]}"
                            .formatted(height + 1, height, height));
        })) {
            Ending ending = gateways.run("feed B01 --follow", text -> text.contains("event3"));

            assertEquals(1, ending.exitCode());
            assertTrue(ending.out().lines().toList().getLast().contains("event2"), ending.out());
            assertEquals(1, ending.err().lines().count(), ending.err());
            assertTrue(ending.err().contains("from line 4 on (3,,event3"), ending.err());
            assertTrue(ending.err().contains("go on with --height 3"), ending.err());
        }
    }

    @Test
    void aResultThatIsLostIsInTheError(@TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(
                dir, _ -> new Reply(200, "{'day': 7, 'supply': '1.00', 'time_ms': 0, 'as_of': 3}"))) {
            Ending ending = gateways.run("day show", _ -> true);

            assertEquals(1, ending.exitCode());
            assertTrue(ending.err().contains("from line 1 on (day,supply"), ending.err());
            assertEquals(0, gateways.run("day show").exitCode());
        }
    }
}
