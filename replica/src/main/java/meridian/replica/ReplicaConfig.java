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
public record ReplicaConfig(
        Genesis genesis,
        SignatureScheme scheme,
        String name,
        Signer identity,
        Supplier<@Nullable OpeningBalances> openingBalances,
        OrderingSettings ordering,
        FollowerSettings follower,
        WitnessSettings witness,
        FormerKeys formerKeys) {
    public ReplicaConfig(
            Genesis genesis,
            SignatureScheme scheme,
            String name,
            Signer identity,
            Supplier<@Nullable OpeningBalances> openingBalances,
            OrderingSettings ordering,
            FollowerSettings follower,
            FormerKeys formerKeys) {
        this(genesis, scheme, name, identity, openingBalances, ordering, follower, WitnessSettings.node(), formerKeys);
    }
}
