package meridian.cli.banking;

import static meridian.client.Status.APPLIED;
import static meridian.client.Status.UNKNOWN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import meridian.cli.banking.ScriptedGateways.Reply;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.Deadline;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.gateway.access.Scope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Commands go on to a bank's other gateway, and say nothing that the first one's silence leaves open.
class OtherGatewayTest {
    private static final String POSITIONS =
            "{'bank': 'B01', 'paid': '0', 'received': '0', 'net': '0', 'issued': '0', 'redeemed': '0', 'pairs': []}";

    private static final String PAID =
            "{'status': 'applied', 'height': 5, 'index': 0, 'replayed': true, 'certificate': 'commit'}";
    private static final String CUT_OFF = "{'status': 'unknown', 'reason': 'no_quorum'}";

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
    void aLongTimeoutAsksNoGatewayForMoreThanItAllows(@TempDir Path dir) throws Exception {
        BankTokens.createMissing(dir.resolve("banks/B01"));
        try (var gateways = new ScriptedGateways(dir, _ -> new Reply(200, "[" + PAID + "]"))) {
            assertEquals(
                    0, gateways.run("day close 1 --bank B01 --timeout 3600").exitCode());
            assertTrue(gateways.asked.element().path().endsWith("timeout_ms=600000"), gateways.asked::toString);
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

    @ParameterizedTest
    @ValueSource(ints = {401, 403})
    void aTokenThatOnlyTheSpareTakesIsEnough(int status, @TempDir Path dir) throws Exception {
        try (var gateways = new ScriptedGateways(dir, request -> {
            if (request.gateway().equals("writer")) return new Reply(status, "{}");
            return new Reply(200, request.body().isEmpty() ? POSITIONS : "[" + PAID + "]");
        })) {
            String err = gateways.run("cancel B01 " + new UUID(1, 1)).err();
            assertTrue(err.contains("too late"), err);
            assertEquals(0, gateways.run("day statement 1 B01").exitCode());
        }
    }

    @Test
    void aGatewayThatKnowsOneIdAndIsCutOffIsLeftForTheSpare(@TempDir Path dir) throws Exception {
        assertEquals(List.of(APPLIED, APPLIED), sendTwo(dir, List.of(PAID, CUT_OFF), List.of(PAID, PAID)));
    }

    @Test
    void ofTwoGatewaysThatAreCutOffTheOneThatKnowsMoreIsBelieved(@TempDir Path dir) throws Exception {
        assertEquals(List.of(APPLIED, UNKNOWN), sendTwo(dir, List.of(CUT_OFF, CUT_OFF), List.of(PAID, CUT_OFF)));
        assertEquals(List.of(APPLIED, UNKNOWN), sendTwo(dir, List.of(PAID, CUT_OFF), List.of(PAID, CUT_OFF)));
    }

    private static List<Status> sendTwo(Path dir, List<String> writers, List<String> spares) throws Exception {
        try (var _ = new ScriptedGateways(
                dir, request -> new Reply(200, (request.gateway().equals("spare") ? spares : writers).toString()))) {
            Cluster cluster = Cluster.open(dir);
            try (var http = new ClusterHttp(cluster)) {
                Duration wait = Duration.ofSeconds(30);
                return new BankGateway(cluster, http, "B01", Await.DEFAULT, new Deadline(wait))
                        .send(new BankGateway.Body("/v1/transfers", Scope.PAY, 2, new byte[0]), null, wait).stream()
                                .map(Answer::status)
                                .toList();
            }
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
