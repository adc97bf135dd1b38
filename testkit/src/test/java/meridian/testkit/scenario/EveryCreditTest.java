package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.core.port.Heap;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// Each gateway tells of each credit for which its bank was handed an offer, however that was paid, and whatever the
/// gateway has in memory.
class EveryCreditTest {
    private static final long AMOUNT = 50;
    private static final int BACKLOG = 6000;

    enum Way {
        ACCEPTED,
        UNASKED,
        UNASKED_THOUGH_REJECTED
    }

    enum Trouble {
        NONE,
        DOWN_WHILE_IT_IS_PAID,
        RESTART_AFTER_A_LOST_PAGE,
        WIPE_AFTER_A_LOST_PAGE,
        BACKLOG,
        ANOTHER_GATEWAY
    }

    private final Correspondents banks = new Correspondents();
    private final Consortium consortium = banks.consortium;
    private final SimBank payer = consortium.bank(0);
    private final Offer offer = Correspondents.offerOf(AMOUNT);

    static Stream<Arguments> cases() {
        return Stream.of(Way.values())
                .flatMap(way -> Stream.of(Trouble.values()).map(trouble -> Arguments.of(way, trouble)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theCreditOfAnOfferIsTold(Way way, Trouble trouble) {
        SimGateway inbox = banks.payee;
        if (trouble == Trouble.BACKLOG) fillTheRoomForOutcomes();
        Ticket ticket = banks.offered(AMOUNT, banks.lastingOffer(AMOUNT));

        pay(ticket, way, trouble == Trouble.DOWN_WHILE_IT_IS_PAID);
        switch (trouble) {
            case NONE, BACKLOG -> {}
            case DOWN_WHILE_IT_IS_PAID -> banks.restart(inbox);
            case RESTART_AFTER_A_LOST_PAGE, WIPE_AFTER_A_LOST_PAGE -> {
                assertTrue(banks.peek(inbox).messages().stream().anyMatch(Delivery.Ended.class::isInstance));
                consortium.runFor(ofSeconds(2));
                if (trouble == Trouble.WIPE_AFTER_A_LOST_PAGE) inbox.wipe();
                banks.restart(inbox);
            }
            case ANOTHER_GATEWAY -> {
                inbox = consortium.bank(PAYEE).addSpare();
                banks.restart(inbox);
            }
        }

        assertEquals(List.of("ACSC " + AMOUNT), takenBeside("ACSC 1", inbox));
    }

    private void pay(Ticket ticket, Way way, boolean killsPayee) {
        banks.systems.agreement().accepted(offer);
        if (way == Way.ACCEPTED) {
            banks.systems.judge(banks.payee, ticket, "");
        } else {
            // Its other route knows nothing of the offer.
            banks.payer.kill();
            if (way == Way.UNASKED_THOUGH_REJECTED) banks.systems.judge(banks.payee, ticket, "AC04");
            consortium.runFor(ofMillis(100));
            if (killsPayee) banks.payee.kill();
            banks.payer.start();
            var _ = payer.submit(new Operation.Transfer(
                    ticket.id(),
                    new AccountId(0, 0),
                    new AccountId(PAYEE, 20),
                    AMOUNT,
                    Operation.NO_DEADLINE,
                    unasked(ticket.seal()),
                    false));
        }
        consortium.await("the payment", () -> banks.systems.agreement().isPaid(offer));
        if (killsPayee) banks.payee.kill();
        consortium.runFor(ofSeconds(1));
    }

    /// As `/v1/pacs.008` seals the same text.
    private static Reference unasked(Reference offered) {
        return Reference.of(ByteBuffer.allocate(SealNames.NAMES_AT)
                .put(offered.bytes())
                .put(SealNames.countByte(0))
                .array());
    }

    /// The transfers borrow the seal of an accepted one, which spares their offers.
    private void fillTheRoomForOutcomes() {
        banks.payee.shareHeap(Heap.Budgets.of(16 << 20));
        banks.restart(banks.payee);
        Ticket first = banks.offered(1);
        banks.systems.judge(banks.payee, first, "");
        consortium.await("the first", () -> banks.systems.agreement().isPaid(Correspondents.offerOf(1)));
        var receipt = banks.payer.receipt(first.id());
        consortium.await("its receipt", receipt::isDone);
        payCents(((Operation.Transfer) requireNonNull(receipt.join().receipt()).operation()).reference());
    }

    private void payCents(Reference seal) {
        var payments = new ArrayList<Payment>();
        for (int i = 0; i < BACKLOG; i++)
            payments.add(payer.submit(new Operation.Transfer(
                    payer.newId(),
                    new AccountId(0, 0),
                    new AccountId(PAYEE, 20),
                    1,
                    Operation.NO_DEADLINE,
                    seal,
                    false)));
        consortium.within(Correspondents.LONG).awaitAnswers(payments);
    }

    private List<String> takenBeside(String others, SimGateway inbox) {
        var taken = new ArrayList<>(banks.take(inbox));
        consortium.runFor(ofSeconds(31));
        taken.addAll(banks.take(inbox));
        return taken.stream().filter(each -> !each.equals(others)).toList();
    }

    @Test
    void aFileThatIsPaidUnaskedIsToldWholeAndDelaysNoOffersOutcomeByMuch() {
        Ticket ticket = banks.offered(AMOUNT, banks.lastingOffer(AMOUNT));
        payCents(unasked(ticket.seal()));
        pay(ticket, Way.ACCEPTED, false);

        var amounts = new ArrayList<Long>();
        for (long next = 0; amounts.size() <= BACKLOG; ) {
            long ack = next;
            Tray.Page page = banks.await(then -> banks.systems.poll(banks.payee, ack, ofSeconds(5), then));
            assertTrue(
                    amounts.addAll(page.messages().stream()
                            .map(each -> ((Delivery.Ended) each).fate().amount())
                            .toList()),
                    "only " + amounts.size() + " came");
            next = page.ack();
        }
        assertTrue(amounts.subList(0, 1100).contains(AMOUNT), "it came after " + amounts.indexOf(AMOUNT));
    }
}
