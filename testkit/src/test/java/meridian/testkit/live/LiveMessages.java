package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.UUID.randomUUID;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.testkit.TestPorts;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/// Tests that send pacs.008 to one cluster of real processes, which they share.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LiveMessages {
    LiveCluster cluster;
    Path dir;
    private @Nullable FileChannel turn;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        dir = folder;
        cluster = open();
    }

    @AfterAll
    void stop() throws IOException {
        try (var _ = turn) {
            cluster.close();
        }
    }

    LiveCluster open() throws Exception {
        return LiveCluster.ofFour(dir.resolve("cluster"));
    }

    /// Returns the folder of a cluster that a release has recorded, once its ports are free.
    Path unpack(Path archive) throws IOException {
        turn = FileChannel.open(CompatibilityTest.PORTS_LOCK, CREATE, WRITE);
        var _ = turn.lock();
        return CompatibilityTest.unpack(archive, dir).dir();
    }

    void list(String rows) throws IOException {
        Files.writeString(cluster.files().dir().resolve("directory.csv"), "type,identifier,target\n" + rows + "\n");
    }

    void enact(String change) throws Exception {
        Path proposal = dir.resolve(randomUUID() + ".json");
        cluster.run("propose " + change + " --out", proposal).succeeded();
        for (String bank : List.of("B01", "B02", "B03"))
            cluster.run("approve --bank " + bank, proposal).succeeded();
        cluster.run("enact", proposal).succeeded();
    }

    void admit(String bank) throws Exception {
        int port = TestPorts.freeBase();
        runAt(bank, "genesis describe --bank %s --node watcher-%s=127.0.0.1:%d".formatted(bank, bank, port));
        enact("admit " + dir.resolve(bank, bank + ".bank.json"));
    }

    private void runAt(String bank, String words) throws Exception {
        Launcher.run((Object[]) (words + " --dir " + dir.resolve(bank)).split(" ", -1))
                .succeeded();
    }

    /// Pays by `submit`, and returns the pacs.002 whatever the exit code.
    String reportOn(String message) throws Exception {
        Path report = dir.resolve(randomUUID() + ".xml");
        cluster.run("submit --timeout 60 --report", report, Files.writeString(dir.resolve("message.xml"), message));
        return Files.readString(report);
    }
}
