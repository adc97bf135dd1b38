package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// A bank's commands in a container, and among names.
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class CommandsOnHostsTest {
    private static final String CONTAINER = "unshare --pid --fork --kill-child --mount-proc ";

    private Path root;
    private LiveCluster ledger;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        root = folder;
        ledger = LiveCluster.ofFour(root.resolve("ledger"));
    }

    @AfterAll
    void stop() throws Exception {
        ledger.close();
    }

    @Test
    void rotatingTheKeyOfAContainersMainProcessEndsBeforeTheContainerDoes() throws Exception {
        assumeTrue(shell(CONTAINER + "nsenter --version", root).waitFor() == 0, "no right to make a PID namespace");
        Path bank = OwnFolder.of(ledger.files(), "B04", root);
        Path key = bank.resolve("core-4/identity.key");
        var old = KeyFile.read(key).key();
        ledger.run("down core-4").succeeded();

        Process container = shell(CONTAINER + "../meridian run core-4 --dir \"$0\"", bank);
        try {
            eventually(
                    "it follows the ledger",
                    () -> Launcher.run("acts", "--dir", bank).exitCode() == 0);
            long node = container.children().findFirst().orElseThrow().pid();
            String inside = "nsenter --target " + node + " --pid --mount --wd=. ";
            Process rotation = shell(inside + "../meridian bank rotate-node-key core-4 --dir \"$0\"", bank);
            assertTrue(rotation.waitFor(2, TimeUnit.MINUTES), "the command hangs");
            assertEquals(0, rotation.exitValue());
            assertTrue(container.waitFor(1, TimeUnit.MINUTES), "the node goes on under its old key");
        } finally {
            container.destroyForcibly().waitFor();
        }

        ledger.run("up").succeeded();
        var fresh = KeyFile.read(key).key();
        assertNotEquals(old, fresh);
        assertTrue(ledger.run("roster nodes").succeeded().contains(fresh.toString()));
    }

    @Test
    void aCommandTriesEveryAddressOfAName() throws Exception {
        Path bank = OwnFolder.of(ledger.files(), "B01", root);
        Path layout = bank.resolve("cluster.json");
        Files.writeString(layout, Files.readString(layout).replace("//127.0.0.1:", "//gateway.test:"));

        balanceVia(bank, List.of("127.0.0.1 gateway.test")).succeeded();
        balanceVia(bank, List.of("127.0.0.23 gateway.test", "127.0.0.1 gateway.test"))
                .succeeded();
    }

    /// A file stands in for DNS.
    private Launcher.Result balanceVia(Path bank, List<String> hosts) throws Exception {
        var resolver = Map.of("MERIDIAN_OPTS", "-Djdk.net.hosts.file=" + Files.write(root.resolve("hosts"), hosts));
        return Launcher.runWith(resolver, "balance", "B01-1", "--dir", bank);
    }

    private static Process shell(String command, Path folder) throws IOException {
        var builder = new ProcessBuilder("sh", "-c", "exec " + command, folder.toString());
        builder.environment().put("MERIDIAN_NO_BUILD", "1");
        return builder.redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }
}
