package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.testkit.storage.Doctored;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeBackupTest {
    private static final String FIRST_SEGMENT = "blocks/0000000000000000.log";
    private static final int IN_THE_FIRST_BLOCK = 4200;

    @Test
    void aRunningMemberIsBackedUpAndRestoredWithoutItsVotingKey(@TempDir Path dir) throws Exception {
        Path backup = dir.resolve("backup");
        try (var cluster = new LiveCluster(dir.resolve("cluster"))) {
            cluster.run("pay B01-1 B02-1 1.00").succeeded();
            cluster.run("node backup core-3", backup).succeeded();
            assertFalse(Files.exists(backup.resolve("signing")));
            cluster.run("node restore core-3", backup).failedWith("data_in_use");
            cluster.run("pay B01-1 B02-1 2.00").succeeded();

            cluster.kill("core-3");
            cluster.run("node restore core-3", backup).failedWith("is not empty");
            Files.move(cluster.files().dataOf(cluster.files().node("core-3")), dir.resolve("old"));
            byte[] blocks = Files.readAllBytes(backup.resolve(FIRST_SEGMENT));
            cluster.run("node restore core-3", backup).succeeded();
            assertArrayEquals(blocks, Files.readAllBytes(backup.resolve(FIRST_SEGMENT)));
            cluster.run("start core-3").succeeded();

            String paid = cluster.get("B01", "/v1/ledger").text("as_of");
            String balances =
                    cluster.run("export balances --node core-1 --from", paid).succeeded();
            eventually(
                    "it has caught up",
                    () -> balances.equals(
                            cluster.run("export balances --node core-3").out()));
            eventually(
                    "its fresh key opens an epoch",
                    () -> cluster.run("status --json").out().matches("(?s).*\"epoch\" ?: ?2.*"));
            assertEquals(
                    1,
                    cluster.run("evidence --out", dir.resolve("proofs"))
                            .succeeded()
                            .lines()
                            .count());

            Files.write(backup.resolve(FIRST_SEGMENT), Doctored.declining(blocks));
            cluster.run("node check-backup core-3", backup).failedWith("do not match their root");
            blocks[IN_THE_FIRST_BLOCK] ^= 1;
            Files.write(backup.resolve(FIRST_SEGMENT), blocks);
            cluster.run("node check-backup core-3", backup).failedWith("is not sound");
            Files.delete(backup.resolve(FIRST_SEGMENT));
            cluster.run("node check-backup core-3", backup).failedWith("has lost");
        }
    }
}
