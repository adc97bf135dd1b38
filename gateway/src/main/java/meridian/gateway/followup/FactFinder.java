package meridian.gateway.followup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import meridian.client.LedgerFacts;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.courier.Courier;
import meridian.gateway.courier.KeptMarks;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Original;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditQuery;
import meridian.gateway.store.CreditsFound;
import meridian.gateway.store.FeedRecall;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Receipt;

/// Fetches what a [FactSheet] lacks. It is called on the bank's hub, and a future fails as a [Gateway]'s read does.
record FactFinder(Gateway gateway, Loop hub, CreditIndex credits, OpenOffers offers, Courier courier) {
    /// @param executor goes on after an answer, where that is too much for the gateway's loop
    @SuppressWarnings("unchecked") // Each case gives its own type.
    <T> CompletableFuture<T> fetch(Wanted<T> wanted, Executor executor, Duration timeout) {
        Wanted<?> any = wanted;
        CompletableFuture<?> fact = switch (any) {
            case Wanted.NewestHeight _ ->
                gateway.withOwnFloor().facts(0, timeout).thenApply(LedgerFacts::height);
            case Wanted.InStore keys -> inStore(keys, timeout);
            case Wanted.EntryAt(Original.Place place) -> new FeedRecall(gateway).at(place, timeout);
            case Wanted.OperationAt(Original.Place place) ->
                gateway.receiptAt(place.height(), place.index(), timeout).thenApply(Receipt::operation);
            case Wanted.UnderOwnId(UUID id, long minHeight) ->
                calls(executor, timeout).storedBy(id, minHeight);
            case Wanted.IsKept(UUID transfer) -> new KeptMarks(gateway).isSet(transfer, timeout);
            case Wanted.OnOffer(UUID id, boolean waits) ->
                CompletableFuture.supplyAsync(
                        () -> onOffer(id), task -> hub.after(waits ? offers.arrivalNanos() : 0, task));
            case Wanted.InQueue(UUID id) -> offers.queuedUnder(id);
            case Wanted.HasRoom(int bank) -> completedFuture(courier.hasRoomFor(bank));
        };
        return (CompletableFuture<T>) fact;
    }

    LedgerCalls calls(Executor executor, Duration timeout) {
        return new LedgerCalls(gateway, hub::nanoTime, executor, timeout);
    }

    private CompletableFuture<CreditsFound> inStore(Wanted.InStore keys, Duration timeout) {
        var found = new CompletableFuture<CreditsFound>();
        credits.find(
                new CreditQuery(keys.height(), timeout, keys.ids(), keys.names(), keys.ownNames(), keys.offers()),
                found::complete);
        hub.after(timeout, () -> {
            if (!found.isDone())
                found.completeExceptionally(new UnavailableException("the gateway is behind the bank's feed"));
        });
        return found;
    }

    private List<Leg> onOffer(UUID id) {
        int bank = gateway.bank();
        return offers.under(id).stream()
                .map(open -> open.isOwn()
                        ? Leg.ofOpenOffer(bank, id, open.other(), open.amount())
                        : Leg.ofOpenOffer(open.other(), id, bank, open.amount()))
                .toList();
    }
}
