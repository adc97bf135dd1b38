package meridian.gateway.payee;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Credits;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Lets one bank at a time pay a payment, with no state but the ledger's. Each payment has a row of the payee's ids,
/// and an offer *reserves* the payment until its deadline by a cancel under one of them. It passes an earlier
/// reservation only once that cannot lead to a second credit. `model/messages.py` checks this. It belongs to the
/// exchange's loop.
final class Reservations {
    private static final byte TAG = 0x1A;
    private static final int BYTES = 1 + Short.BYTES + 2 * Long.BYTES;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final long LOOK_NANOS = 250_000_000;

    /// Before the switch to version 4 of the rules, earlier releases accepted with no reservation. Each such
    /// acceptance ended within this time of the switch.
    private static final long UNRESERVED_MS = 10_000;

    /// How far one offer has come.
    static final class Progress {
        private int place = 1;
        private boolean isUnderWay;
        private boolean isReserved;
        private long height;

        /// Who has that place, if that is known to be another offer.
        private @Nullable Holder holder;

        private boolean isLooking;

        boolean isReserved() {
            return isReserved;
        }

        boolean isUnderWay() {
            return isUnderWay;
        }
    }

    private record Holder(int payer, long deadlineMs, long amount) {
        /// An id that the bank has used for anything else reserves nothing.
        static final Holder NOBODY = new Holder(-1, 0, 0);

        static Holder in(Operation operation) {
            if (!(operation instanceof Operation.Cancel cancel)) return NOBODY;
            var bytes = ByteBuffer.wrap(cancel.reference().bytes());
            if (bytes.remaining() != BYTES || bytes.get() != TAG) return NOBODY;
            return new Holder(Short.toUnsignedInt(bytes.getShort()), bytes.getLong(), bytes.getLong());
        }

        Reference reference() {
            var bytes = ByteBuffer.allocate(BYTES).put(TAG).putShort((short) payer);
            return Reference.of(bytes.putLong(deadlineMs).putLong(amount).array());
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Credits credits;
    private final long startNanos;

    Reservations(Gateway gateway, Loop loop, Credits credits) {
        this.gateway = gateway;
        this.loop = loop;
        this.credits = credits;
        startNanos = loop.nanoTime();
    }

    /// False while another bank may still pay it. If that one has paid, the desk has refused this offer.
    boolean mayTry(Case offer) {
        Progress progress = offer.reservation;
        Holder holder = progress.holder;
        if (holder == null) return true;
        boolean isHarmless = holder.payer == offer.ticket.payer()
                || !offer.isCoveredBy(holder.amount)
                || credits.readMs() > holder.deadlineMs
                || credits.fatesOf(offer.ticket.id()).stream().anyMatch(fate -> fate.payer() == holder.payer);
        if (!isHarmless) {
            if (!progress.isLooking) lookForRelease(offer, holder);
            return false;
        }
        progress.holder = null;
        progress.place++;
        return true;
    }

    /// Tells all of the bank's gateways, and their later lives, that an offer has ended unpaid before its deadline. The
    /// feed does not show that, and only its ticket would make its payer say so.
    void release(Ticket unpaid) {
        if (gateway.agents().fourth() == null || credits.hasLapsed(unpaid)) return;
        var _ = gateway.cancel(BookkeepingIds.ofRelease(unpaid.payer(), unpaid.id()), PATIENCE)
                .whenComplete((answer, _) -> {
                    if (answer == null || answer.status().isOpen()) loop.after(PATIENCE, () -> release(unpaid));
                });
    }

    private void lookForRelease(Case offer, Holder holder) {
        Progress progress = offer.reservation;
        progress.isLooking = true;
        var _ = gateway.lookup(BookkeepingIds.ofRelease(holder.payer, offer.ticket.id()), 0, PATIENCE)
                .thenApply(found -> Optional.ofNullable(found.answer())
                        .filter(used -> used.status() == Status.CANCELLED)
                        .isPresent())
                .whenComplete((isReleased, _) -> loop.post(() -> {
                    if (isReleased != null && isReleased && holder.equals(progress.holder))
                        progress.holder = Holder.NOBODY;
                    loop.after(LOOK_NANOS, () -> progress.isLooking = false);
                }));
    }

    /// Of an offer that is reserved: whether the feed may yet show a credit from before that, or one that an acceptance
    /// with no reservation on this ledger allows. One that is paid unasked reserves nothing.
    boolean mayMissACredit(Case offer) {
        CutOver fourth = gateway.agents().fourth();
        return fourth == null
                || (!fourth.isNone() && credits.readMs() <= fourth.timeMillis() + UNRESERVED_MS)
                || credits.readMs() < voidedMs()
                || !credits.hasRead(offer.reservation.height - 1);
    }

    /// A restart ceremony can void a reservation, and leave the transfer that it allowed to be ordered again. A leader
    /// can keep ledger time before that one's deadline, so only the clock can tell that the ceremony is past. It is
    /// read anew each time, since it may have been set right.
    private long voidedMs() {
        if (gateway.lineage().restarts() == 0) return 0;
        return loop.wallMillis() - (loop.nanoTime() - startNanos) / 1_000_000;
    }

    /// Takes the next step for each of these, and then gives it to `then`, whatever came of it.
    void advance(List<Case> offers, Consumer<Case> then) {
        if (offers.isEmpty()) return;
        offers.forEach(offer -> offer.reservation.isUnderWay = true);
        Consumer<Case> done = offer -> {
            offer.reservation.isUnderWay = false;
            then.accept(offer);
        };
        var _ = gateway.submit(offers.stream().map(Reservations::cancelFor).toList(), PATIENCE)
                .whenComplete((answers, _) -> loop.post(() -> {
                    for (int i = 0; i < offers.size(); i++) {
                        Status status = answers == null
                                ? Status.PENDING
                                : answers.get(i).status();
                        offers.get(i).reservation.isReserved = status == Status.CANCELLED;
                        if (answers != null)
                            offers.get(i).reservation.height = answers.get(i).height();
                        if (status == Status.CONFLICT) readHolder(offers.get(i), done);
                        else done.accept(offers.get(i));
                    }
                }));
    }

    private void readHolder(Case offer, Consumer<Case> then) {
        var _ = gateway.cancel(idOf(offer), PATIENCE)
                .thenCompose(this::operationOf)
                .whenComplete((operation, _) -> loop.post(() -> {
                    if (operation != null) offer.reservation.holder = Holder.in(operation);
                    then.accept(offer);
                }));
    }

    private CompletableFuture<Operation> operationOf(Answer used) {
        if (!used.status().isCertified()) throw new UnavailableException("a reservation cannot be read");
        return gateway.receiptAt(used.height(), used.index(), PATIENCE).thenApply(receipt -> receipt.operation());
    }

    private static Operation cancelFor(Case offer) {
        var holder = new Holder(offer.ticket.payer(), offer.ticket.deadlineMs(), offer.amount);
        return new Operation.Cancel(idOf(offer), holder.reference());
    }

    private static UUID idOf(Case offer) {
        return BookkeepingIds.ofReservation(offer.payment, offer.reservation.place);
    }
}
