package meridian.testkit.fuzz;

import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.csv.Spellings;
import meridian.cli.layout.Opening;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.OpeningBalances;
import meridian.server.http.Token;
import meridian.transport.process.KeyFile;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Files that an operator edits or copies by hand. A mistake in one gets a named refusal, never a stack trace.
class OperatorFilesFuzzTest {
    @TempDir
    Path folder;

    @Test
    void openingBalances() {
        var spellings = Spellings.of(CONSORTIUM.genesis());
        var samples = Fuzzer.bytes(
                "account,balance\nB01-1,10.00\nB02-1,0\n", "\uFEFFAccount;Balance;Currency\r\nB01-7;1.250,00;EUR\r\n");
        Fuzzer.text(samples, MalformedException.class, input -> {
            var balances = Opening.read(Files.write(folder.resolve("opening.csv"), input), spellings, folder)
                    .balances();
            assertEquals(
                    balances.state(),
                    OpeningBalances.fromBytes(balances.toBytes()).state());
        });
    }

    @Test
    void clusterFiles() {
        String entry = """
                [{"name": "NAME", "bank": "B01", "host": "localhost", "data": "d", "pid_file": "p", "url": "http://localhost:1", "token": "t"}]
                """;
        String file = """
                {"version": 1, "genesis": "genesis.json", "accounts": 10, "base_port": 9000, "drill": false, "this_host": "localhost",
                 "nodes": %s, "gateways": %s}
                """.formatted(entry.replace("NAME", "core-1"), entry.replace("NAME", "gateway-1"));
        Fuzzer.text(Fuzzer.bytes(file), CommandFailure.class, input -> {
            Files.write(folder.resolve("cluster.json"), input);
            Cluster cluster = Cluster.open(folder);
            assertNotNull(cluster.genesisFile());
            for (var process : cluster.localProcesses()) assertNotNull(cluster.dataOf(process));
        });
    }

    @Test
    void keys() throws Exception {
        Path file = folder.resolve("key");
        KeyFile.write(file, new byte[SignatureScheme.SEED_BYTES]);
        Fuzzer.text(
                List.of(Files.readAllBytes(file)),
                StartupException.class,
                input -> KeyFile.read(Files.write(file, input)));
    }

    @Test
    void tokens() {
        Path file = folder.resolve("token");
        SecretFiles.create(file, "");
        Fuzzer.text(
                Fuzzer.bytes("0123456789abcdef0123\n"),
                StartupException.class,
                input -> Token.read(Files.write(file, input)));
    }
}
