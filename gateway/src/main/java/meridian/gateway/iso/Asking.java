package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/// How a [Settler] asks the payee's bank before it pays.
public interface Asking {
    /// For what a bank cannot refuse. Its feed still tells it that a message belongs to the credit.
    /// A return whose id another copy has just pointed elsewhere has no claim there, so it waits for its resend.
    Asking NOBODY = (_, pay, _) -> completedFuture(
            pay.id().equals(pay.instruction().identity().uetr())
                    ? new Decision.Accepted(
                            pay,
                            requireNonNull(pay.instruction().to()),
                            pay.instruction().deadlineMs())
                    : new Decision.Wait(pay.id(), Obstacle.AMBIGUOUS_ORIGINAL));

    /// Completes by the transaction's deadline on the ledger's clock, with what to do in place of paying unasked: see
    /// [Decision.Accepted] and
    /// [Decision.Refused].
    ///
    /// @param position among the request's transactions
    CompletableFuture<Decision> ask(int position, Decision.Pay pay, Seal seal);

    /// What became of one that it may have asked about.
    default void settled(int position, Settlement settlement) {}

    /// Nothing of the request goes on any more. That can be long after its caller was answered.
    default void ended() {}
}
