package meridian.client.core;

import java.util.List;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;

/// The early certificates that no COMMIT certificate has confirmed yet, at most one for a height. A change outlives the
/// process at once, and a power loss soon after [#sync]. Methods are called on the gateway's loop, and must not wait.
public interface EarlyStore {
    List<Certificate<Outcome>> all();

    /// Says whether there was room.
    boolean add(Certificate<Outcome> certificate);

    void remove(long height);

    /// Keeps the highest COMMIT certificate too, so that a restart ceremony can check its plan against all that the
    /// bank was told.
    void keepIfNewest(Certificate<Commit> certificate);

    void sync();
}
