package meridian.client.core;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;

/// Bounds the signature checks that each node can make a gateway do for nothing. It is the scheme that the loop
/// checks with, so it sees every check, whatever message led to it.
///
/// An honest member costs about one check a block, and never sends a bad signature.
final class CheckBudget extends ForwardingScheme {
    private static final long CHECK_NANOS = 1_000_000_000 / 2000;
    private static final long BURST_NANOS = 2_000_000_000;

    /// How long a node is ignored after a bad signature, and at most for too many good ones.
    private static final long CUT_OFF_NANOS = 2_000_000_000;

    private final LongSupplier clockNanos;
    private final Map<Peer.Node, Long> spentUntilNanos = new HashMap<>();
    private int checks;
    private boolean sawForgery;

    CheckBudget(SignatureScheme scheme, LongSupplier clockNanos) {
        super(scheme);
        this.clockNanos = clockNanos;
    }

    /// Says whether a message from this node may be looked at, and starts to count its checks.
    boolean admits(Peer.Node node) {
        checks = 0;
        sawForgery = false;
        return debtNanos(node) <= BURST_NANOS;
    }

    /// Charges the checks since [#admits], and says whether that cuts the node off.
    ///
    /// @param wasWanted the message brought something that was asked for, or that can be news only once
    boolean charge(Peer.Node node, boolean wasWanted) {
        if (checks == 0 || (wasWanted && !sawForgery)) return false;
        long mostNanos = BURST_NANOS + CUT_OFF_NANOS;
        long debtNanos = sawForgery ? mostNanos : Math.min(mostNanos, debtNanos(node) + checks * CHECK_NANOS);
        spentUntilNanos.put(node, clockNanos.getAsLong() + debtNanos);
        return debtNanos > BURST_NANOS;
    }

    private long debtNanos(Peer.Node node) {
        Long untilNanos = spentUntilNanos.get(node);
        return untilNanos == null ? 0 : Math.max(0, untilNanos - clockNanos.getAsLong());
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        boolean valid = scheme.verify(key, message, signature);
        checks++;
        sawForgery |= !valid;
        return valid;
    }
}
