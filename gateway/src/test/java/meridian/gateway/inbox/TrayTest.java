package meridian.gateway.inbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class TrayTest {
    private static final Ticket TICKET =
            new Ticket(0, new UUID(1, 2), new Ticket.Ref(3, 4), 0, Reference.NONE, new Bytes(new byte[0]));

    private static final Delivery.Ended CREDIT = Delivery.Ended.of(new Fate(
            0, TICKET.id(), TICKET.ref(), 1, Verdict.PAID, new AccountId(1, 1), 1, true, 7, 0, Reference.NONE));

    private long nanos;
    private final Tray tray = new Tray(
            new Loop() {
                @Override
                public void post(Runnable task) {
                    task.run();
                }

                @Override
                public void after(long delayNanos, Runnable task) {}

                @Override
                public long nanoTime() {
                    return nanos;
                }

                @Override
                public long wallMillis() {
                    return 0;
                }
            },
            1);

    private Tray.Page pollAfter(int seconds, long ack) {
        nanos += Duration.ofSeconds(seconds).toNanos();
        return tray.poll(ack, 10, Duration.ZERO).join();
    }

    @Test
    void anOfferComesAgainUntilItHasAVerdict() {
        var offer = new Delivery.Offered(TICKET, 1, null, "", new Bytes(new byte[1]));
        CompletableFuture<Tray.Page> waiting = tray.poll(0, 10, Duration.ofSeconds(30));
        tray.add(offer, () -> {});

        assertEquals(List.of(offer), waiting.resultNow().messages());
        assertEquals(List.of(), pollAfter(0, waiting.resultNow().ack()).messages());
        assertEquals(List.of(offer), pollAfter(1, 0).messages());
        tray.withdraw(TICKET.ref());
        assertEquals(List.of(), pollAfter(1, 0).messages());
    }

    @Test
    void aCreditComesAgainUntilItIsAcknowledged() {
        assertTrue(tray.add(CREDIT, () -> {}));
        for (int i = 0; i < 100; i++)
            assertEquals(List.of(CREDIT), pollAfter(30, 0).messages());

        assertEquals(List.of(), pollAfter(100, pollAfter(30, 0).ack()).messages());
    }

    @Test
    void aPageTakesFromSendersAndKindsInTurn() {
        for (int i = 0; i < 100; i++) tray.add(offerOf(1, i), () -> {});
        Delivery.Offered quiet = offerOf(2, 0);
        tray.add(quiet, () -> {});
        assertTrue(tray.add(CREDIT, () -> {}));

        List<Delivery> page = pollAfter(0, 0).messages();
        assertEquals(List.of(quiet, CREDIT), List.of(page.get(1), page.getLast()));
    }

    @Test
    void deadPollsCostAMessageOnePauseInAll() {
        for (int i = 0; i < 8; i++) {
            var _ = tray.poll(0, 10, Duration.ofMinutes(5));
        }
        Delivery.Offered offer = offerOf(1, 0);
        tray.add(offer, () -> {});
        nanos += Duration.ofSeconds(1).toNanos();
        tray.tick();

        assertEquals(List.of(offer), pollAfter(0, 0).messages());
    }

    private static Delivery.Offered offerOf(int payer, int number) {
        var ticket = new Ticket(payer, TICKET.id(), new Ticket.Ref(payer, number), 0, Reference.NONE, TICKET.voucher());
        return new Delivery.Offered(ticket, 1, null, "", new Bytes(new byte[1]));
    }
}
