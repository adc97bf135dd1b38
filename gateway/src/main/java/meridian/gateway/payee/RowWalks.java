package meridian.gateway.payee;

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
import meridian.gateway.shard.Shard;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Seen;
import meridian.protocol.agent.CutOver;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Takes each offer along its payment's *row* of the payee's ids, which version 4 of the rules fills with reservations.
/// An offer passes a place only once the holder of that cannot lead to a second credit. [Reservations] takes the first
/// free place, and [Lookout] only finds it.
abstract sealed class RowWalks implements Clearance permits Reservations, Lookout {
    static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int MOST_AT_ONCE = 4096;
    private static final long BETWEEN_LOOKS_NANOS = 250_000_000;

    /// Under version 3 of the rules, earlier releases accepted with no reservation. Each such acceptance ended within
    /// this time of that version's end.
    private static final long UNRESERVED_MS = 10_000;

    private sealed interface Step {
        /// Its place in the row is yet to be tried.
        record Untried() implements Step {}

        record UnderWay() implements Step {}

        /// Another offer has its place.
        record Blocked(RowHolder holder) implements Step {}

        /// It has passed all others, and needs every credit through this height.
        record Through(long height) implements Step {}
    }

    /// One offer's way along its payment's row.
    static final class Walk {
        final OfferTerms offer;
        private int place = 1;
        private Step step = new Step.Untried();
        private boolean isAsked;
        private boolean isLookingForRelease;

        private Walk(OfferTerms offer) {
            this.offer = offer;
        }

        UUID id() {
            return BookkeepingIds.ofReservation(offer.payment(), place);
        }

        /// Goes on to the next place, if it is still held up by this one.
        private boolean passes(RowHolder holder) {
            if (!step.equals(new Step.Blocked(holder))) return false;
            place++;
            step = new Step.Untried();
            return true;
        }
    }

    final Gateway gateway;
    final Loop loop;
    Seen seen = Seen.NOTHING;

    private final Shard<OfferTask> shard;
    private final CreditIndex credits;

    /// By the offers' numbers.
    private final Map<Long, Walk> walks = new HashMap<>();

    private final SequencedSet<Walk> due = new LinkedHashSet<>();

    /// Those that are due again when the feed has gone on.
    private final List<Walk> waiting = new ArrayList<>();

    RowWalks(Gateway gateway, Shard<OfferTask> shard, CreditIndex credits) {
        this.gateway = gateway;
        this.shard = shard;
        this.credits = credits;
        loop = shard.loop();
    }

    /// Finds out who has the present place of each, now or later. It ends each with [#isThrough], [#isTaken] or
    /// [#tryLater].
    abstract void tryPlaces(List<Walk> untried);

    /// Whether no acceptance may leave yet, whatever its row holds.
    abstract boolean holdsAll();

    @Override
    public void ask(OfferTerms offer) {
        begin(offer).isAsked = true;
    }

    final Walk begin(OfferTerms offer) {
        Walk walk = walks.computeIfAbsent(offer.number(), _ -> new Walk(offer));
        due.add(walk);
        return walk;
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
    public List<OfferTerms> flush() {
        if (due.isEmpty()) return List.of();
        var cleared = new ArrayList<OfferTerms>();
        boolean holdsAll = mayMissUnreserved() || holdsAll();
        while (!due.isEmpty()) advanceAll(holdsAll ? -1 : seen.height(), cleared);
        return cleared;
    }

    private void advanceAll(long soundHeight, List<OfferTerms> cleared) {
        var untried = new ArrayList<Walk>();
        var blocked = new LinkedHashMap<Walk, RowHolder>();
        for (Walk walk : due) {
            if (!walks.containsKey(walk.offer.number())) continue;
            switch (walk.step) {
                case Step.Untried() -> untried.add(walk);
                case Step.UnderWay() -> {}
                case Step.Blocked(RowHolder holder) -> {
                    if (isHarmless(holder, walk.offer) && walk.passes(holder)) untried.add(walk);
                    else blocked.put(walk, holder);
                }
                case Step.Through(long height) when height > soundHeight -> waiting.add(walk);
                case Step.Through _ -> {
                    if (walk.isAsked) cleared.add(walk.offer);
                    walk.isAsked = false;
                }
            }
        }
        due.clear();
        untried.forEach(walk -> walk.step = new Step.UnderWay());
        for (int from = 0; from < untried.size(); from += MOST_AT_ONCE)
            tryPlaces(untried.subList(from, Math.min(from + MOST_AT_ONCE, untried.size())));
        if (!blocked.isEmpty()) lookForEnds(blocked);
    }

    /// It may be cleared once the feed has reached this height.
    final void isThrough(Walk walk, long height) {
        walk.step = new Step.Through(height);
        due.add(walk);
    }

    /// Its present place was used by the operation that this answer names.
    final void isTaken(Walk walk, Answer used) {
        onceDone(gateway.receiptAt(used.height(), used.index(), PATIENCE), receipt -> {
            walk.step = receipt == null ? new Step.Untried() : new Step.Blocked(RowHolder.in(receipt.operation()));
            (receipt == null ? waiting : due).add(walk);
        });
    }

    final void tryLater(Walk walk) {
        walk.step = new Step.Untried();
        waiting.add(walk);
    }

    /// @param then gets null after a failure
    final <T> void onceDone(CompletableFuture<T> call, Consumer<@Nullable T> then) {
        var _ = call.whenComplete((result, _) -> shard.send(new OfferTask.Resumed(() -> then.accept(result))));
    }

    private boolean isHarmless(RowHolder holder, OfferTerms offer) {
        return holder.payer() == offer.payer()
                || !offer.isCoveredBy(holder.amount())
                || seen.timeMs() > holder.deadlineMs();
    }

    /// Whether the feed may yet show a credit that an acceptance of version 3 allows.
    private boolean mayMissUnreserved() {
        CutOver fourth = gateway.agents().fourth();
        return fourth == null || (!fourth.isNone() && seen.timeMs() <= fourth.timeMillis() + UNRESERVED_MS);
    }

    /// A holder whose id is used can pay no more. If it has paid, the credit has refused this offer.
    private void lookForEnds(SequencedMap<Walk, RowHolder> blocked) {
        blocked.forEach(this::lookForRelease);
        List<UUID> ids = blocked.keySet().stream().map(walk -> walk.offer.id()).toList();
        credits.fatesOf(
                ids,
                (known, _) -> shard.send(new OfferTask.Resumed(() -> {
                    var fates = known.iterator();
                    blocked.forEach((walk, holder) -> {
                        boolean hasEnded = fates.next().stream().anyMatch(fate -> fate.payer() == holder.payer());
                        if (hasEnded && walk.passes(holder)) due.add(walk);
                        else waiting.add(walk);
                    });
                })));
    }

    private void lookForRelease(Walk walk, RowHolder holder) {
        if (walk.isLookingForRelease) return;
        walk.isLookingForRelease = true;
        onceDone(gateway.lookup(BookkeepingIds.ofRelease(holder.payer(), walk.offer.id()), 0, PATIENCE), found -> {
            Answer used = found == null ? null : found.answer();
            if (used != null && used.status() == Status.CANCELLED && walk.passes(holder)) due.add(walk);
            loop.after(BETWEEN_LOOKS_NANOS, () -> walk.isLookingForRelease = false);
        });
    }
}
