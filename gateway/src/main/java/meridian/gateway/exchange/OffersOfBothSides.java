package meridian.gateway.exchange;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.gateway.followup.OpenOffers;
import meridian.gateway.payee.Receiving;
import meridian.gateway.payer.Offers;
import meridian.gateway.queue.PaymentQueue;

/// Shows a request for a status the payer's and the payee's open offers, and the queue.
record OffersOfBothSides(Offers own, Receiving others, PaymentQueue queue) implements OpenOffers {
    @Override
    public List<Open> under(UUID id) {
        return Stream.concat(
                        own.openUnder(id).stream().map(each -> new Open(true, each.payee(), each.amount())),
                        others.openUnder(id).stream().map(each -> new Open(false, each.payer(), each.amount())))
                .toList();
    }

    @Override
    public CompletableFuture<Optional<Queued>> queuedUnder(UUID id) {
        return queue.under(id, (terms, reason) -> new Queued(terms.payee(), terms.amount(), reason));
    }

    @Override
    public long arrivalNanos() {
        return others.arrivalNanos();
    }
}
