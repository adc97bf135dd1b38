package meridian.gateway.payee;

import java.util.List;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.letter.Ticket;
import meridian.gateway.shard.Convoy;
import meridian.gateway.shard.Shard;
import meridian.gateway.store.CreditIndex;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// The [Clearance] while the feed shows version 4 of the rules. It lets one bank at a time pay a payment, with no state
/// but the ledger's. An offer *reserves* the payment until its deadline, by a cancel under the first free id of its
/// row. `model/messages.py` checks this.
final class Reservations extends RowWalks {
    private final long startNanos;
    private final Convoy<List<Walk>> convoy;

    Reservations(Gateway gateway, Shard<OfferTask> shard, CreditIndex credits) {
        super(gateway, shard, credits);
        startNanos = loop.nanoTime();
        convoy = new Convoy<>(loop, held -> held.forEach(this::reserve));
    }

    /// A reservation would hold rivals back, though the bank's system may yet reject the offer.
    @Override
    public void expect(OfferTerms offer) {}

    /// Tells all of the bank's gateways, and their later lives, that an offer has ended unpaid before its deadline.
    /// The feed does not show that, and only its ticket would make its payer say so.
    @Override
    public void release(Ticket unpaid) {
        long nowMs = Math.max(loop.wallMillis(), gateway.agents().timeMillis());
        if (gateway.agents().fourth() != null && unpaid.deadlineMs() > nowMs) cancelUntilLapsed(unpaid);
    }

    private void cancelUntilLapsed(Ticket unpaid) {
        if (seen.hasLapsed(unpaid) || hasSwitched()) return;
        var _ = gateway.cancel(BookkeepingIds.ofRelease(unpaid.payer(), unpaid.id()), PATIENCE)
                .whenComplete((answer, _) -> {
                    if (answer == null || answer.status().isOpen())
                        loop.after(PATIENCE, () -> cancelUntilLapsed(unpaid));
                });
    }

    /// A restart ceremony can void a reservation, and leave the transfer that it allowed to be ordered again. A
    /// leader can keep ledger time before that one's deadline, so only the clock can tell that the ceremony is
    /// past. It is read anew each time, since it may have been set right.
    @Override
    boolean holdsAll() {
        return gateway.lineage().restarts() > 0
                && seen.timeMs() < loop.wallMillis() - (loop.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    void tryPlaces(List<Walk> untried) {
        if (!convoy.holds(untried)) reserve(untried);
    }

    private void reserve(List<Walk> untried) {
        if (hasSwitched()) {
            untried.forEach(this::tryLater);
            return;
        }
        List<Operation.Cancel> cancels = untried.stream()
                .map(walk ->
                        new Operation.Cancel(walk.id(), RowHolder.of(walk.offer).reference()))
                .toList();
        onceDone(gateway.submit(cancels, PATIENCE), answers -> {
            for (int i = 0; i < untried.size(); i++) tried(untried.get(i), answers == null ? null : answers.get(i));
        });
    }

    /// The feed is then about to show it too, and the [Lookout] takes over.
    private boolean hasSwitched() {
        return gateway.agents().fifth() != null;
    }

    private void tried(Walk walk, @Nullable Answer answer) {
        if (answer != null && answer.status() == Status.CANCELLED) {
            // The feed may yet show an earlier credit, since one that is paid unasked reserves nothing.
            isThrough(walk, answer.height() - 1);
        } else if (answer != null && answer.status() == Status.CONFLICT) {
            // A conflict does not say where the id was used, and a bare cancel does.
            onceDone(gateway.cancel(walk.id(), PATIENCE), used -> {
                if (used != null && used.status().isCertified()) isTaken(walk, used);
                else tryLater(walk);
            });
        } else {
            tryLater(walk);
        }
    }
}
