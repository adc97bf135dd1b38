package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.message.OverHttp;
import meridian.gateway.record.NextStep;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.Sent;
import meridian.testkit.TestPorts;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The record of payments while a bank's two gateways know different things.
class RecordAtTwinsTest {
    private static final Duration WAIT = Duration.ofSeconds(30);
    private static final Duration MOMENT = Duration.ofSeconds(1);

    @TempDir
    Path dir;

    private LiveCluster cluster;
    private ClusterHttp http;
    private @Nullable String cursor;

    @BeforeEach
    void start() throws Exception {
        String up = "up --cores 4 --banks 4 --accounts 400 --standbys 0 --watchers 0 --gateways 1 --spare-gateways";
        cluster = new LiveCluster(dir.resolve("cluster"), up + " --base-port " + TestPorts.freeBase(), Map.of());
        http = new ClusterHttp(cluster.files());
    }

    @AfterEach
    void stop() {
        http.close();
        cluster.close();
    }

    @Test
    void aCreditIsToldAgainThoughTheGatewayThatLackedItsMessageHasLostItsDisk() throws Exception {
        cluster.kill("gateway-2");
        var payee = new Messages(at("B02", 0));
        var payer = new Messages(at("B01", 0));
        var _ = payee.inbox(0, MOMENT);
        UUID id = UUID.randomUUID();
        byte[] xml = payment(id, "1", Instant.now().plusSeconds(50));
        eventually("it is paid", () -> {
            boolean isFinal = payer.sendOnce(xml, MOMENT).first().isFinal();
            for (var offer : payee.inbox(0, MOMENT).messages()) {
                if (offer.type().equals("pacs.008")) payee.accept(offer.ref());
            }
            return isFinal;
        });
        cluster.kill("gateway-1");
        cluster.run("start gateway-2").succeeded();
        eventually("it is told", () -> nextSteps(at("B02", 1), id).contains(NextStep.AWAIT_MESSAGE));

        cluster.kill("gateway-2");
        DurableFiles.deleteTree(dir.resolve("cluster/gateway-2/data"));
        cluster.run("up --no-drill").succeeded();

        eventually("it is told again", () -> nextSteps(at("B02", 1), id).contains(NextStep.CREDIT));
    }

    @Test
    void aCursorAtOneGatewayHasWhatTheOtherRejectedUnasked() throws Exception {
        UUID id = rejectedUnasked();

        eventually("it is told", () -> nextSteps(at("B01", 1), id).contains(NextStep.RELEASE));
    }

    @Test
    void aSearchIsCompleteOnlyWithAllThatItsTwinHasAnswered() throws Exception {
        var bank = new Messages(at("B01", 1));
        UUID first = rejectedUnasked();
        eventually("they have met", () -> {
            var found = bank.find(Map.of("id", first.toString()), WAIT);
            return found.isComplete() && !found.payments().isEmpty();
        });
        var found = bank.find(Map.of("id", rejectedUnasked().toString()), WAIT);
        assertFalse(found.isComplete() && found.payments().isEmpty());

        UUID last = rejectedUnasked();
        cluster.kill("gateway-1");
        assertFalse(bank.find(Map.of(), MOMENT).isComplete());

        cluster.run("start gateway-1").succeeded();
        eventually("it is complete", () -> bank.find(Map.of(), WAIT).isComplete());
        assertEquals(
                1, bank.find(Map.of("id", last.toString()), WAIT).payments().size());
    }

    @Test
    void aSearchIsNotCompleteWhileItsGatewayIsCutOff() throws Exception {
        var bank = new Messages(at("B01", 0));
        eventually("it is complete", () -> bank.find(Map.of(), WAIT).isComplete());

        cluster.kill("core-1", "core-2");
        eventually("it knows", () -> cluster.get("B01", "/health/B01").code() == 503);

        assertFalse(bank.find(Map.of(), MOMENT).isComplete());
    }

    private UUID rejectedUnasked() throws Exception {
        UUID id = UUID.randomUUID();
        byte[] xml = payment(id, "900000", Instant.now());
        eventually(
                "it is rejected",
                () -> Sent.read(at("B01", 0).call("/v1/pacs.008", xml)).first().isFinal());
        return id;
    }

    private OverHttp at(String bank, int gateway) {
        return new OverHttp(http, List.of(cluster.files().gatewaysOf(bank).get(gateway)));
    }

    private List<NextStep> nextSteps(OverHttp gateway, UUID id) throws InterruptedException {
        Messages.Outcomes page = new Messages(gateway).outcomes(cursor, Duration.ofSeconds(10));
        cursor = page.cursor();
        return page.outcomes().stream()
                .filter(row -> row.id().equals(id))
                .map(row -> row.next())
                .toList();
    }

    private static byte[] payment(UUID id, String amount, Instant stamp) {
        return pacs008("M", transaction(id, "B01-1", "B02-1", amount))
                .replace("2027-01-05T09:00:00Z", stamp.toString())
                .getBytes(UTF_8);
    }
}
