package meridian.replica.membership;

import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import org.jspecify.annotations.Nullable;

/// What membership needs from whoever holds this node's voting key. Any thread may call it.
public interface VotingKeys {
    /// The key that this node could vote with. There is none on a watcher, or while it is starting or fenced.
    @Nullable
    PublicKey usable();

    /// A fenced node's fresh key, which it cannot use until the ledger has ordered it.
    @Nullable
    PublicKey awaitingOrder();

    /// Runs the task, on any thread, once the signing record has been synced anew.
    void afterSync(Runnable task);

    /// How long the signing record's syncs take. Zero unless this node votes.
    long syncNanos();

    /// Signs with the fresh key.
    Signature provePossession(Signable claim);
}
