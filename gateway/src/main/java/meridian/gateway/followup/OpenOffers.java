package meridian.gateway.followup;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/// The offers from and to a bank that are open at this gateway, and those that wait in its queue.
public interface OpenOffers {
    /// One offer.
    ///
    /// @param other the bank that is not this one
    record Open(boolean isOwn, int other, long amount) {}

    /// One of the bank's own payments.
    ///
    /// @param reason as a resend would hear it
    record Queued(int payee, long amount, String reason) {}

    /// It may still give one that has just ended.
    CompletableFuture<Optional<Queued>> queuedUnder(UUID id);

    /// It is called on the bank's hub.
    List<Open> under(UUID id);

    /// How long an offer that another of the bank's gateways has may take to come here too.
    long arrivalNanos();
}
