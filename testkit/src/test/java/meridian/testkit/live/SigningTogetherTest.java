package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Survey;
import meridian.protocol.json.Json;
import meridian.protocol.proof.RosterFile;
import meridian.testkit.live.Launcher.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A round of a restart ceremony need not go from bank to bank.
class SigningTogetherTest extends CeremonySandbox {
    SigningTogetherTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void banksThatSignOnePlanAtOnceAreAllInItsFile() throws Exception {
        found(4);
        run("down core-3 core-4");
        LiveCluster.eventually("the survivors are level", () -> {
            try (var http = new ClusterHttp(cluster())) {
                var status = new Survey(cluster(), http).toJson();
                return status.at("/nodes/0/lag").asLong(1)
                                + status.at("/nodes/1/lag").asLong(1)
                        == 0;
            }
        });
        run("down");
        for (String node : List.of("core-3", "core-4")) Files.move(dataOf(node), root.resolve(node));
        Path plan = root.resolve("restart.json");
        report();
        run(plan(plan) + as("B01"));
        run("down");

        List<String> banks = List.of("B01", "B02");
        var signers = new ArrayList<Callable<Result>>();
        for (String bank : banks) {
            Path folder = OwnFolder.of(cluster(), bank, root);
            Files.createFile(folder.resolve(RosterFile.RESTART_PENDING));
            signers.add(() -> {
                try {
                    return Launcher.run("restart", "sign", plan, "--dir", folder);
                } finally {
                    Launcher.run("down", "--dir", folder);
                }
            });
        }
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var signer : threads.invokeAll(signers)) signer.get().succeeded();
        }

        assertEquals(
                banks, Json.parse(Files.readAllBytes(plan)).path("accepted").findValuesAsString("bank"));
    }
}
