package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.WindowScene.OFFER;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A gateway that knows only version 4 of the rules stands for this build on a ledger that has gone on to version 6.
class UnknownRulesTest {
    private final WindowScene scene = new WindowScene(4);
    private final Consortium consortium = scene.consortium;
    private final SimGateway payer = scene.banks.payer;
    private final SimGateway payee = scene.banks.payee;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itSignsNoOpeningOrBatchAndSaysWhy(boolean startsAfterTheSwitch) {
        outdate(payer);
        if (startsAfterTheSwitch) payer.kill();
        var signed = new ArrayList<Object>();
        var _ = consortium.network().watch(envelope -> {
            if (envelope.isFrom(payer) && envelope.message() instanceof ClientMessage.Submit(var batch))
                signed.add(batch.header());
        });
        Plots.switchRules(consortium, 5);
        if (startsAfterTheSwitch) scene.banks.restart(payer);

        var _ = payer.core().takeOver(ofSeconds(1));
        var refused = payer.submit(new Operation.Cancel(consortium.bank(0).newId()), null, ofSeconds(3));
        consortium.runFor(ofSeconds(10));

        assertEquals(List.of(), signed);
        assertEquals(Reasons.UNKNOWN_RULES, payer.core().status().problem());
        assertEquals(Reasons.UNKNOWN_RULES, refused.thenApply(Answer::reason).getNow("no answer"));
    }

    @Test
    void itMakesNoOfferAndItsUpgradedTwinPays() {
        scene.warmUp(0);
        var _ = scene.banks.take(payee);
        outdate(payer);
        SimGateway twin = scene.spareOf(0);
        Plots.switchRules(consortium, 5);
        String xml = scene.banks.systems.pacs008(OFFER, PAYEE, 10);

        assertEquals(Verdict.pending(Reasons.UNKNOWN_RULES), scene.banks.send(payer, OFFER, xml));
        assertEquals(List.of(), scene.banks.peek(payee).messages());

        List<Verdict> heard = scene.send(twin, OFFER, xml, 55);
        scene.acceptAt(payee, OFFER);
        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    @Test
    void itAcceptsNothingUntilItIsUpgraded() {
        outdate(payee);
        List<Verdict> heard = scene.offer(payer, OFFER);
        Ticket shown = scene.shownAt(payee, OFFER);
        Plots.switchRules(consortium, 5);
        scene.banks.systems.judge(payee, shown, "");
        consortium.runFor(ofSeconds(10));
        assertFalse(scene.isPaid(OFFER));

        payee.knowRulesUpTo(5);
        scene.banks.restart(payee);
        scene.acceptAt(payee, OFFER);
        assertEquals(Verdict.PAID, scene.statusIn(heard));
    }

    private void outdate(SimGateway gateway) {
        gateway.knowRulesUpTo(4);
        scene.banks.restart(gateway);
        assertTrue(gateway.core().status().canPay());
    }
}
