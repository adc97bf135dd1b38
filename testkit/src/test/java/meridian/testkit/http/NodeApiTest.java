package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.http.SmallLedger.WATCHER;
import static meridian.testkit.http.SmallLedger.await;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import meridian.node.NodeProcess;
import meridian.node.NodeSettings;
import meridian.node.Ports;
import meridian.protocol.genesis.Genesis;
import meridian.testkit.http.SmallLedger.Answer;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class NodeApiTest {
    private static SmallLedger ledger;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @BeforeEach
    void awaitCalm() throws Exception {
        for (String process : List.of(GATEWAY, WATCHER, "core-1")) ledger.awaitServing(process);
    }

    private static Answer write(String path, String body) throws Exception {
        return ledger.asBank("B01", path + "?timeout_ms=60000", body);
    }

    private static JsonNode stallAt(String node) throws Exception {
        return ledger.asOperator(node, "/v1/status").json().path("stalled");
    }

    private static String refusalToStart(String node, Genesis genesis) {
        var settings = NodeSettings.read(ledger.settingsOf(node));
        return assertThrows(StartupException.class, () -> NodeProcess.start(settings, genesis, new Ports() {}, _ -> {}))
                .code();
    }

    @Test
    void exportsShowTheCertifiedOrderAndAllTheMoney() throws Exception {
        UUID paid = randomUUID();
        UUID cancelled = randomUUID();
        String first = write("/v1/transfers", transfer(paid, "B01-1", "B02-1", "12.50"))
                .field("height");
        String last = write("/v1/transfers/" + cancelled + "/cancel", "").field("height");

        for (String node : List.of("core-2", WATCHER)) {
            assertEquals(
                    List.of(
                            "height,index,id,from,to,amount,status,reason",
                            first + ",0," + paid + ",B01-1,B02-1,12.50,applied,",
                            last + ",0," + cancelled + ",,,,cancelled,"),
                    ledger.asOperator(node, "/v1/exports/transfers?from=" + first + "&to=" + last)
                            .text()
                            .lines()
                            .toList());
            Answer balances = ledger.asOperator(node, "/v1/exports/balances?min_height=" + last);
            assertTrue(balances.headers().firstValueAsLong("Meridian-Height").orElseThrow() >= Long.parseLong(last));
            assertTrue(balances.text().startsWith("account,balance\nB01-1,987.50\n"));
            assertEquals(
                    500 * 100_000L,
                    balances.text()
                            .lines()
                            .skip(1)
                            .mapToLong(row -> Long.parseLong(row.replaceAll(".*,|\\.", "")))
                            .sum());
        }
    }

    @Test
    void accountDataNeedsTheTokenAndThePageShowsNone() throws Exception {
        assertEquals(
                401, ledger.call(WATCHER, null, "/v1/exports/balances", null).status());
        assertEquals(
                401,
                ledger.call(WATCHER, "a-token-of-somebody-else", "/v1/exports/transfers", null)
                        .status());

        Answer overview = ledger.call(WATCHER, null, "/v1/overview", null);
        assertEquals(5, overview.json().path("nodes").size());
        assertFalse(Pattern.compile("B0[0-9]-[0-9]").matcher(overview.text()).find());
    }

    @Test
    void theReadTokenNeitherExportsNorOffersActs() throws Exception {
        assertEquals(200, ledger.asReader(WATCHER, "/metrics", null).status());
        assertEquals(403, ledger.asReader(WATCHER, "/v1/exports/balances", null).status());
        assertEquals(403, ledger.asReader(WATCHER, "/v1/acts", "").status());
        assertEquals(
                400, ledger.asReader(WATCHER, "/v1/status?min_height=9", null).status());
    }

    @Test
    void aBrowserShowsTheCommitteeAndDrawsThePlots(@TempDir Path profile) throws Exception {
        assumeTrue(Browser.isInstalled(), "chromium is not on the PATH");
        await(
                "there is something to plot",
                () -> !ledger.asOperator(WATCHER, "/v1/overview")
                        .json()
                        .path("samples")
                        .isEmpty());

        String page = Browser.render(ledger.url(WATCHER), profile);

        assertTrue(page.contains("as seen by watcher-1 of B05"), page);
        assertTrue(page.contains("<b class=\"\">core-4</b>"), page);
        assertTrue(page.contains("<path class=\"first\" d=\"M"), page);
    }

    @Test
    void withoutAQuorumWritesAreRefusedAndStatusNamesTheBanksToCall() throws Exception {
        ledger.stop("core-3");
        ledger.stop("core-4");
        try {
            for (String node : List.of("core-1", WATCHER)) {
                await(
                        node + " names the banks",
                        () -> stallAt(node).path("call").toString().equals("[\"B03\",\"B04\"]"));
                assertEquals("no_quorum", stallAt(node).path("reason").stringValue());
                assertEquals(503, ledger.call(node, null, "/health", null).status());
            }
            assertTrue(ledger.asOperator("core-1", "/metrics").text().contains("meridian_quorum_margin -1.0"));
            await(
                    "the gateway notices",
                    () -> ledger.call(GATEWAY, null, "/health", null).status() == 503);
            // The process is unhealthy as soon as either of its banks has noticed.
            await(
                    "B01 notices",
                    () -> ledger.asBank("B01", "/v1/status", null)
                            .field("quorum")
                            .equals("false"));
            Answer refused = write("/v1/transfers", transfer(randomUUID(), "B01-2", "B02-2", "1.00"));
            assertEquals(
                    List.of(503, "refused", "no_quorum"),
                    List.of(refused.status(), refused.field("status"), refused.field("reason")));
        } finally {
            ledger.start("core-3");
            ledger.start("core-4");
        }
        await("progress resumes", () -> stallAt("core-1").isNull());
    }

    @Test
    void membersThatAreUpButFencedAreBlamedAndNotTheLeader(@TempDir Path dir) throws Exception {
        try (var doomed = new SmallLedger(dir)) {
            doomed.stop("core-2"); // No quorum is left to order a new key for the first that is wiped.
            doomed.wipe("core-3");
            doomed.wipe("core-4");
            doomed.start("core-2");

            await("core-1 points to the restart ceremony", () -> {
                JsonNode stall =
                        doomed.asOperator("core-1", "/v1/status").json().path("stalled");
                return stall.path("call").toString().equals("[\"B03\",\"B04\"]")
                        && stall.path("detail").stringValue().contains("restart ceremony");
            });
        }
    }

    @Test
    void aDataFolderIsNeitherSharedNorOpenedWithAnotherGenesis() throws Exception {
        Genesis ours = ledger.genesis();
        assertEquals("data_in_use", refusalToStart(WATCHER, ours));

        ledger.stop(WATCHER);
        try {
            var other = new Genesis(
                    ours.rulesVersion(), "USD", 2, ours.opening(), ours.roster().parameters(), ours.founders());
            assertEquals("wrong_genesis", refusalToStart(WATCHER, other));
        } finally {
            ledger.start(WATCHER);
        }
    }

    @Test
    void everyAlertUsesMetricsThatExistAndHasARunbookEntry() throws Exception {
        ledger.editGateway(settings -> settings.putObject("floors").put("B01-1", "1.00"));
        SmallLedger.await(
                "it has the floor",
                () -> ledger.call(SmallLedger.GATEWAY, null, "/metrics", null)
                        .text()
                        .contains("meridian_account_age"));
        String rules = Files.readString(Path.of("../deploy/prometheus/alerts.yml"));
        String runbook = Files.readString(Path.of("../docs/monitoring.md"));
        String published = ledger.asOperator("core-1", "/metrics").text()
                + ledger.call(GATEWAY, null, "/metrics", null).text();

        List<String> alerts = Pattern.compile("alert: (\\w+)")
                .matcher(rules)
                .results()
                .map(match -> match.group(1))
                .toList();
        assertFalse(alerts.isEmpty());
        for (String alert : alerts) assertTrue(runbook.contains("### " + alert + "\n"), alert);
        Pattern.compile("meridian_\\w+")
                .matcher(rules + runbook)
                .results()
                .forEach(metric -> assertTrue(published.contains("\n" + metric.group()), metric.group()));
    }
}
