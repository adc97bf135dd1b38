package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.UUID;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/// A caller's use of an id of the register of agents says nothing for the bank, and stops nothing.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TakenIdsTest extends LiveMessages {
    @Test
    void itWinsNoAgent() throws Exception {
        UUID id = randomUUID();
        assertSays("applied", send("B04", id, "B02-2", memberId("HELD")));
        take("B01", "claim", "HELD", "won");
        assertSays("ask_former_bank", send("B01", id, "B02-2", memberId("HELD")));
    }

    @Test
    void itLosesNone() throws Exception {
        take("B01", "claim", "021000021", "open", "tester 1 234450231810466", "claim 2 234450231810466");
        take("B01", "inherited", "021000021", "elsewhere");
        assertSays("applied", send("B01", randomUUID(), "B02-2", memberId("021000021")));
    }

    @Test
    void aVictoryIsKeptAllTheSame() throws Exception {
        take("B01", "claim", "MARKED", "won", "open");
        assertSays("applied", send("B01", randomUUID(), "B02-2", memberId("MARKED")));
        cluster.run("account open B04-151325292875040").succeeded();
        assertSays("applied", send("B01", randomUUID(), "B02-2", memberId("MARKED")));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void norDoesItEndAWaitOrPassForAMarkOfTheUpgrade() throws Exception {
        UUID id = randomUUID();
        assertSays("applied", send("B04", id, "B02-2", ""));
        take("B01", "recorded", "", "heard B04");
        take("B01", "inherited", "MOVED", "here");
        take("B04", "inherited", "MOVED", "open");
        take("B04", "inherited", "", "recorded");

        upgrade("", "B01", "B02", "B03");
        awaitMarksOf("B01", "B02", "B03");
        assertSays(waitsFor("B04"), send("B01", id, "B02-2", memberId("MOVED")));
        upgrade("member,MOVED,B04", "B04");
        awaitMarksOf("B04");
        assertSays("ask_former_bank", send("B01", id, "B02-2", memberId("MOVED")));
    }

    private void take(String bank, String meaning, String member, String... steps) throws Exception {
        for (String step : steps) {
            String path = "/v1/transfers/" + registerId(meaning, member, step) + "/cancel?timeout_ms=50000";
            assertEquals("cancelled", cluster.post(bank, path, "").text("status"));
        }
    }
}
