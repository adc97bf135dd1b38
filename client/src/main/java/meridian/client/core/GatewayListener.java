package meridian.client.core;

import meridian.client.GatewayState;
import meridian.protocol.crypto.Signer;
import meridian.protocol.roster.Roster;

/// What a gateway tells whoever runs it, on its loop.
public interface GatewayListener {
    default void stateChanged(GatewayState state) {}

    /// A proven roster, with the keys and addresses that the network must use from now on.
    default void rosterChanged(Roster roster) {}

    /// It signs with this payment key from now on.
    default void paymentKeyChanged(Signer key) {}

    /// The gateway has stopped, because its disk failed in a way that rebuilding the index cannot mend.
    default void failed(Throwable cause) {}
}
