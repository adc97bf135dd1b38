package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// What a bank paid before agents were claimed is not paid again while it has yet to mark them. B04 is that bank.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LateBanksTest extends LiveMessages {
    /// The id by which a bank stops waiting for B04, as in `docs/formats/gateway.md`.
    private static final String WAIVER = "6d61726b-7321-fa48-95eb-a061def1445f";

    private static final String WAITS = "bank_not_upgraded: B04; waiver " + WAIVER;

    private final UUID paid = randomUUID();

    @BeforeAll
    void payAndUpgradeTheOthers() throws Exception {
        assertSays("applied", send("B04", paid, "B02-2", ""));
        upgrade("member,STAYED,B01", "B01", "B02", "B03");
        awaitMarksOf("B01", "B02", "B03");
    }

    @Test
    void onlyAnAgentThatIsNewToItsBankWaits() throws Exception {
        assertSays(WAITS, send("B01", paid, "B02-2", memberId("MOVED")));
        assertSays(WAITS, send("B01", randomUUID(), "B02-3", memberId("NEW")));

        assertSays("applied", send("B01", randomUUID(), "B02-3", memberId("STAYED")));
        assertSays("applied", send("B01", randomUUID(), "B02-3", memberId("NEW") + ",\"agent_other_id\":\"bank:B01\""));
        assertEquals("100001.00", cluster.balance("B02-2"));
    }

    @Test
    void aBankCanStopWaitingForOneThatNeverRunsAGateway() throws Exception {
        UUID id = randomUUID();
        assertSays(WAITS, send("B03", id, "B02-4", memberId("OTHER")));
        assertEquals(403, cluster.post("B03", "/v1/waivers/" + WAIVER, "").code());
        cluster.run("gateway waive B03", randomUUID()).failedWith("no waiver");
        cluster.run("gateway waive B03", WAIVER).succeeded();
        LiveCluster.eventually(
                "B03 pays", () -> send("B03", id, "B02-4", memberId("OTHER")).contains("applied"));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void oneThatIsSuspendedAtItsUpgradeIsAwaitedUntilItHasMarkedTheAgentsThatItHadThen() throws Exception {
        assertSays(WAITS, send("B01", randomUUID(), "B02-3", memberId("NEW")));
        cluster.run("account close B01-160872319944881").succeeded();
        enact("suspend B04");
        upgrade("member,MOVED,B04", "B04");
        assertSays(WAITS, send("B01", paid, "B02-2", memberId("MOVED")));
        upgrade("member,MOVED,B01");

        enact("reinstate B04");
        LiveCluster.eventually(
                "B04 has marked",
                () -> !send("B01", paid, "B02-2", memberId("MOVED")).contains(WAITS));
        assertSays("ask_former_bank", send("B01", paid, "B02-2", memberId("MOVED")));
        assertSays("applied", send("B01", randomUUID(), "B02-3", memberId("NEW")));
        assertEquals("100001.00", cluster.balance("B02-2"));
    }
}
