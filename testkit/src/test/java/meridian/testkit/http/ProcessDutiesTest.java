package meridian.testkit.http;

import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.gateway.GatewayProcess;
import meridian.gateway.GatewaySettings;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Scope;
import meridian.server.http.HttpSettings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/// One bank's trouble does not switch off its process's duties.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProcessDutiesTest {
    private static final List<String> NODES = List.of("core-1", "core-2", "core-3", "core-4", SmallLedger.WATCHER);

    private Path dir;
    private SmallLedger ledger;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        dir = folder;
        ledger = new SmallLedger(dir);
    }

    @BeforeEach
    void awaitService() throws Exception {
        ledger.awaitServing(GATEWAY);
    }

    @AfterAll
    void stop() {
        ledger.close();
    }

    /// A pipe among its evidence holds B03's opening up, as a long restore does.
    @Test
    void whileOneBankOpensAnotherIsTriedAgainAndAStruckTokenIsRefused() throws Exception {
        ledger.stop(GATEWAY);
        Path damaged = Files.writeString(evidenceOf("B01"), "damaged");
        Path pipe = evidenceOf("B03");
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
        byte[] settings = Files.readAllBytes(ledger.settingsOf(GATEWAY));
        String struck = tokenOf("B02", Scope.READ);
        var starting = CompletableFuture.runAsync(() -> ledger.start(GATEWAY));
        try {
            SmallLedger.await("B02 serves", () -> statusFor(struck) == 200);
            ledger.editGateway(json -> ((ObjectNode) json.path("banks").get(1)).putArray("tokens"));
            SmallLedger.await("the token is refused", () -> statusFor(struck) == 401);

            SmallLedger.await(
                    "B01 names its trouble", () -> healthOf("B01").text().contains("cannot_open"));
            Files.delete(damaged);
            SmallLedger.await("B01 serves", () -> healthOf("B01").status() == 200);
            assertEquals("starting", healthOf("B03").field("error"));
        } finally {
            Files.write(ledger.settingsOf(GATEWAY), settings);
            Files.deleteIfExists(damaged);
            try (var _ = Files.newOutputStream(pipe)) {
                Files.delete(pipe);
            }
            starting.join();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTakeoverThatGot503GoesOn(boolean isOpen, @TempDir Path data) throws Exception {
        ledger.gatewayOf("B01").takeOver(Duration.ofMinutes(1)).join();
        var writer = GatewaySettings.read(ledger.settingsOf(GATEWAY));
        var listening = new HttpSettings(ledger.freeAddress(), null);
        var banks = writer.banks().stream()
                .limit(2)
                .map(bank -> new HostedBank(
                        bank.bank(), bank.paymentKey(), bank.gatewayKey(), bank.tokenFile(), bank.tokens(), true))
                .toList();

        var settings = new GatewaySettings("spare", writer.genesis(), data, listening, banks, Duration.ZERO);
        var takeover = HttpRequest.newBuilder(
                        URI.create("http://" + listening.listen() + "/v1/takeover?timeout_ms=200"))
                .header("Authorization", "Bearer " + tokenOf("B01", Scope.OPERATE))
                .POST(HttpRequest.BodyPublishers.noBody());
        Path obstacle = Files.createDirectory(data.resolve("data")).resolve("B01");
        if (!isOpen) Files.createFile(obstacle);
        List<String> stopped = isOpen ? NODES : List.of();
        try (var spare = GatewayProcess.start(settings, data.resolve("data"), ClientSettings.DEFAULT);
                var client = HttpClient.newHttpClient()) {
            SmallLedger.await(
                    "the spare serves",
                    () -> spare.gateway(isOpen ? "B01" : "B02").status().canPay());
            for (String node : stopped) ledger.stop(node);
            int status = client.send(takeover.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
            stopped.forEach(ledger::start);
            if (!isOpen) Files.delete(obstacle);

            assertEquals(503, status);
            SmallLedger.await(
                    "it has taken over", () -> ledger.gatewayOf("B01").status().state() == GatewayState.SUPERSEDED);
            SmallLedger.await("it writes", () -> spare.gateway("B01").status().state() == GatewayState.WRITING);
        }
    }

    @Test
    void aReportThatTheDiskFailsNamesTheDisk() throws Exception {
        Path folder = dir.resolve(GATEWAY, "B03");
        var answer = new AtomicReference<SmallLedger.Answer>();
        // A bank that misses its folder may get a new one first.
        SmallLedger.await("a report meets the missing folder", () -> {
            if (Files.exists(folder) && healthOf("B03").status() == 200)
                Files.move(folder, dir.resolve(UUID.randomUUID().toString()));
            answer.set(ledger.asBank("B03", "/v1/report", null));
            return answer.get().status() != 200 && !answer.get().field("error").equals("unavailable");
        });
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        assertEquals(503, answer.get().status());
        assertEquals("disk_failed", answer.get().field("error"));
    }

    @Test
    void aReportWithNoEntriesSaysWhereToGoOn() throws Exception {
        var answer = ledger.asBank("B02", "/v1/report?format=camt.054", null);

        assertEquals("no_entries", answer.field("error"));
        assertEquals(Optional.of("0"), answer.headers().firstValue("meridian-restarts"));
    }

    private int statusFor(String token) throws Exception {
        try {
            return ledger.call(GATEWAY, token, "/v1/ledger", null).status();
        } catch (IOException _) {
            return 0;
        }
    }

    private SmallLedger.Answer healthOf(String bank) throws Exception {
        return ledger.call(GATEWAY, null, "/health/" + bank, null);
    }

    private String tokenOf(String bank, Scope scope) throws IOException {
        return Files.readString(GatewaySettings.read(ledger.settingsOf(GATEWAY)).banks().stream()
                        .filter(each -> each.bank().equals(bank))
                        .flatMap(each -> each.tokens().stream())
                        .filter(grant -> grant.scopes().contains(scope))
                        .findFirst()
                        .orElseThrow()
                        .file())
                .strip();
    }

    private Path evidenceOf(String bank) throws IOException {
        return Files.createDirectories(dir.resolve(GATEWAY, bank, "evidence")).resolve("0".repeat(64) + ".evidence");
    }
}
