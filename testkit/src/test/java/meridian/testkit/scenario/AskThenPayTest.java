package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.gateway.exchange.Delivery;
import meridian.gateway.exchange.Fate;
import meridian.gateway.exchange.Lapses;
import meridian.gateway.exchange.Ticket;
import meridian.gateway.exchange.Tray;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.protocol.json.Json;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.proof.NoCreditProof;
import meridian.protocol.proof.Verifier;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/// A payment by message, through the loss of gateways and an outage. Every status is checked against the other bank's
/// and
/// the ledger as it is heard.
class AskThenPayTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration LONG = Duration.ofSeconds(25);

    private final Consortium consortium = found(1);
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final SimGateway payer = consortium.bank(0).gateway();
    private final SimGateway payee = consortium.bank(PAYEE).gateway();
    private final Offer offer = new Offer(0, consortium.bank(0).newId());
    private final String message = systems.pacs008(offer, PAYEE, 5);

    private static Consortium found(long seed) {
        return Simulation.withSeed(seed)
                .cores(4)
                .standbys(2)
                .watchers(0)
                .banks(6)
                .start();
    }

    private <T> T await(Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        consortium.await("an answer", () -> !results.isEmpty());
        return results.getFirst();
    }

    private Verdict sendAndWait(SimGateway at, Offer which, String xml) {
        return this.<Pacs002.Entry>await(then -> systems.send(at, which, xml, LONG, then))
                .verdict();
    }

    private <T extends Delivery> T next(SimGateway at, Class<T> kind) {
        while (true) {
            Tray.Page page = await(then -> systems.poll(at, 0, LONG, then));
            assertFalse(page.messages().isEmpty());
            for (Delivery each : page.messages()) {
                if (kind.isInstance(each)) return kind.cast(each);
            }
        }
    }

    private Ticket offered() {
        systems.send(payer, offer, message, Duration.ofMillis(1), _ -> {});
        return next(payee, Delivery.Offered.class).ticket();
    }

    @Test
    void anAcceptedOfferIsPaidThoughItsCallerHasLeft() {
        systems.judge(payee, offered(), "");

        assertEquals(Verdict.PAID, next(payee, Delivery.Ended.class).fate().verdict());
        assertEquals(Verdict.PAID, sendAndWait(payer, offer, message));
    }

    @Test
    void bothBanksGetThePayeesReasonFromTheLedgerBeforeTheDeadline() {
        Duration start = consortium.now();
        systems.judge(payee, offered(), "AC04");
        Verdict atPayee = next(payee, Delivery.Ended.class).fate().verdict();
        assertTrue(consortium.now().minus(start).toSeconds() < 2);
        payer.wipe();
        payee.wipe();
        payer.start();

        assertEquals(Verdict.rejected("AC04", "rejected_by_payee"), atPayee);
        assertEquals(atPayee, sendAndWait(payer, offer, message));
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 30})
    void silenceEndsByTheLedgersClockWhateverTheGatewaysSays(int errorSeconds) {
        payer.setClockError(Duration.ofSeconds(errorSeconds));
        Duration start = consortium.now();

        assertEquals(Verdict.rejected("AB05", "payee_silent"), sendAndWait(payer, offer, message));
        assertEquals(7_000, (double) consortium.now().minus(start).toMillis(), 2_000);
    }

    @Test
    void aPayeeThatLosesItsGatewayAfterAcceptingLearnsOfTheCreditFromAnother() {
        Ticket ticket = offered();
        systems.judge(payee, ticket, "");
        consortium.await("the transfer", () -> systems.agreement().isPaid(offer));
        payee.wipe();
        payer.wipe();

        Fate told =
                next(consortium.bank(PAYEE).addSpare(), Delivery.Ended.class).fate();
        assertEquals(List.of(ticket.ref(), Verdict.PAID), List.of(told.ref(), told.verdict()));
    }

    @Test
    void anOfferSurvivesTheLossOfBothWritersBeforeItsVerdict() {
        SimGateway payerSpare = consortium.bank(0).addSpare();
        SimGateway payeeSpare = consortium.bank(PAYEE).addSpare();
        Ticket ticket = offered();
        payer.kill();
        payee.kill();
        systems.judge(payeeSpare, ticket, "");

        assertEquals(Verdict.PAID, sendAndWait(payerSpare, offer, message));
    }

    @Test
    void anOfferWhosePayerHasGoneLapsesWithAProofAndIsNeverRevived() {
        Ticket ticket = offered();
        payer.wipe();
        systems.judge(payee, ticket, "");
        assertEquals(
                "not_paid_in_time",
                next(payee, Delivery.Ended.class).fate().verdict().detail());

        var file = (ObjectNode)
                Json.parse(Json.toBytes(proveLapse(ticket).toJson(consortium.genesis(), consortium.roster())));
        assertTrue(NoCreditProof.verify(file, verifier())
                .statement()
                .startsWith("no transfer " + offer.id() + " of B01 credited B02"));
        assertThrows(MalformedException.class, () -> NoCreditProof.verify(file.put("payer", "B03"), verifier()));
        payer.start();
        String restamped = systems.pacs008(offer, PAYEE, 5);
        assertTrue(sendAndWait(payer, offer, restamped).isRejection());
    }

    @Test
    void noLapseCanBeProvenOfAPaymentThatWasMade() {
        Ticket ticket = offered();
        systems.judge(payee, ticket, "");
        consortium.runFor(Duration.ofSeconds(8));
        NoCreditProof whole = proveLapse(ticket);
        CompletableFuture<NoCreditProof> later =
                new Lapses(payee.core(), () -> LONG).prove(ticket, ticket.deadlineMs());
        consortium.await("a proof", later::isDone);
        var gapped =
                new NoCreditProof(0, offer.id(), whole.start(), later.join().stretches(), whole.handovers());

        later.join().verify(verifier());
        assertThrows(MalformedException.class, () -> whole.verify(verifier()));
        assertThrows(MalformedException.class, () -> gapped.verify(verifier()));
    }

    private NoCreditProof proveLapse(Ticket ticket) {
        CompletableFuture<NoCreditProof> proof =
                new Lapses(payee.core(), () -> LONG).prove(ticket, ticket.deadlineMs() - 9000);
        consortium.await("a proof", proof::isDone);
        return proof.join();
    }

    private Verifier verifier() {
        return new Verifier(consortium.genesis(), consortium.domain().scheme());
    }

    @Test
    void inAnOutageAcrossTheDeadlineNeitherBankHearsAnythingUntilTheLedgerIsBack() {
        Ticket ticket = offered();
        consortium.members().forEach(SimNode::pause);
        systems.judge(payee, ticket, "");
        assertEquals(
                List.of(),
                this.<Tray.Page>await(then -> systems.poll(payee, 0, Duration.ofSeconds(10), then))
                        .messages());
        assertEquals(
                "PDNG",
                this.<Pacs002.Entry>await(then -> systems.send(payer, offer, message, Duration.ofSeconds(1), then))
                        .verdict()
                        .status());
        consortium.members().forEach(SimNode::resume);

        String atPayee = next(payee, Delivery.Ended.class).fate().verdict().status();
        consortium.awaitService();
        assertEquals(atPayee, sendAndWait(payer, offer, message).status());
    }

    /// Each of the payee's gateways hears of one offer only. The first bank's transfer is held up on its way.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoBanksThatOfferOnePaymentToTwoGatewaysOnePays(boolean isWriterLost) {
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        SimGateway other = consortium.bank(2).gateway();
        var twin = new Offer(2, offer.id());
        String copy = systems.pacs008(twin, PAYEE, 5);
        var _ = consortium
                .network()
                .drop(envelope -> envelope.message() instanceof PostMessage.Carry carry
                        && envelope.isTo(carry.bank() == 0 ? spare : payee));
        var slow = consortium
                .network()
                .hold(envelope -> envelope.isFrom(payer) && envelope.carries(ClientMessage.Submit.class));
        systems.judge(payee, offered(), "");
        systems.send(other, twin, copy, LONG, _ -> {});
        Ticket second = next(spare, Delivery.Offered.class).ticket();
        if (isWriterLost) payee.wipe();
        systems.judge(spare, second, "");
        consortium.runFor(Duration.ofMillis(1500));
        slow.end();

        assertEquals(Verdict.PAID, sendAndWait(payer, offer, message));
        assertEquals(Verdict.rejected("AM05", "rejected_by_payee"), sendAndWait(other, twin, copy));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void banksAgreeWhileGatewaysAreLostAndARelayLies(long seed) {
        Consortium run = found(seed);
        Dice dice = run.newDice();
        var traffic = new OfferTraffic(run, dice.fork());
        var _ = run.bank(0).addSpare();
        var _ = traffic.makeLie(run.nodes(Role.STANDBY).getFirst());
        for (int loss = 0; loss < 6; loss++) {
            run.runFor(dice.millis(500, 5000));
            SimGateway lost = dice.pick(run.bank(dice.nextInt(3)).gateways());
            lost.wipe();
            run.runFor(dice.millis(10, 1500));
            lost.start();
        }

        assertTrue(traffic.finish() > 10);
    }
}
