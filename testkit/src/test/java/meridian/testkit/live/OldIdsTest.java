package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertEveryAnswerStands;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static meridian.testkit.live.CompatibilityTest.unpack;
import static meridian.testkit.live.RecordedMessage.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.cli.cluster.Cluster;
import meridian.client.Answer;
import meridian.client.ClientSettings;
import meridian.client.host.GatewayConfig;
import meridian.client.host.GatewayHost;
import meridian.client.host.HostedGateway;
import meridian.gateway.iso.Drafts;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.Sent;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Receipt;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// No id that an earlier release used pays again by any route, before the switch of the rules or after it, and
/// whichever build made the gateway's index. `scripts/make-killed-fixture` recorded the archives.
/// The subclasses share the releases out, so that they can run side by side.
abstract class OldIdsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /// As many were under way when the release was killed, and some that it had answered.
    private static final int LAST_TRANSFERS = 40;

    @TempDir
    Path dir;

    @ParameterizedTest
    @MethodSource("releases")
    void nothingPaysAgain(String release, String payeesBalance) throws Exception {
        Cluster cluster = unpack(Path.of("src/test/fixtures", release + "-killed.zip"), dir);
        for (String proof : List.of("receipt.json", "balance.json"))
            Launcher.run("verify", dir.resolve(proof), "--genesis", cluster.genesisFile())
                    .succeeded();
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            // Messages between banks came with the register of agents.
            boolean hasExchanges = Files.exists(dir.resolve("exchanges"));
            if (hasExchanges) FourthReleaseTest.assertWaitingMessagesArrive(live);
            boolean takesMessages = FourthRules.holdUnder(live.files().genesis().rulesVersion());
            resendByEveryRoute(live, payeesBalance, takesMessages);
            wipeTheGateway(live);
            resendByEveryRoute(live, payeesBalance, takesMessages);

            live.run("propose rules " + Genesis.LATEST_RULES + " --in 2s --enact")
                    .succeeded();
            if (hasExchanges) FourthReleaseTest.assertExchangesStand(live, dir);
            else live.run("propose agents --enact").succeeded();
            resendByEveryRoute(live, payeesBalance, true);
            wipeTheGateway(live);
            resendByEveryRoute(live, payeesBalance, true);

            live.run("down").succeeded();
            assertTrue(live.run("audit --node core-2").succeeded().contains("are sound"));
        }
        assertNothingWasRepaired(cluster);
    }

    private void wipeTheGateway(LiveCluster live) throws Exception {
        live.kill("gateway-1");
        Files.move(live.files().dir().resolve("gateway-1/data"), newFolder());
        live.run("up").succeeded();
    }

    private void resendByEveryRoute(LiveCluster live, String payeesBalance, boolean takesMessages) throws Exception {
        assertEveryAnswerStands(live, dir);
        String payersBalance = live.balance("B01-1");
        try (var host = new GatewayHost()) {
            HostedGateway program = openSpare(host, live, 0);
            resendTransfers(live, program);
            for (RecordedMessage message : RecordedMessage.allIn(dir)) resendAsJson(live, message);
            if (takesMessages) {
                resendMessages(live, "/v1/pacs.008");
                offerAgain(live, messagesOf(program), messagesOf(openSpare(host, live, 3)));
            } else {
                RecordedMessage.assertAllAreRefused(dir, live);
            }
        }
        assertEquals(List.of(payersBalance, payeesBalance), List.of(live.balance("B01-1"), live.balance(PAYEE)));
    }

    private void resendTransfers(LiveCluster live, HostedGateway program) throws Exception {
        for (UUID id : lastTransfers()) {
            var transfer = new Operation.Transfer(id, new AccountId(0, 1), new AccountId(1, 2), 100);
            Answer answer = program.gateway().submit(transfer, PATIENCE).get();
            assertTrue(answer.isApplied() && answer.replayed(), answer::toString);
            assertEquals(answer.height() + "/" + answer.index(), provenPlace(live, "B01", id));
        }
    }

    private static void resendAsJson(LiveCluster live, RecordedMessage message) throws Exception {
        for (Sent.Status was : statusesIn(message.report())) {
            // Release 1.0.0 left the id of a malformed transaction unused.
            if (was.position().isEmpty()) continue;
            UUID id = requireNonNull(was.id());
            String other = LiveCluster.transfer(id, message.bank() + "-5", PAYEE, "50.00");
            assertTrue(
                    List.of("conflict", "cancelled")
                            .contains(live.post(message.bank(), "/v1/transfers", other)
                                    .text("status")),
                    message.name());
            if (was.status().equals("ACSC")) assertEquals(was.position(), provenPlace(live, message.bank(), id));
        }
    }

    private void resendMessages(LiveCluster live, String route) throws Exception {
        for (RecordedMessage message : RecordedMessage.allIn(dir)) {
            String now = message.answerTo(message.xml(), live, route);
            boolean lacksAnAccount = message.name().contains("before-a-move") || route.equals("/v1/messages");
            if (message.isPaid())
                assertStillPaid(
                        message, now, lacksAnAccount && live.files().genesis().rulesVersion() == 1);
            if (message.name().contains("twins-with-txid")) assertAnAddedTwinIsNotCalledPaid(message, live, route);
            for (String copy : copiesOf(message)) message.answerTo(copy, live, route);
        }
        for (UUID id : lastTransfers()) {
            String copy = new String(payment(id, "B01-1", PAYEE), UTF_8);
            assertNamesAPayment(live.postForText("B01", route + "?timeout_ms=30000", copy));
        }
    }

    /// It is answered as it was, with its id and its place. Release 1.0.0 stored only the accounts and the amount, so
    /// where the gateway cannot work out both accounts, it stays pending and names a payment.
    private static void assertStillPaid(RecordedMessage message, String now, boolean cannotBeCompared) {
        if (cannotBeCompared && statusesIn(now).stream().noneMatch(Sent.Status::isFinal)) assertNamesAPayment(now);
        else assertEquals(placesIn(message.report()), placesIn(now), message.name() + ": " + now);
    }

    private static void assertAnAddedTwinIsNotCalledPaid(RecordedMessage two, LiveCluster live, String route)
            throws Exception {
        String three = two.xml().replace("<NbOfTxs>2", "<NbOfTxs>3").replaceFirst("<CdtTrfTxInf>.*\n", "$0$0");
        String report = two.answerTo(three, live, route);
        assertNotEquals("ACSC", statusesIn(report).get(2).status(), report);
    }

    private static void assertNamesAPayment(String report) {
        assertTrue(report.contains("has already applied at"), report);
    }

    private static List<String> placesIn(String report) {
        return statusesIn(report).stream()
                .map(each -> each.id() + " " + each.status() + " " + each.position())
                .toList();
    }

    /// A new stamp lifts the hold of the cut-over, and gives an offer a new deadline.
    private static List<String> copiesOf(RecordedMessage message) {
        var copies = new ArrayList<String>();
        copies.add(message.relayed());
        if (!message.report().contains("PDNG"))
            copies.add(message.xml().replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.now()));
        return copies;
    }

    /// The payee's bank accepts everything, as a new payment shows.
    private void offerAgain(LiveCluster live, Messages payer, Messages payee) throws Exception {
        Thread system = Thread.startVirtualThread(() -> acceptEverything(payee));
        try {
            assertEquals(
                    "ACSC",
                    payer.send(payment(UUID.randomUUID(), "B01-7", "B04-7"), PATIENCE)
                            .first()
                            .status());
            resendMessages(live, "/v1/messages");
            for (RecordedMessage message : RecordedMessage.allIn(dir)) {
                if (!message.bank().equals("B01") || message.xml().contains("MOVEDEFF")) continue;
                payer.sendOnce(message.xml().getBytes(UTF_8), PATIENCE);
                for (String copy : copiesOf(message)) payer.sendOnce(copy.getBytes(UTF_8), PATIENCE);
            }
            for (UUID id : lastTransfers())
                assertNamesAPayment(
                        payer.sendOnce(payment(id, "B01-1", PAYEE), PATIENCE).text());
        } finally {
            system.interrupt();
            system.join();
        }
    }

    private static void acceptEverything(Messages bank) {
        try {
            for (long ack = 0; ; ) {
                Messages.Page page = bank.inbox(ack, PATIENCE);
                for (InboxMessage each : page.messages()) {
                    if (each.isOffer()) bank.accept(each.ref());
                }
                ack = page.ack();
            }
        } catch (InterruptedException ended) {
            Thread.currentThread().interrupt();
        }
    }

    /// Stamped ahead, so that a slow machine does not race the limit.
    private static byte[] payment(UUID id, String from, String to) {
        return Drafts.payment(id, from, to, BigDecimal.ONE, "EUR", Instant.now().plusSeconds(50));
    }

    private static String provenPlace(LiveCluster live, String bank, UUID id) throws Exception {
        var json = live.get(bank, "/v1/transfers/" + id + "/receipt").json();
        Receipt.verify(json, live.files().genesis(), Ed25519.SCHEME);
        return json.path("height") + "/" + json.path("index");
    }

    private static List<Sent.Status> statusesIn(String report) {
        return Sent.read(report.getBytes(UTF_8)).statuses();
    }

    private List<UUID> lastTransfers() throws Exception {
        return Files.readAllLines(dir.resolve("sent.csv")).reversed().stream()
                .limit(LAST_TRANSFERS)
                .map(line -> UUID.fromString(line.substring(0, line.indexOf(','))))
                .toList();
    }

    /// A program with the SDK, on an empty folder.
    private HostedGateway openSpare(GatewayHost host, LiveCluster live, int bank) throws Exception {
        return host.open(new GatewayConfig(
                live.files().genesis(),
                bank,
                KeyFile.read(keysOf(bank).resolve("payment.key")),
                KeyFile.read(keysOf(bank).resolve("gateway.key")),
                newFolder(),
                ClientSettings.DEFAULT.withSpare(true)));
    }

    private Messages messagesOf(HostedGateway program) {
        Path key = keysOf(program.gateway().bank()).resolve("payment.key");
        return Messages.open(program, key, dir.resolve("cluster/directory.csv"), IsoSettings.DEFAULT);
    }

    private Path keysOf(int bank) {
        return dir.resolve("cluster/banks/B0" + (bank + 1));
    }

    private Path newFolder() {
        return dir.resolve(UUID.randomUUID().toString());
    }
}
