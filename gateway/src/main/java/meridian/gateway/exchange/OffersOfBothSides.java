package meridian.gateway.exchange;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.gateway.followup.OpenOffers;
import meridian.gateway.payee.Receiving;
import meridian.gateway.payer.Offers;

/// Shows a request for a status the payer's and the payee's open offers.
record OffersOfBothSides(Offers own, Receiving others) implements OpenOffers {
    @Override
    public List<Open> under(UUID id) {
        return Stream.concat(
                        own.openUnder(id).stream().map(each -> new Open(true, each.payee(), each.amount())),
                        others.openUnder(id).stream().map(each -> new Open(false, each.payer(), each.amount())))
                .toList();
    }

    @Override
    public long arrivalNanos() {
        return others.arrivalNanos();
    }
}
