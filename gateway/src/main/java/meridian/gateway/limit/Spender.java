package meridian.gateway.limit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Lineage;
import meridian.gateway.iso.Obstacle;
import org.jspecify.annotations.Nullable;

/// The limits of one token, as a payment meets them. Any thread may call it.
public interface Spender {
    /// Counts debits against the limits, in their order. One that is counted already, at any of the bank's gateways,
    /// is not counted again, and one whose id has a certified outcome always passes. What passes may be signed only
    /// by a view of the gateway that was [bound to its lineage][meridian.client.core.Gateway#untilRestart] before.
    /// It never fails: where the ledger could not be asked, the reason is [Obstacle#UNDER_WAY].
    ///
    /// @param mayBeResent otherwise the caller has just looked at their ids, and found them unused
    /// @return by the timeout, the reason for each position that is refused
    CompletableFuture<Map<Integer, Obstacle>> admit(List<Debit> debits, boolean mayBeResent, Duration timeout);

    /// Where it has just counted what it admitted. Null if the token has no sum for a day.
    @Nullable
    DayCount lastCount();

    /// Its id is certified, in that lineage, to have moved nothing. So whatever was counted for it comes back.
    void giveBack(Debit unpaid, Lineage lineage);

    /// The same where only the id is known. That serves for a debit which this gateway has lately admitted.
    void giveBack(UUID unpaid, Lineage lineage);
}
