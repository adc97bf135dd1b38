package meridian.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.fuzz.Fuzzer.bytes;
import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import meridian.cli.csv.Spellings;
import meridian.gateway.GatewaySettings;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.OperationForm;
import meridian.gateway.json.Orders;
import meridian.gateway.json.Vocabulary;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.genesis.Endorsement;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operations;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The formats that people and their programs write. A changed proof that is accepted must prove the same thing.
class TextFuzzTest {
    private static final Genesis GENESIS = CONSORTIUM.genesis();
    private static final SignatureScheme SCHEME = CONSORTIUM.domain().scheme();
    private static final String ID = "3f2c1a9e-7b4d-4c6a-9e1f-0a1b2c3d4e5f";

    @Test
    void receipts() {
        var bank = CONSORTIUM.bank(0);
        var payment = CONSORTIUM.awaitCertificate(bank.account(0).pay(bank.account(1), 125));
        Receipt receipt = requireNonNull(
                bank.awaitRead(gateway -> gateway.receipt(payment.operation().id()))
                        .receipt());
        provesTheSame(
                receipt.toJson(GENESIS, CONSORTIUM.roster()),
                json -> Receipt.verify(json, GENESIS, SCHEME).statement());
    }

    @Test
    void balanceProofs() {
        var bank = CONSORTIUM.bank(0);
        BalanceProof proof =
                bank.awaitRead(gateway -> gateway.balance(bank.account(1).id(), 0));
        provesTheSame(
                proof.toJson(GENESIS, CONSORTIUM.roster()),
                json -> BalanceProof.verify(json, GENESIS, SCHEME).statement());
    }

    @Test
    void misbehaviourProofs() {
        var proof = CONSORTIUM
                .node("watcher-1")
                .replica()
                .accountability()
                .report()
                .files()
                .getFirst();
        provesTheSame(
                proof.toJson(),
                json -> MisbehaviourFile.verify(json, EpochChain.of(GENESIS, SCHEME))
                        .describe());
    }

    @Test
    void filesOfTheCeremony() {
        var secrets = CONSORTIUM.secretsOf(0);
        var endorsement = Endorsement.sign(GENESIS, secrets.name(), SCHEME.signer(secrets.governanceSeed()), SCHEME);
        Fuzzer.text(
                List.of(GENESIS.toJson()),
                MalformedException.class,
                input -> assertEquals(GENESIS.hash(), Genesis.fromJson(input).hash()));
        Fuzzer.text(
                List.of(secrets.description().toJson()),
                MalformedException.class,
                input -> assertEquals(
                        secrets.description().bank(),
                        SignedDescription.fromJson(input).verified(SCHEME)));
        Fuzzer.text(List.of(endorsement.toJson()), MalformedException.class, Endorsement::fromJson);
        Fuzzer.text(
                List.of(RosterFile.founding(GENESIS).toJson()),
                MalformedException.class,
                input -> RosterFile.fromJson(input, GENESIS));
    }

    @Test
    void settings(@TempDir Path folder) {
        Path file = folder.resolve("settings.json");
        String node = """
                {"format": "meridian-node/1", "name": "core-1", "genesis": "g.json", "opening_balances": "o", "identity_key": "k",
                 "data": "data", "listen": "[::1]:9000", "http": {"listen": "127.0.0.1:9001"}, "retention": "prune", "tail_bytes": 5}
                """;
        String gateway = """
                {"format": "meridian-gateway/1", "name": "gateway-1", "genesis": "g.json", "data": "data",
                 "http": {"listen": "127.0.0.1:9001", "tls_certificate": "c", "tls_key": "k"},
                 "banks": [{"bank": "B01", "payment_key": "p", "gateway_key": "g", "token_file": "t", "spare": true}]}
                """;
        Fuzzer.text(bytes(node), StartupException.class, input -> NodeSettings.read(Files.write(file, input)));
        Fuzzer.text(bytes(gateway), StartupException.class, input -> GatewaySettings.read(Files.write(file, input)));
    }

    /// What the gateway takes from a request must be a batch that every node can read.
    @Test
    void requestBodies() {
        String body = """
                [{"kind": "transfer", "id": "ID", "from": "B01-1", "to": "B02-2", "amount": "12.50", "linked": true},
                 {"kind": "transfer", "id": "ID", "from": "B01-1", "to": "B02-2", "amount": "1", "deadline_ms": 5, "reference": "00ff"},
                 {"kind": "hold", "id": "ID", "from": "B01-1", "to": "B02-2", "amount": "1.00", "expires_ms": 9},
                 {"kind": "issue", "id": "ID", "account": "B01-1", "amount": "1.00", "reference": "0a"},
                 {"kind": "open", "id": "ID", "account": "B01-7"}, {"kind": "close_day", "id": "ID", "day": 1}]
                """.replace("ID", ID);
        var vocabulary = new Vocabulary(GENESIS.roster(), 0, GENESIS.decimals());
        assertEquals(
                6,
                Orders.read(body.getBytes(UTF_8), OperationForm.ANY, vocabulary)
                        .valid()
                        .count());
        Fuzzer.text(bytes(body), Invalid.class, input -> {
            var valid = Orders.read(input, OperationForm.ANY, vocabulary).valid();
            if (valid.count() > 0) Operations.root(valid.bytes(), valid.count());
        });
    }

    @Test
    void csv() {
        var spellings = Spellings.of(GENESIS);
        var samples = bytes(
                "id,from,to,amount\n" + ID + ",B01-1,B02-2,12.50\n",
                "\uFEFF\"ID\";From;To;Amount\r\n" + ID + ";B01-1;\"B02-2\";\"1250,00\"\r\n\r\n");
        Fuzzer.text(
                samples,
                MalformedException.class,
                input -> CsvInput.read(
                        "sample",
                        new ByteArrayInputStream(input),
                        Columns.needing("id", "from", "to", "amount"),
                        row -> {
                            row.get("id", Spellings::id);
                            row.get("from", spellings::account);
                            row.get("amount", spellings::amount);
                        }));
    }

    @Test
    void amountsAreReadExactlyOrNotAtAll() {
        Fuzzer.text(bytes("1250.00", "0.5", "92233720368547758.07"), IllegalArgumentException.class, input -> {
            String text = new String(input, UTF_8);
            long minorUnits = Amount.parse(text, 2);
            assertEquals(new BigDecimal(text).movePointRight(2).longValueExact(), minorUnits);
        });
    }

    @Test
    void addresses() {
        Fuzzer.text(bytes("core.example:9000", "[::1]:65535"), MalformedException.class, input -> {
            Address address = Address.parse(new String(input, UTF_8));
            assertEquals(address, Address.parse(address.toString()));
        });
    }

    private static void provesTheSame(ObjectNode file, Function<JsonNode, String> verify) {
        String truth = verify.apply(Json.parse(Json.toBytes(file)));
        Fuzzer.text(
                List.of(Json.toBytes(file)),
                MalformedException.class,
                input -> assertEquals(truth, verify.apply(Json.parse(input))));
    }
}
