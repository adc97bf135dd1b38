package meridian.gateway.followup;

import java.util.List;
import java.util.UUID;
/// The offers from and to a bank that are open at this gateway.

public interface OpenOffers {
    /// One offer.
    ///
    /// @param other the bank that is not this one
    record Open(boolean isOwn, int other, long amount) {}

    /// It is called on the bank's hub.
    List<Open> under(UUID id);

    /// How long an offer that another of the bank's gateways has may take to come here too.
    long arrivalNanos();
}
