package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import meridian.protocol.json.Json;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The whole folder is put back to an earlier copy, so that every member certifies a second branch.
class ForkedReceiptsTest extends CeremonySandbox {
    private final Path file = root.resolve("restart.json");

    ForkedReceiptsTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void afterTheCeremonyVerifyTakesOnlyReceiptsOfTheKeptBranch() throws Exception {
        found(4);
        Path shared = pay(UUID.randomUUID());
        pay(UUID.randomUUID());
        run("down");
        DurableFiles.copy(dir, root.resolve("copy"));
        run("up");
        Path abandoned = pay(UUID.randomUUID());
        run("down");
        Path otherBranch = Files.move(dataOf("core-4"), root.resolve("other-branch"));
        DurableFiles.deleteTree(dir);
        Files.move(root.resolve("copy"), dir);
        run("up");
        UUID kept = UUID.randomUUID();
        pay(kept);
        eventually("the kept branch is the longer", () -> heightOf(pay(UUID.randomUUID())) > heightOf(abandoned) + 1);
        run("down");
        DurableFiles.deleteTree(dataOf("core-4"));
        Files.move(otherBranch, dataOf("core-4"));

        report();
        for (int time = 1; time <= 2; time++) run("restart report --abandon-branch --out " + root + as("B04"));
        report();
        run(plan(file));
        run("restart sign " + file);
        run("restart finish " + file);

        assertTrue(Json.integer(Json.parse(Files.readAllBytes(file)), "last_height") > heightOf(abandoned));
        verify(abandoned).failedWith("fetch the proof again");
        verify(shared).succeeded();
        verify(pay(kept)).succeeded();
        verify(pay(UUID.randomUUID())).succeeded();
    }

    private Path pay(UUID id) throws Exception {
        Path receipt = root.resolve(UUID.randomUUID() + ".json");
        eventually("a receipt", () -> exitCode("pay B01-1 B02-1 0.01 --id " + id + " --receipt " + receipt) == 0);
        return receipt;
    }

    private Launcher.Result verify(Path receipt) throws Exception {
        return Launcher.run("verify", receipt, "--genesis", dir.resolve("genesis.json"));
    }

    private static long heightOf(Path receipt) throws IOException {
        return Json.integer(Json.parse(Files.readAllBytes(receipt)), "height");
    }
}
