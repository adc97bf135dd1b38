package meridian.client.core.port;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// The early certificates that no COMMIT certificate has confirmed yet, at most one for a height, and how high the
/// gateway has answered. Methods are called on the gateway's loop, and must not wait.
public interface EarlyStore {
    List<Certificate<Outcome>> all();

    /// Completes, on any thread, once the certificate would outlive a power loss. Null if there is no room.
    @Nullable
    CompletableFuture<Void> add(Certificate<Outcome> certificate);

    /// A crash soon afterwards may bring it back.
    void remove(long height);

    /// Keeps the highest COMMIT certificate too, so that a restart ceremony can check its plan against all that the
    /// bank was told.
    void keepIfNewest(Certificate<Commit> certificate);

    /// The one that [#keepIfNewest] has kept, in this life or an earlier one.
    @Nullable
    Certificate<Commit> newest();

    /// Completes, on any thread, once [#answered] would cover this after a power loss.
    CompletableFuture<Void> sync(Answered answered);

    /// The same with the next sync, whatever causes that.
    void foresee(Answered answered);

    /// The highest of this life and earlier ones. After a crash it may be a neighbour's.
    Answered answered();
}
