package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A payee's hub, shards and store each have a thread, and any of them can fall behind the others.
class HeldUpShardsTest {
    private static final List<String> SHARDS = List.of("shard-0", "shard-1", "shard-2");

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("message.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void banksAgreeWhileAnyOfThemIsHeldUp(long seed) {
        Consortium run = Simulation.withSeed(seed)
                .cores(4)
                .standbys(2)
                .watchers(0)
                .banks(6)
                .start();
        Dice dice = run.newDice();
        var traffic = new OfferTraffic(run, dice.fork());
        List<String> threads =
                Stream.concat(SHARDS.stream(), Stream.of("messages", "store")).toList();
        for (int i = 0; i < 200; i++) {
            run.runFor(dice.millis(10, 200));
            SimGateway gateway =
                    dice.pick(run.bank(dice.chance(0.8) ? PAYEE : 0).gateways());
            gateway.holdUp(dice.pick(threads), dice.millis(1, dice.chance(0.9) ? 300 : 3000));
            if (!dice.chance(0.01)) continue;
            gateway.kill();
            gateway.start();
        }

        assertTrue(traffic.finish() > 10);
    }

    @Test
    void aPayersOffersAreShownInTheOrderInWhichTheyCame() {
        var banks = new Correspondents();
        var _ = banks.paid(100);
        assertEquals(2, banks.take(banks.payee).size());
        banks.payee.holdUp(SHARDS.getFirst(), ofSeconds(1));
        List<Long> amounts = LongStream.rangeClosed(1, 12).boxed().toList();
        for (long amount : amounts) {
            Offer offer = Correspondents.offerOf(amount);
            banks.systems.send(banks.payer, offer, banks.systems.pacs008(offer, PAYEE, amount), ofMillis(1), _ -> {});
            banks.consortium.runFor(ofMillis(50));
        }
        banks.consortium.runFor(ofSeconds(1));

        assertEquals(
                amounts,
                banks.peek(banks.payee).messages().stream()
                        .map(each -> ((Delivery.Offered) each).amount())
                        .toList());
    }

    @Test
    void aCreditIsToldOnceAndWithItsIdentifiersWhileItsShardIsHeldUp() {
        var banks = new Correspondents();
        Ticket ticket = banks.offered(5);
        var slow = banks.consortium
                .network()
                .hold(sent -> sent.isFrom(banks.payer) && sent.carries(ClientMessage.Submit.class));
        banks.systems.judge(banks.payee, ticket, "");
        banks.consortium.runFor(ofSeconds(1));
        SHARDS.forEach(shard -> banks.payee.holdUp(shard, ofSeconds(3)));
        slow.end();

        Tray.Page page = banks.await(then -> banks.systems.poll(banks.payee, 0, ofSeconds(2), then));
        var told = (Delivery.Ended) page.messages().getFirst();
        assertEquals(Verdict.PAID, told.status().verdict());
        assertEquals("M", told.status().messageId());
        Tray.Page next = banks.await(then -> banks.systems.poll(banks.payee, page.ack(), ofSeconds(6), then));
        assertEquals(List.of(), next.messages());
    }
}
