package meridian.cli.banking;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import meridian.cli.banking.ScriptedGateways.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Commands go on to a bank's other gateway, and say nothing that the first one's silence leaves open.
class OtherGatewayTest {
    private static final String POSITIONS =
            "{'bank': 'B01', 'paid': '0', 'received': '0', 'net': '0', 'issued': '0', 'redeemed': '0', 'pairs': []}";

    @ParameterizedTest
    @ValueSource(strings = {"dead", "failing", "frozen"})
    void aDaysReportsComeFromTheSpare(String writer, @TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(dir, request -> {
            if (request.gateway().equals("spare")) return new Reply(200, POSITIONS);
            if (writer.equals("frozen")) Thread.sleep(Duration.ofHours(1));
            return writer.equals("dead") ? null : new Reply(503, "{}");
        })) {
            assertTrue(gateways.run("day statement 1 B01").out().contains("B01"));
            if (!writer.equals("frozen"))
                assertTrue(gateways.run("day positions 1").out().contains("B01,0,0,0"));
        }
    }

    @Test
    void aBankThatIsNamedTwiceIsCountedOnce(@TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(dir, _ -> new Reply(200, POSITIONS))) {
            String out = gateways.run("day positions 1 --bank B01,B01").out();
            assertEquals(1, out.lines().filter(line -> line.startsWith("B01,")).count());
        }
    }

    @Test
    void theSparesWordThatThereIsNoSuchThingCounts(@TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(
                dir,
                request -> request.gateway().equals("spare") ? new Reply(404, "{'message': 'no such hold'}") : null)) {
            String err = gateways.run("hold show B01 " + new UUID(1, 1)).err();
            assertTrue(err.contains("no such hold"), err);
        }
    }

    @Test
    void aWriteIsPendingIfOneGatewayMayHaveTakenItThoughTheOtherTurnedItDownFirst(@TempDir Path dir) throws Exception {
        var turnedDown = new CountDownLatch(1);
        try (var gateways = new ScriptedGateways(dir, request -> {
            if (request.gateway().equals("spare")) {
                turnedDown.countDown();
                return new Reply(401, "{}");
            }
            turnedDown.await();
            Thread.sleep(300);
            return null;
        })) {
            String err = gateways.run("cancel B01 " + new UUID(1, 1)).err();
            assertTrue(err.contains("pending"), err);
        }
    }
}
