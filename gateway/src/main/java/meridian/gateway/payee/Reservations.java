package meridian.gateway.payee;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Seen;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;
/// The [Clearance] under version 4 of the rules. It lets one bank at a time pay a payment, with no state but the
/// ledger's. Each payment has a row of the payee's ids, and an offer *reserves* the payment until its deadline by a
/// cancel under one of them. It passes an earlier reservation only once that cannot lead to a second credit.
/// `model/messages.py` checks this.

final class Reservations implements Clearance {
    private static final int MOST_AT_ONCE = 4096;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long BETWEEN_LOOKS_NANOS = 250_000_000;

    /// Before the switch to version 4 of the rules, earlier releases accepted with no reservation. Each such
    /// acceptance ended within this time of the switch.
    private static final long UNRESERVED_MS = 10_000;

    private record Holder(int payer, long deadlineMs, long amount) {
        private static final byte TAG = 0x1A;
        private static final int BYTES = 1 + Short.BYTES + 2 * Long.BYTES;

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

    private sealed interface Step {
        /// Its place in the row is yet to be tried.
        record Untried() implements Step {}

        record UnderWay() implements Step {}

        /// Another offer has its place.
        record Blocked(Holder holder) implements Step {}

        record Reserved(long height) implements Step {}
    }

    /// One offer's way along its payment's row.
    private static final class Walk {
        final OfferTerms offer;
        int place = 1;
        Step step = new Step.Untried();
        boolean isLookingForRelease;

        Walk(OfferTerms offer) {
            this.offer = offer;
        }

        UUID id() {
            return BookkeepingIds.ofReservation(offer.payment(), place);
        }

        Operation cancel() {
            var holder = new Holder(offer.payer(), offer.ticket().deadlineMs(), offer.amount());
            return new Operation.Cancel(id(), holder.reference());
        }

        /// Goes on to the next place, if it is still held up by this one.
        boolean passes(Holder holder) {
            if (!step.equals(new Step.Blocked(holder))) return false;
            place++;
            step = new Step.Untried();
            return true;
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final CreditIndex credits;
    private final Consumer<List<OfferTerms>> listener;
    private final long startNanos;

    /// By the offers' numbers.
    private final Map<Long, Walk> walks = new HashMap<>();

    private final SequencedSet<Walk> due = new LinkedHashSet<>();

    /// Those that are due again when the feed has gone on.
    private final List<Walk> waiting = new ArrayList<>();

    private Seen seen = Seen.NOTHING;

    /// @param listener gets the offers whose acceptances may leave
    Reservations(Gateway gateway, Loop loop, CreditIndex credits, Consumer<List<OfferTerms>> listener) {
        this.gateway = gateway;
        this.loop = loop;
        this.credits = credits;
        this.listener = listener;
        startNanos = loop.nanoTime();
    }

    @Override
    public void ask(OfferTerms offer) {
        due.add(walks.computeIfAbsent(offer.number(), _ -> new Walk(offer)));
    }

    @Override
    public void drop(OfferTerms offer) {
        walks.remove(offer.number());
    }

    @Override
    public void advanced(Seen now) {
        seen = now;
        due.addAll(waiting);
        waiting.clear();
    }

    @Override
    public void flush() {
        if (due.isEmpty()) return;
        var untried = new ArrayList<Walk>();
        var blocked = new LinkedHashMap<Walk, Holder>();
        var cleared = new ArrayList<OfferTerms>();
        long soundHeight = mayMissUnreserved() ? -1 : seen.height() + 1;
        for (Walk walk : due) {
            if (!walks.containsKey(walk.offer.number())) continue;
            switch (walk.step) {
                case Step.Untried() -> untried.add(walk);
                case Step.UnderWay() -> {}
                case Step.Blocked(Holder holder) -> {
                    if (isHarmless(holder, walk.offer) && walk.passes(holder)) untried.add(walk);
                    else blocked.put(walk, holder);
                }
                // The feed may yet show an earlier credit, since one that is paid unasked reserves nothing.
                case Step.Reserved(long height) when height > soundHeight -> waiting.add(walk);
                case Step.Reserved _ -> cleared.add(walk.offer);
            }
        }
        due.clear();
        for (int from = 0; from < untried.size(); from += MOST_AT_ONCE)
            reserve(untried.subList(from, Math.min(from + MOST_AT_ONCE, untried.size())));
        if (!blocked.isEmpty()) lookForEnds(blocked);
        if (!cleared.isEmpty()) listener.accept(cleared);
    }

    /// Tells all of the bank's gateways, and their later lives, that an offer has ended unpaid before its deadline.
    /// The feed does not show that, and only its ticket would make its payer say so.
    @Override
    public void release(Ticket unpaid) {
        long nowMs = Math.max(loop.wallMillis(), gateway.agents().timeMillis());
        if (gateway.agents().fourth() != null && unpaid.deadlineMs() > nowMs) cancelUntilLapsed(unpaid);
    }

    private void cancelUntilLapsed(Ticket unpaid) {
        if (seen.hasLapsed(unpaid)) return;
        var _ = gateway.cancel(BookkeepingIds.ofRelease(unpaid.payer(), unpaid.id()), PATIENCE)
                .whenComplete((answer, _) -> {
                    if (answer == null || answer.status().isOpen())
                        loop.after(PATIENCE, () -> cancelUntilLapsed(unpaid));
                });
    }

    private boolean isHarmless(Holder holder, OfferTerms offer) {
        return holder.payer == offer.payer() || !offer.isCoveredBy(holder.amount) || seen.timeMs() > holder.deadlineMs;
    }

    /// Whether the feed may yet show a credit that an acceptance allows which has no reservation on this ledger.
    private boolean mayMissUnreserved() {
        CutOver fourth = gateway.agents().fourth();
        return fourth == null
                || (!fourth.isNone() && seen.timeMs() <= fourth.timeMillis() + UNRESERVED_MS)
                || seen.timeMs() < voidedMs();
    }

    /// A restart ceremony can void a reservation, and leave the transfer that it allowed to be ordered again. A
    /// leader can keep ledger time before that one's deadline, so only the clock can tell that the ceremony is
    /// past. It is read anew each time, since it may have been set right.
    private long voidedMs() {
        if (gateway.lineage().restarts() == 0) return 0;
        return loop.wallMillis() - (loop.nanoTime() - startNanos) / 1_000_000;
    }

    private void reserve(List<Walk> untried) {
        untried.forEach(walk -> walk.step = new Step.UnderWay());
        onceDone(gateway.submit(untried.stream().map(Walk::cancel).toList(), PATIENCE), answers -> {
            for (int i = 0; i < untried.size(); i++) tried(untried.get(i), answers == null ? null : answers.get(i));
        });
    }

    private void tried(Walk walk, @Nullable Answer answer) {
        if (answer != null && answer.status() == Status.CANCELLED) {
            walk.step = new Step.Reserved(answer.height());
            due.add(walk);
        } else if (answer != null && answer.status() == Status.CONFLICT) {
            // A conflict does not say where the id was used, and a bare cancel does.
            onceDone(gateway.cancel(walk.id(), PATIENCE), used -> readHolder(walk, used));
        } else {
            tryLater(walk);
        }
    }

    private void readHolder(Walk walk, @Nullable Answer used) {
        if (used == null || !used.status().isCertified()) {
            tryLater(walk);
            return;
        }
        onceDone(gateway.receiptAt(used.height(), used.index(), PATIENCE), receipt -> {
            walk.step = receipt == null ? new Step.Untried() : new Step.Blocked(Holder.in(receipt.operation()));
            (receipt == null ? waiting : due).add(walk);
        });
    }

    private void tryLater(Walk walk) {
        walk.step = new Step.Untried();
        waiting.add(walk);
    }

    /// A holder whose id is used can pay no more. If it has paid, the credit has refused this offer.
    private void lookForEnds(SequencedMap<Walk, Holder> blocked) {
        blocked.forEach(this::lookForRelease);
        List<UUID> ids = blocked.keySet().stream().map(walk -> walk.offer.id()).toList();
        credits.fatesOf(
                ids,
                (known, _) -> loop.post(() -> {
                    var fates = known.iterator();
                    blocked.forEach((walk, holder) -> {
                        boolean hasEnded = fates.next().stream().anyMatch(fate -> fate.payer() == holder.payer);
                        if (hasEnded && walk.passes(holder)) due.add(walk);
                        else waiting.add(walk);
                    });
                    flush();
                }));
    }

    private void lookForRelease(Walk walk, Holder holder) {
        if (walk.isLookingForRelease) return;
        walk.isLookingForRelease = true;
        onceDone(gateway.lookup(BookkeepingIds.ofRelease(holder.payer, walk.offer.id()), 0, PATIENCE), found -> {
            Answer used = found == null ? null : found.answer();
            if (used != null && used.status() == Status.CANCELLED && walk.passes(holder)) due.add(walk);
            loop.after(BETWEEN_LOOKS_NANOS, () -> walk.isLookingForRelease = false);
        });
    }

    /// @param then gets null after a failure
    private <T> void onceDone(CompletableFuture<T> call, Consumer<@Nullable T> then) {
        var _ = call.whenComplete((result, _) -> loop.post(() -> {
            then.accept(result);
            flush();
        }));
    }
}
