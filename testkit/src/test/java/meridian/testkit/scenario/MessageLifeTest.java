package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.LONG;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Spool;
import meridian.protocol.act.Change;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Only an acknowledgement ends a message.
class MessageLifeTest {
    private static final Verdict NOT_SAVED = Verdict.pending("message_not_saved");

    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;
    private final SimGateway payer = banks.payer;
    private final SimGateway payee = banks.payee;

    @Test
    void whatIsHandedOutAndNeverAcknowledgedIsNeitherDeliveredNorDropped() {
        var _ = banks.paid(10);
        for (int i = 0; i < 20; i++) {
            assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
            var _ = banks.peek(payee);
            consortium.runFor(ofSeconds(5));
        }
        consortium.runFor(ofSeconds(30));

        assertEquals(List.of("ACSC 10", "camt.056", "pacs.009 10"), banks.take(payee));
        assertEquals(Reach.TAKEN, banks.recall(PAYEE));
        assertEquals(0, payer.spool().size() + payee.spool().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSameRecallToAnotherBankIsAnotherMessage(boolean firstIsTaken) {
        SimGateway third = consortium.bank(2).gateway();
        var _ = banks.recall(PAYEE);
        if (firstIsTaken) assertEquals(List.of("camt.056"), banks.take(payee));

        assertEquals(Reach.NOT_REACHED, banks.recall(2));
        assertEquals(List.of("camt.056"), banks.take(third));
        assertEquals(Reach.TAKEN, banks.recall(2));
    }

    @Test
    void aRecallThatIsDamagedOnItsSendersDiskIsNotSentAndAResendMendsIt() {
        var _ = banks.recall(PAYEE);
        payer.spool().replace(">T<", ">U<");
        banks.restart(payer);
        banks.restart(payee);
        assertEquals(List.of(), banks.take(payee));

        payee.kill();
        var _ = banks.recall(PAYEE);
        payer.spool().replace(">T<", ">U<");
        var _ = banks.recall(PAYEE);
        banks.restart(payer);
        banks.restart(payee);
        assertEquals(List.of("camt.056"), banks.take(payee));
        assertEquals(Reach.TAKEN, banks.recall(PAYEE));
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 8})
    void noGatewaysClockEndsAMessage(int days) {
        List<SimGateway> both = List.of(payer, payee);
        banks.systems.resume(payee);
        both.forEach(each -> each.setClockError(ofDays(Math.min(days, 0))));
        assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
        both.forEach(each -> each.setClockError(ofDays(Math.max(days, 0))));
        both.forEach(banks::restart);

        assertEquals(List.of("camt.056"), banks.take(payee));
    }

    /// The gateways' clocks step while they run, as with a bad source of time that all share.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAStepOfLedgerTime(boolean stepsAtGatewaysToo) {
        banks.systems.resume(payee);
        assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
        passDaysAtTheNodes(8);
        if (stepsAtGatewaysToo) List.of(payer, payee).forEach(each -> each.setClockError(ofDays(8)));
        consortium.runFor(ofMinutes(7));

        assertEquals(List.of(1, 1), List.of(payer.spool().size(), payee.spool().size()));
    }

    private void passDaysAtTheNodes(int days) {
        long targetMs = payer.core().agents().timeMillis() + ofDays(1).toMillis();
        for (SimNode node : consortium.nodes()) {
            node.kill();
            node.setClockError(ofDays(days));
        }
        consortium.nodes().forEach(SimNode::start);
        consortium.runFor(ofSeconds(15));
        assertTrue(payer.core().agents().timeMillis() > targetMs);
    }

    @Test
    void aMessageThatComesAgainAsItsReceiverStartsRunsOutAsSoon() {
        banks.systems.resume(payee);
        assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
        for (int days : List.of(6, 8)) {
            passDaysAtTheNodes(days);
            for (SimGateway each : List.of(payer, payee)) {
                each.setClockError(ofDays(days));
                banks.restart(each);
                assertEquals(1, each.spool().size());
            }
            consortium.runFor(ofMinutes(7));
        }

        assertEquals(1, payer.spool().runOut());
        assertEquals(1, payee.spool().runOut(), "it is still kept");
    }

    @Test
    void aMessageRunsOutAtBothBanksOnceLedgerTimeAndTheirOwnSaySevenDays() {
        banks.systems.resume(payee);
        assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
        for (int days : List.of(6, 8)) {
            passDaysAtTheNodes(days);
            payer.kill();
            for (SimGateway each : List.of(payee, payer)) {
                each.setClockError(ofDays(days));
                banks.restart(each);
                assertEquals(1, each.spool().size());
            }
            consortium.runFor(ofMinutes(7));
            for (SimGateway each : List.of(payer, payee))
                assertEquals(
                        days == 6 ? List.of(1, 0) : List.of(0, 1),
                        List.of(each.spool().size(), each.spool().runOut()));
        }

        assertEquals(Reach.IN_INBOX, banks.recall(PAYEE));
        assertEquals(List.of("camt.056"), banks.take(payee));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPaidMessageOnlyRaisesTheAlertThenAndStillOutlivesEitherDisk(boolean losesTheSenders) {
        var _ = banks.paid(10);
        passDaysAtTheNodes(8);
        for (SimGateway each : List.of(payer, payee)) {
            each.setClockError(ofDays(8));
            banks.restart(each);
        }
        consortium.runFor(ofMinutes(7));
        for (SimGateway each : List.of(payer, payee))
            assertEquals(
                    List.of(1, 1), List.of(each.spool().size(), each.spool().runOut()));

        SimGateway lost = losesTheSenders ? payer : payee;
        lost.wipe();
        banks.restart(lost);
        consortium.runFor(ofMinutes(losesTheSenders ? 0 : 1));
        assertEquals(List.of("ACSC 10", "pacs.009 10"), banks.take(payee));
    }

    @Test
    void aReturnIsFinalOnlyOnceItsMessageIsOnTwoDisks() {
        Offer original = banks.paid(10);
        payer.kill();
        assertEquals(Verdict.pending("message_not_saved"), banks.giveBack(original, 4));
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        banks.systems.resume(spare);
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
        payee.wipe();
        banks.restart(payer);

        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
        consortium.runFor(ofSeconds(10));
        assertEquals(List.of(), spare.spool().items(Spool.Side.PAID));
    }

    @Test
    void aMessageToTheSendersOwnBankCountsItsDiskOnce() {
        Offer own = Correspondents.offerOf(5);
        String xml = banks.systems
                .pacs009(own, 0, 5)
                .replace("<Id>22<", "<Id>" + consortium.roster().nameOfBank(0) + "-7<");
        assertEquals(Verdict.pending("message_not_saved"), banks.send(payer, own, xml));

        assertEquals(List.of("ACSC 5", "pacs.009 5"), banks.take(payer));
        assertEquals(Verdict.PAID, banks.send(payer, own, xml));
    }

    @Test
    void aMessageBetweenTwoBanksOfOneProcessIsAlsoKeptByTheSendersSpare() {
        Offer original = banks.paid(10);
        banks.systems.resume(consortium.bank(PAYEE).addSpare());
        consortium.runFor(ofSeconds(3));
        payee.spool().shareWith(0);
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
        payee.wipe();
        payer.wipe();
        banks.restart(payer);

        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
    }

    @Test
    void anotherProcessOnTheSameDiskIsNoSecondOne() {
        Offer original = banks.paid(10);
        SimGateway spare = consortium.bank(PAYEE).addSpare();
        List.of(payer, payee, spare).forEach(each -> each.spool().moveTo(7));
        banks.systems.resume(spare);
        consortium.runFor(ofSeconds(3));
        assertEquals(NOT_SAVED, banks.giveBack(original, 4));
        assertEquals(NOT_SAVED, statusOfReturn(original));

        spare.spool().moveTo(8);
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
    }

    @Test
    void aMessageThatIsTakenWhileItsSenderIsSuspendedIsFinalOnceThatIsReinstated() {
        Offer original = banks.paid(10);
        payee.spool().shareWith(0);
        assertEquals(NOT_SAVED, banks.giveBack(original, 4));
        suspendPayee(true);
        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
        suspendPayee(false);
        consortium.runFor(ofSeconds(30));

        assertEquals(Verdict.PAID, statusOfReturn(original));
        assertEquals(List.of(), payee.spool().items(Spool.Side.PAID));
    }

    @Test
    void soIsOneThatIsSavedJustBefore() {
        Offer original = banks.paid(10);
        payee.spool().shareWith(0);
        assertEquals(NOT_SAVED, banks.giveBack(original, 4));
        var lost = consortium
                .network()
                .drop(sent -> sent.message() instanceof ClientMessage.Submit(var batch)
                        && batch.header().bank() == PAYEE);
        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
        suspendPayee(true);
        consortium.runFor(ofSeconds(30));
        // Its first try at the mark would otherwise outlast the suspension.
        banks.restart(payee);
        lost.end();
        suspendPayee(false);
        consortium.runFor(ofMinutes(1));

        assertEquals(Verdict.PAID, statusOfReturn(original));
    }

    private void suspendPayee(boolean isSuspended) {
        String name = consortium.roster().nameOfBank(PAYEE);
        var others = consortium.roster().banks().stream()
                .filter(bank -> !bank.name().equals(name))
                .toList();
        Plots.enact(consortium, consortium.node("standby-1"), new Change.SuspendBank(name, isSuspended), others);
        consortium.runFor(ofSeconds(3));
    }

    @Test
    void withNoSpareItIsFinalOnlyOnceItIsTaken() {
        Offer original = banks.paid(10);
        payee.spool().shareWith(0);
        assertEquals(NOT_SAVED, banks.giveBack(original, 4));
        assertEquals(NOT_SAVED, statusOfReturn(original));
        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
        assertEquals(Verdict.PAID, statusOfReturn(original));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturnThatIsPaidAfterALongOutageIsToldWithoutAResend(boolean isGatewayKilled) {
        Offer original = banks.paid(10);
        var _ = banks.systems.giveBack(payee, new Part(PAYEE, original, "R", 4), ofSeconds(1), _ -> {});
        awaitTransferOf(PAYEE);
        consortium.members().forEach(SimNode::pause);
        consortium.runFor(ofSeconds(35));
        if (isGatewayKilled) payee.kill();
        consortium.members().forEach(SimNode::resume);
        consortium.runFor(ofSeconds(30));
        if (isGatewayKilled) banks.restart(payee);
        assertEquals(Verdict.PAID, statusOfReturn(original));
        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
    }

    @Test
    void soIsATransferWhoseGatewayIsKilledAsItSigns() {
        Offer offer = Correspondents.offerOf(10);
        banks.systems.resume(payee);
        banks.systems.send(payer, offer, banks.systems.pacs009(offer, PAYEE, 10), LONG, _ -> {});
        awaitTransferOf(0);
        payer.pause();
        consortium.await("the payment", () -> banks.systems.agreement().isPaid(offer));
        banks.restart(payer);
        assertEquals(List.of("ACSC 10", "pacs.009 10"), banks.take(payee));
    }

    @Test
    void aStatusRequestNeverEndsAReturnWhoseMessageIsLostAndNeverTakesThatEndBack() {
        Offer original = banks.paid(10);
        payer.kill();
        assertEquals(NOT_SAVED, banks.giveBack(original, 4));
        payee.wipe();
        List.of(payer, payee).forEach(banks::restart);
        assertEquals(NOT_SAVED, statusOfReturn(original));

        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
        payer.kill();
        payee.wipe();
        banks.restart(payee);
        assertEquals(Verdict.PAID, statusOfReturn(original));
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
    }

    @Test
    void theMessageOfATransferThatIsDeclinedOrNeverMadeIsDroppedUnseen() {
        Offer tooLarge = Correspondents.offerOf(1);
        Offer original = banks.paid(10);
        var _ = banks.take(payee);
        assertEquals(
                "AM04",
                banks.send(payer, tooLarge, banks.systems.pacs009(tooLarge, PAYEE, 1L << 50))
                        .code());

        var _ = banks.systems.giveBack(payee, new Part(PAYEE, original, "R", 4), LONG, _ -> {});
        consortium.await("its message", () -> payee.spool().size() > 0);
        banks.restart(payee);
        consortium.runFor(ofMinutes(2));
        assertEquals(List.of(), banks.take(payer));
        assertEquals(0, payer.spool().size() + payee.spool().size());
    }

    private void awaitTransferOf(int bank) {
        var signed = new ArrayList<Operation>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit(var batch)
                    && batch.header().bank() == bank) signed.addAll(Operations.unpack(bank, batch.operations()));
        });
        consortium.await("its transfer", () -> signed.stream().anyMatch(Operation.Transfer.class::isInstance));
    }

    private Verdict statusOfReturn(Offer original) {
        return banks.await(then -> banks.systems.askStatus(payee, new Part(PAYEE, original, "R", 4), LONG, then));
    }

    @Test
    void aBankThatHasNeverUsedMessagesIsWokenToKeepAReturn() {
        Offer original = banks.paid(10);
        payer.wipe();
        payer.start();
        banks.systems.standBy(payer);
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
        payee.wipe();

        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
    }

    @Test
    void anAcknowledgedReturnDoesNotComeAgainUnderAnotherHeader() {
        Offer original = banks.paid(10);
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));
        assertEquals(List.of("ACSC 4", "pacs.004 4"), banks.take(payer));
        assertEquals(Verdict.PAID, banks.giveBack(original, 4));

        assertEquals(List.of(), banks.take(payer));
    }

    /// The index of credits survives the first restart, and not the second.
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void afterALongStopExactlyTheUnacknowledgedCreditsAreTold(int restarts) {
        var _ = banks.paid(10);
        assertEquals(2, banks.take(payee).size());
        var _ = banks.paid(20);
        payee.kill();
        consortium.hosts().forEach(host -> host.setClockError(ofDays(1)));
        for (int i = 0; i < restarts; i++) banks.restart(payee);

        assertEquals(List.of("ACSC 20", "pacs.009 20"), banks.take(payee));
    }

    @Test
    void aThirdBanksCentUnderItsIdHidesNoCredit() {
        var cent =
                new Operation.Transfer(Correspondents.offerOf(5).id(), new AccountId(2, 0), new AccountId(PAYEE, 0), 1);
        var _ = consortium.bank(2).submit(cent);
        consortium.runFor(ofSeconds(1));
        banks.systems.judge(payee, banks.offered(5), "");
        consortium.await("the payment", () -> banks.systems.agreement().isPaid(Correspondents.offerOf(5)));
        banks.restart(payee);
        assertEquals(List.of("ACSC 5"), banks.take(payee));
    }

    @Test
    void anAcknowledgedCreditDoesNotComeAgainWithALateCopyOfItsOffer() {
        var carried = new ArrayList<PostMessage.Carry>();
        consortium.network().tap((machine, message) -> {
            if (!machine.startsWith("gateway") && message instanceof PostMessage.Carry carry && carry.bank() == 0)
                carried.add(carry);
        });
        banks.systems.judge(payee, banks.offered(5), "");
        assertEquals(List.of("ACSC 5"), banks.take(payee));
        List.copyOf(carried).forEach(copy -> payee.core().receive(new Peer.Node("standby-1"), copy));

        assertEquals(List.of(), banks.take(payee));
    }

    @Test
    void waitingMessagesGoOutAfterAFailureThoughTheirBankMakesNoCall() {
        assertEquals(Reach.NOT_REACHED, banks.recall(PAYEE));
        payer.spool().setIndexFailing(true);
        consortium.runFor(ofSeconds(12));
        payer.spool().setIndexFailing(false);
        banks.systems.resume(payee);
        consortium.runFor(ofSeconds(12));

        assertEquals(List.of("camt.056"), banks.take(payee));
    }

    @Test
    void aRestampedCopyOfAnOpenOfferHasItsOwnDeadline() {
        Ticket first = banks.offered(5);
        payer.kill();
        payer.start();
        consortium.runFor(ofSeconds(3));
        Offer offer = Correspondents.offerOf(5);
        var statuses = new ArrayList<Pacs002.Entry>();
        banks.systems.send(payer, offer, banks.systems.pacs008(offer, PAYEE, 5), LONG, statuses::add);
        consortium.runFor(ofSeconds(2));
        var shown = (Delivery.Offered) banks.peek(payee).messages().getFirst();
        assertTrue(shown.ticket().deadlineMs() > first.deadlineMs());

        consortium.runFor(ofSeconds(3));
        banks.systems.judge(payee, first, "");
        consortium.await("its status", () -> !statuses.isEmpty());
        assertEquals(Verdict.PAID, statuses.getFirst().verdict());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTicketEndsThoughThePayersNewGatewayHasNeverUsedMessages(boolean hasAnotherSecret) {
        Ticket ticket = banks.offered(5);
        if (hasAnotherSecret) banks.systems.giveOwnSecret(payer, new Hash(1, 2, 3, 4));
        payer.wipe();
        payer.start();
        banks.systems.standBy(payer);
        consortium.runFor(ofSeconds(20));

        assertEquals(
                Verdict.rejected("TM01", "not_paid_in_time"),
                banks.<Fate>await(then -> banks.systems.ask(payee, ticket, then))
                        .verdict());
    }
}
