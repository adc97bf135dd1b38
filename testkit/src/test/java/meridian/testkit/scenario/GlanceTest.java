package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.protocol.message.ClientMessage;
import org.junit.jupiter.api.Test;

/// A shard offers a payment with no word to its gateway's loop only if none of its ids can be used.
class GlanceTest {
    private final Correspondents banks = new Correspondents();
    private final String xml = banks.systems.pacs008(offerOf(1), PAYEE, 1);

    @Test
    void aResendThatOnlyTheIndexKnowsIsAnsweredWithoutItsPayee() {
        banks.systems.judge(banks.payee, banks.offered(1, xml), "");
        banks.consortium.runFor(ofSeconds(2));
        var spare = banks.consortium.bank(0).addSpare();
        banks.consortium.runFor(ofSeconds(3));
        banks.payee.kill();

        Pacs002.Entry answer = banks.await(then -> banks.systems.send(spare, offerOf(1), xml, ofMillis(500), then));
        assertEquals(Verdict.PAID, answer.verdict());
    }

    @Test
    void anIdIsNeverRuledOutOnItsWayFromTheOutboxToTheIndex() {
        var ticket = banks.offered(1, xml);
        assertTrue(isRuledOut(1));
        var slow = banks.consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        banks.systems.judge(banks.payee, ticket, "");
        banks.consortium.runFor(ofMillis(500));
        slow.end();

        for (int step = 0; step < 200; step++) {
            assertFalse(isRuledOut(1));
            assertTrue(isRuledOut(2));
            banks.consortium.runFor(ofMillis(10));
        }
    }

    @Test
    void nothingIsRuledOutBeforeTheGatewayHasOpened() {
        banks.payer.kill();
        var slow = banks.consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        banks.payer.start();
        banks.consortium.runFor(ofSeconds(1));
        assertFalse(isRuledOut(1));

        slow.end();
        banks.consortium.await("its opening", () -> isRuledOut(1));
    }

    private boolean isRuledOut(long amount) {
        return banks.payer.core().knowsNoneOf(List.of(offerOf(amount).id()));
    }
}
