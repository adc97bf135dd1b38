package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PAID;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertEveryAnswerStands;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static meridian.testkit.live.CompatibilityTest.pay;
import static meridian.testkit.live.CompatibilityTest.unpack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import meridian.cli.cluster.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What release 2.0.0 wrote must open in every later one, as [CompatibilityTest] shows for the first.
class SecondReleaseTest {
    private static final Path ARCHIVE = Path.of("src/test/fixtures/2.0.0.zip");
    private static final Path KILLED_ARCHIVE = Path.of("src/test/fixtures/2.0.0-killed.zip");

    @TempDir
    Path dir;

    @Test
    void aClusterGoesOnFromItsData() throws Exception {
        Cluster cluster = unpack(ARCHIVE, dir);
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            assertEquals("applied", pay(live, PAID).text("status"));
            assertEquals("98750.00", live.balance("B01-1"), "the recorded id paid twice");
            assertEquals("applied", pay(live, UUID.randomUUID()).text("status"));
            assertEquals("97500.00", live.balance("B01-1"));
            assertEquals("7.00", live.balance("B03-100"));
        }
        assertNothingWasRepaired(cluster);
    }

    @Test
    void whatItHadAnsweredWhenItWasKilledUnderLoadCarriesOver() throws Exception {
        Cluster killed = unpack(KILLED_ARCHIVE, dir);
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(killed.dir())) {
            assertEveryAnswerStands(live, dir);
            live.run("down").succeeded();
            assertTrue(live.run("audit --node core-2").succeeded().contains("are sound"));
        }
        assertNothingWasRepaired(killed);
    }

    @Test
    void itsProofsBackupsAndPapersAreRead() throws Exception {
        unpack(ARCHIVE, dir);
        var outcomes = Map.of(
                "verify {}/receipt.json --genesis {}/cluster/genesis.json", "1250.00",
                "verify {}/balance.json --genesis {}/cluster/genesis.json", "98750.00",
                "verify {}/misbehaviour.json --genesis {}/cluster/genesis.json", "core-4",
                "audit --node core-1 --dir {}/cluster", "are sound",
                "node check-backup core-1 {}/node --dir {}/cluster", "the state at height 174",
                "gateway check-backup B01 {}/gateway --dir {}/cluster", "holds 2 ids",
                "approve {}/proposal.json --bank B01 --dir {}/cluster", "proposal.json",
                "propose admit {}/Oak/Oak.bank.json --out {}/new.json --dir {}/cluster", "new.json");

        for (var each : outcomes.entrySet()) {
            Object[] words = each.getKey().replace("{}", dir.toString()).split(" ", -1);
            String printed = Launcher.run(words).succeeded();
            assertTrue(printed.contains(each.getValue()), printed);
        }
    }
}
