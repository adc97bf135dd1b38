package meridian.testkit.http;

import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.http.SmallLedger.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.server.http.Token;
import meridian.testkit.live.LiveCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Tokens and floors change while a process runs.
class LiveSettingsTest {
    private static Path dir;
    private static SmallLedger ledger;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        dir = folder;
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @Test
    void aReplacedTokenIsTakenAndTheOldOneNoLonger() throws Exception {
        Files.delete(dir.resolve("B02.token"));
        String fresh = Token.create(dir.resolve("B02.token"));

        await("the new token pays", () -> pay(fresh, "B02-1", "1.00") == 200);
        assertEquals(401, pay("B02", "B02-1", "1.00"));
        assertEquals(200, ledger.asBank("B02/read", "/v1/status", null).status());
    }

    @Test
    void aTokenIsAddedNarrowedAndRemovedThroughTheSettings() throws Exception {
        Path file = dir.resolve("desk.token");
        String desk = Token.create(file);
        ledger.editGateway(json ->
                json.withArray("/banks/2/tokens").insert(0, new Grant("desk", file, Set.of(Scope.PAY)).toJson()));
        await("it pays", () -> pay(desk, "B03-1", "1.00") == 200);

        ledger.editGateway(json -> json.withArray("/banks/2/tokens/0/scopes").set(0, "read"));
        await("it may only read", () -> pay(desk, "B03-1", "1.00") == 403);

        ledger.editGateway(json -> json.withArray("/banks/2/tokens").remove(0));
        await("it is unknown", () -> pay(desk, "B03-1", "1.00") == 401);
    }

    @Test
    void aFileWithAnotherBanksTokenAdmitsNobodyAndOnlyItsOwnBankIsTold() throws Exception {
        Path file = dir.resolve("B03/read.token");
        String own = Files.readString(file);
        Files.writeString(file, Files.readString(dir.resolve("B01.token")));

        assertTrue(ledger.asBank("B03/operate", "/v1/keys/reload", "").text().contains("shared_token"));
        assertFalse(ledger.asBank("B01/operate", "/v1/keys/reload", "").text().contains("shared_token"));
        assertEquals("B01", ledger.asBank("B01", "/v1/status", null).field("bank"));
        assertEquals(401, ledger.asBank("B03/read", "/v1/status", null).status());
        awaitMetric("meridian_reload_refusals 1.0");

        Files.writeString(file, own);
        awaitMetric("meridian_reload_refusals 0.0");
    }

    @Test
    void aNodeWhoseTokenIsDeletedAdmitsNobodyUntilItHasAnother() throws Exception {
        String export = "/v1/exports/balances";
        Files.delete(dir.resolve("core-1.token"));

        await(
                "the old token is refused",
                () -> ledger.asOperator("core-1", export).status() == 401);
        assertEquals(401, ledger.call("core-1", null, export, null).status());

        String fresh = Token.create(dir.resolve("core-1.token"));
        await(
                "the new one is taken",
                () -> ledger.call("core-1", fresh, export, null).status() == 200);
    }

    @Test
    void whatAnAccountWithAFloorCanPayIsShownBesideThatFloor() throws Exception {
        String available = "meridian_account_available{account=\"B01-5\",bank=\"B01\"} ";
        assertFalse(metrics().contains("meridian_account_"));
        ledger.editGateway(
                json -> json.putObject("floors").put("B01-5", "900.50").put("B01-99999", "1"));
        awaitMetric("meridian_account_floor{account=\"B01-5\",bank=\"B01\"} 900.5");
        awaitMetric(available + "1000.0");
        awaitMetric("meridian_account_available{account=\"B01-99999\",bank=\"B01\"} 0.0");

        assertEquals(200, pay("B01", "B01-5", "99.75"));
        awaitMetric(available + "900.25");
        operate("'kind':'hold','from':'B01-5','to':'B02-5','amount':'100','expires_ms':"
                + (System.currentTimeMillis() + 600_000));
        awaitMetric(available + "800.25");

        ledger.editGateway(json -> json.putObject("floors").put("B01-5", "1,000"));
        awaitMetric("meridian_reload_refusals 1.0");
        operate("'kind':'freeze','account':'B01-5'");
        awaitMetric(available + "0.0");

        ledger.editGateway(json -> json.remove("floors"));
        awaitMetric("meridian_reload_refusals 0.0");
        assertFalse(metrics().contains("account=\"B01-5\""));
    }

    private static void operate(String fields) throws Exception {
        String body = ("{'id':'" + UUID.randomUUID() + "'," + fields + "}").replace('\'', '"');
        var answer = ledger.asBank("B01", "/v1/operations", body);
        assertEquals("applied", answer.field("status"), answer.text());
    }

    private static int pay(String token, String from, String amount) throws Exception {
        return ledger.asBank(token, "/v1/transfers", LiveCluster.transfer(UUID.randomUUID(), from, "B04-1", amount))
                .status();
    }

    private static String metrics() throws Exception {
        return ledger.call(GATEWAY, null, "/metrics", null).text();
    }

    private static void awaitMetric(String line) throws Exception {
        await(line, () -> metrics().lines().anyMatch(line::equals));
    }
}
