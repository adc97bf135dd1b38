package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/// How a [Settler] asks the payee's bank before it pays.
public interface Asking {
    /// For what a bank cannot refuse. Its feed still tells it that a message belongs to the credit.
    ///
    /// @param preparing does what must precede the transfer
    record Nobody(BiFunction<Decision, Seal, CompletableFuture<Decision>> preparing) implements Asking {
        /// A return whose id another copy has just pointed elsewhere has no claim there, so it waits for its resend.
        @Override
        public CompletableFuture<Decision> ask(int position, Decision.Pay pay, Seal seal) {
            Instruction sent = pay.instruction();
            return pay.id().equals(sent.identity().uetr())
                    ? preparing.apply(new Decision.Accepted(pay, requireNonNull(sent.to()), sent.deadlineMs()), seal)
                    : completedFuture(new Decision.Wait(pay.id(), Obstacle.AMBIGUOUS_ORIGINAL));
        }
    }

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
