package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.cli.restart.RestartFiles;
import meridian.testkit.TestPorts;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.AfterEach;

/// Real processes in one folder, whose banks take the steps of a restart ceremony one by one. There are four seats.
abstract class CeremonySandbox {
    static final List<String> BANKS = List.of("B01", "B02", "B03", "B04");

    final Path root;
    final Path dir;

    CeremonySandbox(Path root) {
        this.root = root;
        dir = root.resolve("cluster");
    }

    @AfterEach
    void stop() throws Exception {
        for (var process : cluster().processes()) new Processes(cluster()).kill(process);
    }

    void found(int banks) {
        run("up --banks " + banks + " --cores 4 --standbys " + (banks - 4)
                + " --watchers 0 --gateways 1 --accounts 100 --base-port " + TestPorts.freeBase());
    }

    /// Of core-1, as it is now.
    void keepACopy() throws IOException {
        run("down core-1");
        DurableFiles.copy(dataOf("core-1"), root.resolve("before"));
        run("up");
    }

    void loseAllButTheCopy() throws IOException {
        run("down");
        for (var node : cluster().nodes()) DurableFiles.deleteTree(dataOf(node.name()));
        DurableFiles.deleteTree(dir.resolve("gateway-1/data"));
        Files.move(root.resolve("before"), dataOf("core-1"));
    }

    void report() {
        run("restart report --highest-seen 0 --out " + root);
    }

    /// From the reports of the first four banks.
    String plan(Path file) {
        return "restart plan --out " + file + files(BANKS, "report");
    }

    /// Release 2.0.0 left only a file in the bank's folder.
    void signUnderAnEarlierRelease(Path file, String bank) throws IOException {
        var order = new RestartFiles(cluster().genesis().hash())
                .readPlan(file)
                .plan()
                .order();
        DurableFiles.replace(
                dir.resolve("banks", bank, "restart-of-epoch-" + order.epoch()),
                order.hash().encoded());
    }

    long nodesThatStayOut() throws IOException, InterruptedException {
        String status = Launcher.run("status", "--json", "--dir", dir).out();
        return cluster().nodes().stream()
                .filter(node -> status.contains(node.name() + " stays out"))
                .count();
    }

    void awaitPayment() throws Exception {
        String pay = "pay B01-1 B02-1 1.00 --id " + UUID.randomUUID();
        eventually("a payment", () -> exitCode(pay) == 0);
    }

    static String as(String... banks) {
        return " --bank " + String.join(" --bank ", banks);
    }

    String files(List<String> banks, String kind) {
        return banks.stream()
                .map(bank -> " " + root.resolve(bank + "." + kind + ".json"))
                .collect(Collectors.joining());
    }

    Path dataOf(String node) throws IOException {
        return cluster().dataOf(cluster().node(node));
    }

    Cluster cluster() throws IOException {
        return Cluster.open(dir);
    }

    void run(String words) {
        assertEquals(0, exitCode(words), words);
    }

    void fails(String cause, String words) throws IOException, InterruptedException {
        Launcher.run((Object[]) split(words)).failedWith(cause);
    }

    int exitCode(String words) {
        return Main.run(split(words));
    }

    private String[] split(String words) {
        return (words + " --dir " + dir).split(" ", -1);
    }
}
