package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ExportCommand;
import meridian.cli.cluster.Startup;
import meridian.cli.message.OverHttp;
import meridian.cli.payment.BankGateway;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.api.Api;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/// What the commands make of a gateway's answers. B01 has a writer and a spare, and B02 a writer.
class GatewayCallsTest {
    private static final String REFUSED = "200 [{'status': 'refused', 'reason': 'no_quorum'}]";
    private static final String OVERLOADED = "429 {'error': 'overloaded'}";
    private static final String HANG_UP = "";

    private final Queue<String> answers = new ConcurrentLinkedQueue<>();
    private final Queue<String> asked = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private Cluster cluster;
    private ClusterHttp http;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                asked.add(exchange.getRequestURI().toString());
                String answer = Objects.requireNonNullElse(answers.poll(), "401 {}");
                if (answer.equals(HANG_UP)) return;
                byte[] body = answer.substring(4).replace('\'', '"').getBytes(UTF_8);
                exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        var writers = List.of(gateway("gateway-1", "B01"), gateway("gateway-2", "B02"));
        cluster = new Cluster(
                dir,
                new ClusterFile(
                        1,
                        "genesis.json",
                        1,
                        1,
                        false,
                        null,
                        null,
                        List.of(),
                        writers,
                        List.of(gateway("gateway-3", "B01"))));
        cluster.save();
        // The gateways share one script, so only an answer may send a call to the spare, and no slow machine.
        http = new ClusterHttp(cluster, Duration.ofHours(1));
    }

    @AfterEach
    void stop() {
        http.close();
        server.stop(0);
    }

    @Test
    void anOperationIsRefusedOnlyIfEveryAttemptWas() throws Exception {
        assertEquals(Status.REFUSED, sendAsB01(REFUSED));
        assertEquals(Status.PENDING, sendAsB01(HANG_UP, REFUSED));
        assertEquals(Status.PENDING, sendAsB01("500 {}", REFUSED));
    }

    @Test
    void aRequestThatIsRefusedUnreadIsSentAgainToTheSameGateway() throws Exception {
        assertEquals(Status.APPLIED, sendAsB01(OVERLOADED, "200 [{'status': 'applied', 'height': 1}]"));
        assertTrue(asked.stream().allMatch(path -> path.startsWith("/gateway-1")), asked::toString);

        answers.addAll(List.of(OVERLOADED, "200 {'height': 4}"));
        var gateway = new BankGateway(cluster, http, "B02");
        assertEquals(4, gateway.balance("B02-1", 0, false, false).path("height").asLong());
    }

    @Test
    void withNoTimeLeftItIsRefusedAndSaysNothingOfItsIds() throws Exception {
        var body = BankGateway.Body.ofOperations(List.of(Json.object().put("kind", "open")));
        var gateway = new BankGateway(cluster, http, "B01");

        answers.add(OVERLOADED);
        assertEquals(
                List.of(Answer.uncertified(Status.REFUSED, "overloaded")),
                gateway.send(body, null, Duration.ofSeconds(1)));
        answers.addAll(List.of(HANG_UP, OVERLOADED));
        assertEquals(
                Status.PENDING,
                gateway.send(body, null, Duration.ofSeconds(1)).getFirst().status());
    }

    @Test
    void aHeightSeenAtOneBanksSpareIsTheFloorAtAnotherBank() throws Exception {
        assertEquals(Status.APPLIED, sendAsB01("503 {}", "200 [{'status': 'applied', 'height': 394}]"));
        answers.add("200 {'height': 400}");
        new BankGateway(cluster, http, "B02").balance("B02-1", 7, false, false);

        assertEquals(
                "/gateway-2/v1/accounts/B02-1?min_height=394&own_floor=false",
                List.copyOf(asked).getLast());
        assertEquals(400, http.floor());
    }

    @Test
    void aStartWaitsForTheOtherBanksOfAProcessWithOneThatIsSuspended() throws Exception {
        var banks = List.of(gateway("gateway-1", "B01"), gateway("gateway-1", "B02"));
        var file = new ClusterFile(1, "genesis.json", 1, 1, false, null, null, List.of(), banks, List.of());
        String suspended = "503 {'error': 'bank_suspended', 'message': 'B01 cannot pay'}";
        answers.addAll(List.of(suspended, suspended, "503 {'error': 'opening'}", suspended, suspended, "200 {}"));

        new Startup(new Cluster(cluster.dir(), file)).awaitServing(List.of(banks.getFirst()));
        assertEquals(List.of(), List.copyOf(answers), "it did not wait for B02");
    }

    @Test
    void aFollowerWaitsThroughAnOutageAndGoesOnWhereItWas() {
        answers.addAll(List.of(
                "200 {'as_of': 9, 'next_height': 10, 'restarts': 0, 'entries': []}",
                HANG_UP,
                HANG_UP,
                "503 {}",
                "429 {}"));
        answers.add("200 {'as_of': 12, 'next_height': 13, 'restarts': 1, 'entries': []}");
        var command = CommandLine.populateCommand(
                new FeedCommand(), "B02", "--follow", "--dir", cluster.dir().toString());

        assertThrows(CommandFailure.class, command::call, "only the refused token at the end stops it");
        assertEquals(
                "/gateway-2/v1/feed?timeout_ms=8000&from_height=13&from_index=0&restarts=1&min_height=12&own_floor=true",
                List.copyOf(asked).getLast());
    }

    @Test
    void aReportThatIsRefusedForAnOverloadIsAskedForAgain() throws Exception {
        var asks = new AtomicInteger();
        server.createContext("/gateway-2", exchange -> {
            try (exchange) {
                boolean isFirst = exchange.getRequestURI().getPath().endsWith("/report") && asks.getAndIncrement() == 0;
                byte[] body = (isFirst ? "{\"error\": \"overloaded\"}" : "{}").getBytes(UTF_8);
                exchange.sendResponseHeaders(isFirst ? 429 : 200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        var report = new LongRead(http, cluster.gatewaysOf("B02"), "/v1/report");

        assertEquals("{}", report.into((body, _) -> new String(body.readAllBytes(), UTF_8)));
        assertEquals(2, asks.get());
    }

    @Test
    void aReportDoesNotWaitAtAGatewayThatIsCutOffWhileTheSpareIsWell() throws Exception {
        server.createContext("/gateway-1/v1/report", _ -> {});
        answers.addAll(List.of("503 {}", "200 {}", "200 the report"));
        var read = new LongRead(http, List.of(gateway("gateway-1", "B01"), gateway("gateway-3", "B01")), "/v1/report");

        assertEquals(
                "the report",
                assertTimeoutPreemptively(
                        Duration.ofMinutes(1), () -> read.into((body, _) -> new String(body.readAllBytes(), UTF_8))));
    }

    @Test
    void aMessageDoesNotStayPendingAtAGatewayThatIsCutOff() throws Exception {
        var routes = new OverHttp(http, List.of(gateway("gateway-1", "B01"), gateway("gateway-3", "B01")));
        server.createContext("/gateway-1", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(exchange.getRequestURI().getPath().contains("health") ? 503 : 202, -1);
            }
        });
        answers.addAll(Collections.nCopies(100, "200 ACSC"));

        assertEquals("ACSC", new String(routes.call("/v1/inbox/ticket", null), UTF_8));
    }

    @Test
    void aStaleReadIsTakenOnlyIfTheOtherGatewayHasNoBetter() throws Exception {
        writerAnswersStale(200, "{'height': 7}");
        answers.addAll(List.of("503 {}", "200 {'height': 9}"));
        var gateway = new BankGateway(cluster, http, "B01");

        assertEquals(7, gateway.balance("B01-1", 7, true, false).path("height").asLong());
        assertEquals(9, gateway.balance("B01-1", 7, true, false).path("height").asLong());
    }

    @Test
    void soIsAStaleAnswerThatThereIsNoSuchThingWhichThenNamesItsHeight() throws Exception {
        writerAnswersStale(404, "{'error': 'unknown_account', 'message': 'there is no such account', 'as_of': 8}");
        answers.addAll(List.of("503 {}", "200 {'height': 9}"));
        var gateway = new BankGateway(cluster, http, "B01");

        var absent = assertThrows(ClusterHttp.Absent.class, () -> gateway.balance("B01-1", 7, true, false));
        assertEquals(9, gateway.balance("B01-1", 7, true, false).path("height").asLong());
        assertEquals("gateway-1 answered 404: there is no such account (at height 8)", absent.getMessage());
    }

    @Test
    void aBankOfTheFolderIsNamedInAnyLetterCase() throws Exception {
        answers.addAll(List.of("200 {}", "200 account"));
        new BankGateway(cluster, http, "b02").get("/v1/ledger");
        new DayReports(cluster, http, 1L).printStatement("b02-7", "csv", "");

        assertEquals(
                List.of("/gateway-2/v1/ledger", "/gateway-2/v1/days/1/statement?format=csv&account=B02-7"),
                List.copyOf(asked));
    }

    @Test
    void anExportEndsWhenItsNodeStopsInTheMiddleOfIt() throws Exception {
        server.createContext("/core-1/v1/exports", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
        });
        answers.addAll(List.of(HANG_UP, HANG_UP));
        var nodes = List.of(gateway("core-1", "B01"));
        new Cluster(
                        cluster.dir(),
                        new ClusterFile(1, "genesis.json", 1, 1, false, null, null, nodes, List.of(), List.of()))
                .save();
        var export = CommandLine.populateCommand(
                new ExportCommand(),
                "BALANCES",
                "--node",
                "core-1",
                "--dir",
                cluster.dir().toString());

        var failure = assertTimeoutPreemptively(
                Duration.ofSeconds(50), () -> assertThrows(CommandFailure.class, export::call));
        assertTrue(String.valueOf(failure.getMessage()).startsWith("the export is incomplete"), failure::getMessage);
    }

    private void writerAnswersStale(int status, String body) {
        server.createContext("/gateway-1", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add(Api.STALE_HEADER, "true");
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
            }
        });
    }

    private Status sendAsB01(String... scripted) throws InterruptedException {
        answers.addAll(List.of(scripted));
        var body = BankGateway.Body.ofOperations(List.of(Json.object().put("kind", "open")));
        return new BankGateway(cluster, http, "B01")
                .send(body, null, Duration.ofSeconds(30))
                .getFirst()
                .status();
    }

    private Entry gateway(String name, String bank) {
        return new Entry(
                name,
                bank,
                "here",
                "data",
                "pid",
                "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name,
                "token");
    }
}
