package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.ReceiptFormat;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.iso.IsoDocuments;
import meridian.testkit.live.LiveCluster.Reply;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// What banks can and cannot do to a running cluster. Each test has accounts of its own.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PaymentsTest {
    private static final String OPENING = "100000.00";

    private LiveCluster cluster;

    @BeforeAll
    void start(@TempDir Path dir) throws IOException, InterruptedException {
        cluster = new LiveCluster(dir);
    }

    @AfterAll
    void noMoneyWasMadeOrLost() throws IOException, InterruptedException {
        try (var closing = cluster) {
            BigDecimal sum = closing.run("export balances --node core-4")
                    .succeeded()
                    .lines()
                    .skip(1)
                    .map(row -> new BigDecimal(row.substring(row.indexOf(',') + 1)))
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            assertEquals(new BigDecimal("80000000.00"), sum);
        }
    }

    @Test
    void aReceiptProvesExactlyItsTransferOnExactlyItsLedger(@TempDir Path dir) throws Exception {
        Path file = dir.resolve("receipt.json");
        UUID id = UUID.randomUUID();
        cluster.run("pay B01-1 B02-1 12.50 --id " + id + " --receipt", file).succeeded();
        String proved = Launcher.run(
                        "verify", file, "--genesis", cluster.files().genesisFile())
                .succeeded();
        assertTrue(proved.contains(id.toString()) && proved.contains("12.50"), proved);

        JsonNode receipt = Json.parse(Files.readAllBytes(file));
        List<Consumer<ObjectNode>> changes = List.of(
                json -> json.put("amount", "12.51"),
                json -> json.put("to", "B02-2"),
                json -> json.put("id", UUID.randomUUID().toString()),
                json -> json.put("status", "declined"),
                json -> json.put("height", json.path("height").asLong() + 1),
                json -> json.put("ledger", "0".repeat(64)),
                json -> signaturesIn(json).remove(0),
                json -> signaturesIn(json).set(1, signaturesIn(json).get(0)),
                json -> ((ObjectNode) signaturesIn(json).get(4)).put("seat", 7));
        for (Consumer<ObjectNode> change : changes) {
            var forged = (ObjectNode) receipt.deepCopy();
            change.accept(forged);
            assertThrows(
                    MalformedException.class,
                    () -> new ReceiptFormat()
                            .verify(
                                    Json.toBytes(forged),
                                    new Verifier(cluster.files().genesis(), Ed25519.SCHEME)),
                    forged::toString);
        }

        Path other = dir.resolve("other");
        Launcher.run("layout", "--hosts", "127.0.0.1", "--watchers", 0, "--dir", other)
                .succeeded();
        Launcher.run("verify", file, "--genesis", other.resolve("genesis.json")).failedWith("ledger");

        // The signature library cannot load from here, as it cannot from a folder that is mounted noexec.
        Path unusable = Files.createFile(dir.resolve("not-a-folder"));
        var unchecked = Launcher.runWith(
                Map.of("MERIDIAN_OPTS", "-Djava.io.tmpdir=" + unusable),
                "verify",
                file,
                "--genesis",
                cluster.files().genesisFile());
        unchecked.failedWith("temporary folder");
        unchecked.failedWith(unusable.toString());
        assertFalse(unchecked.err().contains("proves nothing"), unchecked.err());
    }

    private static ArrayNode signaturesIn(JsonNode receipt) {
        return (ArrayNode) receipt.path("certificate").path("signatures");
    }

    @Test
    void aBalanceProofVerifiesOffline(@TempDir Path dir) throws Exception {
        Path file = dir.resolve("balance.json");
        assertTrue(cluster.run("balance B03-2 --proof", file).succeeded().contains(OPENING));
        assertTrue(Launcher.run("verify", file, "--genesis", cluster.files().genesisFile())
                .succeeded()
                .contains(OPENING));
    }

    @Test
    void aFilePaysOnceAndAMalformedOneNotAtAll(@TempDir Path dir) throws Exception {
        String rows = "id;from;to;amount\n%s;B01-3;B02-3;1.250,00\n%s;B02-4;B01-3;999999\n"
                .formatted(UUID.randomUUID(), UUID.randomUUID());
        Path file = Files.writeString(dir.resolve("f.csv"), rows + UUID.randomUUID() + ";B01-3;B02-3;1.250\n");
        cluster.run("submit", file).failedWith("row 4");
        assertEquals(OPENING, cluster.balance("B01-3"));

        Files.writeString(file, rows);
        String first = cluster.run("submit", file).succeeded();
        assertTrue(first.contains("1250.00,applied,,") && first.contains("declined,insufficient_funds,"), first);
        assertEquals(first, cluster.run("submit", file).succeeded());
        assertEquals("98750.00", cluster.balance("B01-3"));
    }

    /// Each row spends all that the one before brought, so any that overtook another would be declined.
    @Test
    void aLongFileIsAppliedAndPrintedInItsOrderWithInvalidRowsInPlace(@TempDir Path dir) throws Exception {
        var rows = new ArrayList<>(List.of("id,from,to,amount"));
        var expected = new ArrayList<String>();
        for (int i = 0; i < 3 * BankGateway.MAX_PER_REQUEST; i++) {
            for (String bank : List.of("B04", "B05")) {
                rows.add("%s,%s-%d,%2$s-%d,%s".formatted(UUID.randomUUID(), bank, 1 + i % 2, 2 - i % 2, spent(i)));
                expected.add(rows.getLast() + ",applied,");
            }
            if (i % 1000 != 0) continue;
            rows.add(UUID.randomUUID() + ",B04-1,NOBANK-" + AccountId.MAX_NUMBER + ",0.01");
            expected.add(rows.getLast() + ",invalid,unknown_payee_bank");
        }
        Path file = Files.write(dir.resolve("long.csv"), rows);

        Launcher.Result first = cluster.run("submit", file);

        first.failedWith("49152 applied, 25 invalid (unknown_payee_bank)");
        assertIterableEquals(
                expected,
                first.out()
                        .lines()
                        .skip(1)
                        .map(row -> row.replaceFirst(",[0-9]*,[0-9]*$", ""))
                        .toList());
        assertEquals(first.out(), cluster.run("submit", file).out());
        assertEquals("200000.00", cluster.balance("B05-1"));
    }

    /// The group that fails lies across the place where a request would otherwise end.
    @Test
    void aFilesDeadlinesLinksAndControlTotalsAreHonoured(@TempDir Path dir) throws Exception {
        var rows = new ArrayList<>(List.of("id,from,to,amount,reference,deadline_ms,linked"));
        for (int i = 1; i < BankGateway.MAX_PER_REQUEST; i++) rows.add(UUID.randomUUID() + ",B06-1,B06-2,1,,1,");
        rows.add(UUID.randomUUID() + ",B06-1,B06-2,1,,,true");
        rows.add(UUID.randomUUID() + ",B06-1,B06-2,100000,,,false");
        UUID paid = UUID.randomUUID();
        rows.add(paid + ",B06-1,B06-2,2,beef,,");
        Path file = Files.write(dir.resolve("terms.csv"), rows, StandardCharsets.UTF_16);

        cluster.run("submit --count 8193", file).failedWith("has 8194 transfers");
        cluster.run("submit --total 108194.01", file).failedWith("add up to 108194.00");
        String out = cluster.run("submit --count 8194 --total 108194", file).succeeded();

        assertTrue(out.contains("declined,deadline_passed") && out.contains("declined,linked_declined"));
        assertEquals("99998.00", cluster.balance("B06-1"));
        assertEquals(
                "beef", cluster.get("B06", "/v1/transfers/" + paid + "/receipt").text("reference"));
    }

    @Test
    void twinsAreRejectedAtEachOfTheirBanks(@TempDir Path dir) throws Exception {
        String first = IsoDocuments.transaction(UUID.randomUUID(), "B06-14", "B06-15", "1")
                .replaceAll("<UETR>.*</UETR>", "");
        String second = first.replace("B06", "B07");
        Path file = dir.resolve("twins.xml");
        Path report = dir.resolve("report.xml");
        for (String message :
                List.of(IsoDocuments.pacs008("twins", first, second), IsoDocuments.pacs008("twins", second, first))) {
            Files.writeString(file, message);
            cluster.run("submit", file, "--report", report).failedWith("2 invalid (identifiers_not_unique)");
            assertEquals(List.of("RJCT AM05", "RJCT AM05"), IsoDocuments.statuses(Files.readString(report)));
        }
        assertEquals("100000.00", cluster.balance("B06-14"));
        assertEquals("100000.00", cluster.balance("B07-14"));
    }

    @Test
    void aPayeeCanCheckAMessageThatSubmitPaid(@TempDir Path dir) throws Exception {
        UUID id = UUID.randomUUID();
        String paid = IsoDocuments.transaction(id, "B06-3", "B07-3", "10");
        String mended = IsoDocuments.transaction(UUID.randomUUID(), "B06-3", "B07-3", "10");
        String forged = paid.replace("<Cdtr/>", "<Cdtr><Nm>Another</Nm></Cdtr>");
        Path file = Files.writeString(
                dir.resolve("sent.xml"), IsoDocuments.pacs008("M", paid, mended.replace("EUR", "USD"), mended, forged));
        Path report = dir.resolve("report.xml");
        cluster.run("submit", file, "--report", report).failedWith("1 invalid (wrong_currency)");
        String statuses = Files.readString(report);
        assertEquals(List.of("ACSC", "RJCT AM03", "RJCT AM05", "PDNG"), IsoDocuments.statuses(statuses));
        String salt = IsoDocuments.select(statuses, "pacs.002.001.10", "//AcctSvcrRef", ".")
                .getFirst();
        Path receipt = Files.write(
                dir.resolve("receipt.json"),
                Json.toBytes(
                        cluster.get("B06", "/v1/transfers/" + id + "/receipt").json()));
        Path genesis = cluster.files().genesisFile();

        Files.writeString(file, IsoDocuments.pacs008("forwarded", paid));
        Launcher.run("verify-message", "--salt", salt, file, "--receipt", receipt, "--genesis", genesis)
                .succeeded();
        Files.writeString(file, IsoDocuments.pacs008("forwarded", forged));
        Launcher.run("verify-message", "--salt", salt, file, "--receipt", receipt, "--genesis", genesis)
                .failedWith("not the transaction that was paid");
    }

    private static String spent(int row) {
        return row == 0 ? OPENING : "200000.00";
    }

    @Test
    void aBankCannotDebitOrReadAnothersAccount() throws Exception {
        assertEquals(403, pay("B02", "B01-5", "B02-5", "1.00").code());
        assertEquals(403, cluster.get("B02", "/v1/accounts/B01-5").code());
        assertEquals(OPENING, cluster.balance("B01-5"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0.00", "-1.00", "1.001", "1e3", "1,00", "", "92233720368547758.08"})
    void aBadAmountGetsANamedError(String amount) throws Exception {
        Reply reply = pay("B01", "B01-6", "B02-6", amount);
        assertEquals("400 invalid", reply.code() + " " + reply.text("status"));
        assertFalse(reply.text("reason").isEmpty());
        assertEquals(OPENING, cluster.balance("B01-6"));
    }

    @Test
    void impossibleTransfersAreCertifiedDeclines() throws Exception {
        assertEquals("unknown_payer", pay("B01", "B01-101", "B02-7", "1.00").text("reason"));
        assertEquals("unknown_payee", pay("B01", "B01-7", "B02-101", "1.00").text("reason"));
        assertEquals(
                "insufficient_funds",
                pay("B01", "B01-7", "B02-7", "92233720368547758.07").text("reason"));
        cluster.run("pay B01-7 B02-7 100000.01").failedWith("insufficient_funds");
        assertEquals(OPENING, cluster.balance("B01-7"));
    }

    @Test
    void anOversizedRequestPaysNothing() throws Exception {
        String one = transfer(UUID.randomUUID(), "B01-8", "B02-8", "1.00");
        Reply reply = cluster.post(
                "B01", "/v1/transfers", Collections.nCopies(60_000, one).toString());
        assertEquals(413, reply.code());
        assertEquals(OPENING, cluster.balance("B01-8"));
    }

    @Test
    void coreNodesApplyNoForgedForeignOrReplayedBatch() throws Exception {
        var payee = new AccountId(0, 9);
        long opened =
                cluster.get("B08", "/v1/accounts/B08-1").json().path("height").asLong();
        try (var owner = new HandSigner(cluster.files(), 7);
                var thief = new HandSigner(cluster.files(), 6)) {
            ChainHead head = owner.head(opened);
            Batch foreign = thief.sign(thief.paymentKey, 7, head, payee, 100_00);
            Batch forged = thief.sign(posingAs(owner.paymentKey.key()), 7, head, payee, 1000_00);
            Batch genuine = owner.sign(owner.paymentKey, 7, head, payee, 10_00);

            for (int block = 0; block < 5; block++) {
                thief.submit(foreign, forged);
                owner.submit(foreign, forged);
                assertEquals("applied", pay("B01", "B01-10", "B01-11", "1.00").text("status"));
            }
            assertEquals(OPENING, cluster.balance("B01-9"));
            // A bank is ignored for a moment after its own forgery, but not after one that is sent in its name.
            eventually("the genuine batch applies", () -> {
                thief.submit(foreign, forged);
                owner.submit(genuine);
                return !cluster.balance("B01-9").equals(OPENING);
            });
            // The bank's gateway finds a batch that it did not sign and opens anew, so it makes the later payment.
            String later = transfer(UUID.randomUUID(), "B08-1", "B01-9", "0.01");
            eventually("a payment after the replay applies", () -> {
                owner.submit(genuine);
                return cluster.post("B08", "/v1/transfers", later)
                        .text("status")
                        .equals("applied");
            });
            owner.submit(genuine);
            assertEquals("applied", pay("B01", "B01-10", "B01-11", "1.00").text("status"));
        }
        assertEquals("100010.01", cluster.balance("B01-9"));
    }

    private static Signer posingAs(PublicKey victim) {
        Signer stranger = Ed25519.SCHEME.signer(new byte[32]);
        return new Signer() {
            @Override
            public PublicKey key() {
                return victim;
            }

            @Override
            public Signature sign(byte[] message) {
                return stranger.sign(message);
            }
        };
    }

    @Test
    void aPortInUseIsNamedAndLeavesNothingBehind(@TempDir Path dir) throws Exception {
        int base = cluster.files().file().basePort();
        Launcher.run("up", "--base-port", base, "--dir", dir.resolve("c"))
                .failedWith("port " + (base + 1) + " is in use");
        assertFalse(Files.exists(dir.resolve("c")));
    }

    private Reply pay(String bank, String from, String to, String amount) throws IOException, InterruptedException {
        return cluster.post(bank, "/v1/transfers", transfer(UUID.randomUUID(), from, to, amount));
    }
}
