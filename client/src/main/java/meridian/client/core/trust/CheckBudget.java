package meridian.client.core.trust;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.flow.TokenBucket;

/// Bounds the signature checks that each node can make a gateway do for nothing. It is the scheme that the loop
/// checks with, so it sees every check, whatever message led to it.
///
/// An honest member costs about one check a block, and never sends a bad signature.
public final class CheckBudget extends ForwardingScheme {
    private static final int CHECKS_PER_SECOND = 2000;
    private static final Duration BURST = Duration.ofSeconds(2);

    /// How long a node is ignored after a bad signature, and at most for too many good ones.
    private static final Duration CUT_OFF = Duration.ofSeconds(2);

    private final LongSupplier clockNanos;
    private final Map<Peer.Node, TokenBucket> buckets = new HashMap<>();
    private int checks;
    private boolean sawForgery;

    public CheckBudget(SignatureScheme scheme, LongSupplier clockNanos) {
        super(scheme);
        this.clockNanos = clockNanos;
    }

    /// Says whether a message from this node may be looked at, and starts to count its checks.
    public boolean admits(Peer.Node node) {
        checks = 0;
        sawForgery = false;
        return bucketOf(node).hasTokens(clockNanos.getAsLong());
    }

    /// Charges the checks since [#admits], and says whether that cuts the node off.
    ///
    /// @param wasWanted the message brought something that was asked for, or that can be news only once
    public boolean charge(Peer.Node node, boolean wasWanted) {
        if (checks == 0 || (wasWanted && !sawForgery)) return false;
        long nowNanos = clockNanos.getAsLong();
        TokenBucket bucket = bucketOf(node);
        bucket.take(checks, nowNanos);
        if (sawForgery || bucket.nanosUntilTokens(nowNanos) > CUT_OFF.toNanos()) bucket.emptyFor(CUT_OFF, nowNanos);
        return !bucket.hasTokens(nowNanos);
    }

    /// For a bad signature that was checked later than its message came.
    public void cutOff(Peer.Node forger) {
        bucketOf(forger).emptyFor(CUT_OFF, clockNanos.getAsLong());
    }

    private TokenBucket bucketOf(Peer.Node node) {
        return buckets.computeIfAbsent(node, _ -> new TokenBucket(CHECKS_PER_SECOND, BURST, clockNanos.getAsLong()));
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        boolean valid = scheme.verify(key, message, signature);
        checks++;
        sawForgery |= !valid;
        return valid;
    }
}
