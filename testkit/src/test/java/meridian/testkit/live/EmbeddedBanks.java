package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import meridian.client.ClientSettings;
import meridian.client.host.GatewayConfig;
import meridian.client.host.GatewayHost;
import meridian.client.host.HostedGateway;
import meridian.gateway.iso.Drafts;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.PaymentProof;
import meridian.gateway.sdk.Sent;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.Verified;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// B01 and B02 are programs with the SDK, and B03 uses the commands.
abstract class EmbeddedBanks {
    static final Duration PATIENCE = Duration.ofMinutes(1);

    static Path dir;
    static LiveCluster cluster;
    static GatewayHost host;
    static Messages payer;
    static Messages payee;
    static Verifier verifier;

    record Settled(UUID id, Sent sent, InboxMessage outcome, JsonNode ofPayer, JsonNode ofPayee) {}

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        dir = temporary;
        cluster = LiveCluster.ofFour(dir.resolve("cluster"), 1, 0);
        verifier = new Verifier(cluster.files().genesis(), Ed25519.SCHEME);
        host = new GatewayHost();
        payer = open(0, "B01");
        payee = open(1, "B02");
    }

    @AfterAll
    static void stop() {
        host.close();
        cluster.close();
    }

    /// @param code empty to accept
    static Settled settle(String amount, String code) throws Exception {
        return settle(amount, code, UnaryOperator.identity());
    }

    static Settled settle(String amount, String code, UnaryOperator<String> edit) throws Exception {
        UUID id = UUID.randomUUID();
        byte[] xml = edit.apply(new String(payment(id, "B02-1", amount), UTF_8)).getBytes(UTF_8);
        Future<Sent> sent = begin(() -> payer.send(xml, PATIENCE));
        InboxMessage offer =
                await(payee, each -> each.isOffer() && each.id().orElseThrow().equals(id));
        assertTrue(payee.proof(offer).isEmpty());
        var _ = code.isEmpty() ? payee.accept(offer.ref()) : payee.reject(offer.ref(), code);
        InboxMessage outcome =
                await(payee, each -> each.isOutcome() && each.ref().equals(offer.ref()));
        return new Settled(
                id,
                sent.get(),
                outcome,
                requireNonNull(payer.proofs(xml, sent.get()).get(id)),
                payee.proof(offer).orElseThrow());
    }

    static InboxMessage await(Messages bank, Predicate<InboxMessage> wanted) throws InterruptedException {
        for (long ack = 0; ; ) {
            Messages.Page page = bank.inbox(ack, PATIENCE);
            var found = page.messages().stream().filter(wanted).findFirst();
            if (found.isPresent()) return found.get();
            ack = page.ack();
        }
    }

    /// Stamped ahead, so that a slow machine does not race the limit.
    static byte[] payment(UUID id, String to, String amount) {
        return Drafts.payment(
                id, "B01-1", to, new BigDecimal(amount), "EUR", Instant.now().plusSeconds(50));
    }

    static <T> Future<T> begin(Callable<T> call) {
        var task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        return task;
    }

    static Verified<PaymentProof> verify(JsonNode proof) {
        return PaymentProof.verify(proof, verifier, dir.resolve("directory.csv"));
    }

    static Consumer<ObjectNode> saying(SignedVerdict verdict) {
        return json -> json.put("verdict", Base64.getEncoder().encodeToString(verdict.encoded()));
    }

    static void assertFails(JsonNode proof, String cause, Consumer<ObjectNode> change) {
        var changed = (ObjectNode) proof.deepCopy();
        change.accept(changed);
        String said =
                assertThrows(MalformedException.class, () -> verify(changed)).toString();
        assertTrue(said.contains(cause), said);
    }

    private static Messages open(int bank, String name) throws Exception {
        Path key = dir.resolve("cluster/banks/" + name + "/payment.key");
        return Messages.open(gatewayOf(bank, name), key, dir.resolve("directory.csv"), IsoSettings.DEFAULT);
    }

    static HostedGateway gatewayOf(int bank, String name) throws Exception {
        Path keys = dir.resolve("cluster/banks/" + name);
        var config = new GatewayConfig(
                cluster.files().genesis(),
                bank,
                KeyFile.read(keys.resolve("payment.key")),
                KeyFile.read(keys.resolve("gateway.key")),
                dir.resolve(name),
                ClientSettings.DEFAULT.withSpare(true));
        return host.open(config);
    }
}
