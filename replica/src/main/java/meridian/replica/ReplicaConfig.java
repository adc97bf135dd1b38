package meridian.replica;

import java.util.function.Supplier;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.witness.WitnessSettings;
import meridian.replica.archive.FormerKeys;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.seat.OrderingSettings;
import org.jspecify.annotations.Nullable;

/// Who a replica is, and how it is paced.
///
/// @param openingBalances loads the genesis's balances, or gives null if this node does not have them and must fetch a
///     state from its peers
/// @param signedRestart the epoch of the newest restart that its bank has signed: see [Abstention]
public record ReplicaConfig(
        Genesis genesis,
        SignatureScheme scheme,
        String name,
        Signer identity,
        Supplier<@Nullable OpeningBalances> openingBalances,
        OrderingSettings ordering,
        FollowerSettings follower,
        WitnessSettings witness,
        FormerKeys formerKeys,
        long signedRestart) {
    public ReplicaConfig(
            Genesis genesis,
            SignatureScheme scheme,
            String name,
            Signer identity,
            Supplier<@Nullable OpeningBalances> openingBalances,
            OrderingSettings ordering,
            FollowerSettings follower,
            FormerKeys formerKeys,
            long signedRestart) {
        this(
                genesis,
                scheme,
                name,
                identity,
                openingBalances,
                ordering,
                follower,
                WitnessSettings.node(),
                formerKeys,
                signedRestart);
    }
}
