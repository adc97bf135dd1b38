package meridian.testkit.live;

import static java.util.UUID.randomUUID;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// On a ledger that 2.0.0 founded, a bank waits for the others' marks though no folder of its own is that old. B03 and
/// B05 have lost theirs.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnnotedBanksTest extends LiveMessages {
    @Override
    LiveCluster open() throws Exception {
        Path old = unpack(Path.of("src/test/fixtures/2.0.0.zip"));
        DurableFiles.deleteTree(old.resolve("gateway-1/data/B03"));
        DurableFiles.deleteTree(old.resolve("gateway-1/data/B05"));
        return LiveCluster.reopen(old);
    }

    @Test
    @Order(1)
    void aFounderWaits() throws Exception {
        awaitMarksOf("B01", "B02", "B04", "B06");
        assertSays(waitsFor("B05"), sendNew(cluster, "B03"));
    }

    @Test
    @Order(2)
    void aBankThatJoinsWaitsForThoseOfTheUpgradeAlone() throws Exception {
        admit("Fir", "B05", "B06");
        try (var elm = join("Elm", admit("Elm", "B05", "B06"))) {
            assertSays(waitsFor("B03"), sendNew(elm, "Elm"));
            elm.run("gateway waive Elm", waiverOf("B03")).succeeded();
            assertSays(waitsFor("B05"), sendNew(elm, "Elm"));
            elm.run("gateway waive Elm", waiverOf("B05")).succeeded();
            assertSays("unknown_payer", sendNew(elm, "Elm"));
        }
    }

    @Test
    @Order(3)
    void oneThatHadJoinedByAnyFoundersUpgradeIsAwaitedToo() throws Exception {
        Files.createFile(cluster.files().dir().resolve("gateway-1/data/B05/upgraded"));
        upgrade("");
        awaitMarksOf("B05");
        assertSays(waitsFor("Fir"), sendNew(cluster, "B03"));
    }

    private static String sendNew(LiveCluster at, String bank) throws Exception {
        return send(at, bank, randomUUID(), "B02-2", memberId("NEW-AT-" + bank));
    }
}
