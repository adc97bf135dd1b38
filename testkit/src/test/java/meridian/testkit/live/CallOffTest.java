package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.cli.consortium.OwnNodes;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three of seven banks sign a restart, and then the old committee goes on. Five signatures would finish it.
class CallOffTest {
    private static final List<String> PRESENT = List.of("B01", "B02", "B05", "B06", "B07");

    private final Path root;
    private final Path dir;

    CallOffTest(@TempDir Path root) {
        this.root = root;
        dir = root.resolve("cluster");
    }

    @Test
    void aBankThatHasSignedGoesOnOnlyOnceTheRestartCanNeverBeFinished() throws Exception {
        run("up --banks 7 --cores 4 --standbys 3 --watchers 0 --gateways 1 --accounts 100 --base-port "
                + TestPorts.freeBase());
        run("down core-3 core-4");
        reportWhileCore2KeepsItsKey();
        String plan = " --void-lost-blocks " + root.resolve("restart.json");
        run("restart plan --void-lost-blocks --out " + root.resolve("restart.json") + files(PRESENT, "report"));
        run("restart sign --bank B01 --bank B05 --bank B06" + plan);

        run("start core-2 core-3 core-4");
        eventually("the old committee ends its epoch", () -> epoch() > 1);
        assertEquals(1, exitCode("restart cancel"));
        assertEquals(1, exitCode("restart cancel --bank B07"));
        assertEquals(1, exitCode("start gateway-1"));

        String refuse = "restart refuse " + root.resolve("restart.json") + " --out " + root;
        assertEquals(1, exitCode(refuse + " --bank B01"));
        run(refuse + " --bank B02 --bank B03 --bank B04 --bank B07");
        assertEquals(1, exitCode("restart cancel" + files(List.of("B02", "B03", "B04"), "refusal")));
        assertEquals(1, exitCode("restart sign --bank B07 --node core-1" + plan));
        run("restart cancel" + files(List.of("B02", "B03", "B04", "B07"), "refusal"));
        run("up");
    }

    @AfterEach
    void stop() throws Exception {
        for (var process : cluster().processes()) new Processes(cluster()).kill(process);
    }

    private void reportWhileCore2KeepsItsKey() throws IOException {
        run("down core-2");
        Path signing = cluster().dataOf(cluster().node("core-2")).resolve("signing");
        Files.move(signing, root.resolve("kept"));
        run("restart report --out " + root + " --bank " + String.join(" --bank ", PRESENT));
        Files.move(signing, root.resolve("offered"));
        Files.move(root.resolve("kept"), signing);
    }

    private String files(List<String> banks, String kind) {
        return banks.stream()
                .map(bank -> " " + root.resolve(bank + "." + kind + ".json"))
                .collect(Collectors.joining());
    }

    private long epoch() throws IOException {
        return OwnNodes.bestKnownRoster(cluster()).committee().epoch();
    }

    private Cluster cluster() throws IOException {
        return Cluster.open(dir);
    }

    private void run(String words) {
        assertEquals(0, exitCode(words), words);
    }

    private int exitCode(String words) {
        return Main.run((words + " --dir " + dir).split(" ", -1));
    }
}
