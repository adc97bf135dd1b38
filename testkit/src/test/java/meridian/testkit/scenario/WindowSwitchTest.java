package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.WindowScene.AMOUNT;
import static meridian.testkit.scenario.WindowScene.OFFER;
import static meridian.testkit.scenario.WindowScene.RIVAL;
import static meridian.testkit.scenario.WindowScene.RIVALS;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Verdict;
import meridian.protocol.act.Change;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Payments by message across the switch to version 5 of the rules.
class WindowSwitchTest {
    /// Which of the payee's gateways gets the second offer. None knows the first.
    enum Gateway {
        RESTARTED,
        DOWN_AT_THE_SWITCH,
        NEW
    }

    private final WindowScene scene = new WindowScene(4);
    private final Consortium consortium = scene.consortium;
    private final SimGateway payer = scene.banks.payer;
    private final SimGateway payee = scene.banks.payee;
    private final SimGateway rival = consortium.bank(RIVAL).gateway();

    @Test
    void offersInFlightAreAllPaidAndThenNoneIsReserved() {
        var change = new Change.SwitchRules(5, consortium.height() + 60);
        Plots.enact(consortium, consortium.leader(), change, consortium.roster().banks());
        var heard = new ArrayList<List<Verdict>>();
        for (int after = 0; after < 50; after += consortium.chain().membership().hasFifthRules() ? 1 : 0) {
            Offer offer = Correspondents.offerOf(100 + heard.size());
            heard.add(scene.send(payer, offer, scene.banks.systems.pacs009(offer, PAYEE, 1), 0));
            consortium.runFor(Duration.ofMillis(10));
        }
        for (List<Verdict> each : heard) assertEquals(Verdict.PAID, scene.statusIn(each));
        consortium.runFor(ofSeconds(2));

        long batches = consortium.chain().headOf(PAYEE).sequence();
        var _ = scene.banks.paid(1);
        assertEquals(batches, consortium.chain().headOf(PAYEE).sequence());
    }

    @ParameterizedTest
    @EnumSource
    void anAcceptanceOfVersionFourHoldsItsRivalBackAndThenPays(Gateway which) {
        Interference slow = holdUpTheRival();
        List<Verdict> first = acceptedUnderVersionFour(55);
        SimGateway gateway = switchAndForget(which);
        List<Verdict> second = scene.offer(payer, OFFER);
        scene.acceptAt(gateway, OFFER);
        consortium.runFor(ofSeconds(3));
        assertFalse(scene.isPaid(OFFER));
        slow.end();

        assertEquals(Verdict.PAID, scene.statusIn(first));
        assertEquals(Verdict.rejected("AM05", "rejected_by_payee"), scene.statusIn(second));
        assertEquals(1, scene.credits.paidAfterTheSwitch());
    }

    @Test
    void itsRivalPaysOnceItHasLapsed() {
        Interference slow = holdUpTheRival();
        List<Verdict> first = acceptedUnderVersionFour(10);
        SimGateway gateway = switchAndForget(Gateway.RESTARTED);
        List<Verdict> second = scene.offer(payer, OFFER);
        scene.acceptAt(gateway, OFFER);

        assertEquals(Verdict.PAID, scene.statusIn(second));
        slow.end();
        assertNotEquals(Verdict.PAID, scene.statusIn(first));
    }

    @Test
    void anOfferThatWasReservedIsAcceptedAgainAfterTheSwitch() {
        Interference slow = holdUpTheRival();
        var _ = acceptedUnderVersionFour(55);
        rival.kill();
        SimGateway gateway = switchAndForget(Gateway.RESTARTED);
        slow.end();
        rival.start();
        consortium.runFor(ofSeconds(2));

        List<Verdict> again = scene.offer(rival, RIVALS);
        scene.acceptAt(gateway, RIVALS);

        assertEquals(Verdict.PAID, scene.statusIn(again));
        assertEquals(0, scene.credits.paidAfterTheSwitch());
    }

    /// Its acceptances rested on a lease in a writer's memory.
    @Test
    void afterVersionThreeNothingIsAcceptedForTenSeconds() {
        var old = new WindowScene(3);
        Plots.switchRules(old.consortium, 5);
        long switchedMs =
                requireNonNull(old.consortium.chain().membership().fifth()).timeMillis();

        assertEquals(Verdict.PAID, old.statusIn(old.offerBetweenBanks(old.banks.payer, OFFER)));

        long height = requireNonNull(old.consortium.checker().banks().placementOf(0, OFFER.id()))
                .height();
        assertTrue(old.consortium.chain().commitAt(height).timeMillis() > switchedMs + 10_000);
    }

    private Interference holdUpTheRival() {
        scene.warmUp(RIVAL);
        return scene.dropBatchesOf(RIVAL);
    }

    private List<Verdict> acceptedUnderVersionFour(int secondsAhead) {
        long batches = consortium.chain().headOf(PAYEE).sequence();
        List<Verdict> heard =
                scene.send(rival, RIVALS, scene.banks.systems.pacs008(RIVALS, PAYEE, AMOUNT), secondsAhead);
        scene.acceptAt(payee, RIVALS);
        consortium.runFor(ofSeconds(1));
        assertTrue(consortium.chain().headOf(PAYEE).sequence() > batches, "it is reserved");
        return heard;
    }

    private SimGateway switchAndForget(Gateway which) {
        if (which == Gateway.DOWN_AT_THE_SWITCH) payee.kill();
        Plots.switchRules(consortium, 5);
        if (which == Gateway.NEW) {
            payee.kill();
            return scene.spareOf(PAYEE);
        }
        scene.banks.restart(payee);
        return payee;
    }
}
