package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import static java.util.UUID.randomUUID;
import java.util.UUID;
import static java.nio.charset.StandardCharsets.UTF_8;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.AfterAll;

/// The id that a user holds is the one that pays. Each test has accounts of its own, on one running ledger.
class HeldIdsTest {
    private static LiveCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void cancelSpeaksForLinkedTransfersBeforeAndAfterThem() throws Exception {
        String legs = "pay-linked B01-1 B02-1 10.00 B01-1 B03-1 20.00 --id";
        UUID paid = randomUUID();
        String rows = cluster.run(legs, paid).succeeded();
        cluster.run("cancel B01", paid).failedWith("too late");
        assertEquals(rows, cluster.run(legs, paid).succeeded());

        UUID cancelled = randomUUID();
        cluster.run("cancel B01", cancelled).succeeded();
        cluster.run(legs, cancelled).failedWith("cancelled");
        assertEquals("99970.00", cluster.balance("B01-1"));
    }

    @Test
    void whatAnEarlierReleasePaidUnderADerivedIdIsNeitherCancelledNorPaidAgain() throws Exception {
        UUID id = randomUUID();
        UUID derived = UUID.nameUUIDFromBytes((id + "/0").getBytes(UTF_8));
        cluster.run("pay B01-2 B02-2 10.00 --id", derived).succeeded();

        cluster.run("pay-linked B01-2 B02-2 10.00 --id", id).succeeded();
        cluster.run("cancel B01", id).failedWith("too late");
        cluster.run("pay-linked B01-2 B02-2 10.00 --id", id).succeeded();
        assertEquals("99990.00", cluster.balance("B01-2"));
    }

    @Test
    void cancelSpeaksForSeveralAccounts() throws Exception {
        UUID id = randomUUID();
        cluster.run("cancel B01", id).succeeded();
        cluster.run("account open B01-900 --count 3 --id", id).failedWith("cancelled");
        assertEquals(404, cluster.get("B01", "/v1/accounts/B01-902").code());

        UUID next = randomUUID();
        assertEquals(
                4,
                cluster.run("account open B01-900 --count 3 --id", next)
                        .succeeded()
                        .lines()
                        .count());
        cluster.run("cancel B01", next).failedWith("too late");
    }
}
