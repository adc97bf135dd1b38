package meridian.gateway.iso;

import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;

/// How a [Settler] asks the payee's bank before it pays.
public interface Asking {
    /// Completes by the transaction's deadline on the ledger's clock, with what to do in place of paying unasked: see
    /// [Decision.Accepted] and
    /// [Decision.Refused].
    ///
    /// @param position among the request's transactions
    CompletableFuture<Decision> ask(int position, Decision.Pay pay, Seal seal);

    /// What became of one that it may have asked about.
    void settled(int position, Answer answer);
}
