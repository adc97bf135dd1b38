package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// What a bank that has joined, or that is suspended, paid before agents were claimed. Oak joins before the upgrade.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradedRosterTest extends LiveMessages {
    @BeforeAll
    void admitAndUpgrade() throws Exception {
        admit("Oak");
        upgrade("member,OLD,B04\nmember,Elm,B03", "B03", "B04");
    }

    @Test
    void noOtherBankPaysForTheNameOfOneThatJoinedBeforeTheUpgrade() throws Exception {
        for (String agent :
                List.of(",\"agent_other_id\":\"Oak\"", ",\"agent_bic\":\"CUSTDEFF\",\"agent_member_id\":\"Oak\"")) {
            assertSays("ask_former_bank", send("B03", randomUUID(), agent));
        }
        assertSays("applied", send("B03", randomUUID(), ",\"agent_other_id\":\"Elm\""));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aSuspendedBankAnswersForWhatItPaidAndUsesNoIdUp() throws Exception {
        UUID paid = randomUUID();
        assertSays("applied", send("B04", paid, ""));
        String balance = cluster.balance("B02-1");
        enact("suspend B04", "B04");
        LiveCluster.eventually(
                "B04 knows", () -> send("B04", randomUUID(), "B02-2", "").contains("bank_suspended"));

        String agent = memberId("OLD");
        assertSays("applied", send("B04", paid, agent));
        assertSays("agent_not_registered", send("B04", randomUUID(), agent));
        assertEquals(balance, cluster.balance("B02-1"));
    }

    private String send(String bank, UUID id, String agent) throws Exception {
        return send(bank, id, "B02-1", agent);
    }
}
