package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import meridian.transport.process.FolderLock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// B04 is suspended at its upgrade, and its spare `gateway-2` is down.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradedSpareTest extends LiveMessages {
    private final UUID paid = randomUUID();
    private final UUID claimed = randomUUID();

    @BeforeAll
    void payAndUpgrade() throws Exception {
        addSpare("B04", 2);
        cluster.run("down gateway-2").succeeded();
        assertSays("applied", send("B04", paid, "B02-2", ""));
        assertSays("applied", send("B04", claimed, "B02-3", memberId("CLAIMED")));
        enact("suspend B04");
        upgrade("", "B01", "B02", "B03");
        upgrade("member,MOVED,B04", "B04");
        awaitMarksOf("B01", "B02", "B03");
    }

    @AfterAll
    void stopSpares() throws Exception {
        cluster.run("down");
    }

    @Test
    @Order(1)
    void theBankAnswersForWhatItPaidThoughItsGatewayCannotOpen() throws Exception {
        LiveCluster.eventually(
                "B04 knows", () -> send("B04", randomUUID(), "B02-2", "").contains("bank_suspended"));

        assertSays("applied", send("B04", paid, "B02-2", memberId("MOVED")));
        assertSays("applied", send("B04", claimed, "B02-3", memberId("CLAIMED")));
        assertSays("agent_not_registered", send("B04", randomUUID(), "B02-2", memberId("MOVED")));
    }

    @Test
    @Order(2)
    void aSpareThatFirstStartsOnALaterDirectoryLeavesTheMarksToTheOtherGateway() throws Exception {
        cluster.kill("gateway-1");
        list("member,MOVED,B01");
        Files.delete(folder("gateway-2", "B04").resolve(FolderLock.FORMAT));
        enact("reinstate B04");
        cluster.run("start gateway-2").succeeded();
        LiveCluster.eventually(
                "the spare writes",
                () -> cluster.run("gateway takeover B04 gateway-2").exitCode() == 0);
        cluster.run("start gateway-1").succeeded();

        LiveCluster.eventually("B01 decides", () -> resend().matches(".*(applied|ask_former_bank).*"));
        assertSays("ask_former_bank", resend());
        assertEquals("100001.00", cluster.balance("B02-2"));
    }

    @Test
    @Order(3)
    void aNewSpareGetsTheNoteOfTheUpgrade() throws Exception {
        addSpare("B01", 3);
        assertEquals(
                -1,
                Files.mismatch(
                        folder("gateway-1", "B01").resolve("upgraded"),
                        folder("gateway-3", "B01").resolve("upgraded")));
    }

    private String resend() throws Exception {
        return send("B01", paid, "B02-2", memberId("MOVED"));
    }

    private void addSpare(String bank, int aboveTheWriter) throws Exception {
        int port = URI.create(cluster.files().process("gateway-1").url()).getPort() + aboveTheWriter;
        cluster.run("gateway add-spare", bank, "--port", port).succeeded();
    }

    private Path folder(String gateway, String bank) {
        return cluster.files().dir().resolve(gateway, "data", bank);
    }
}
