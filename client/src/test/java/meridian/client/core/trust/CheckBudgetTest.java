package meridian.client.core.trust;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import org.junit.jupiter.api.Test;

class CheckBudgetTest {
    private static final Peer.Node LIAR = new Peer.Node("core-1");
    private static final Peer.Node HONEST = new Peer.Node("core-2");
    private static final byte[] SIGNED = {1};
    private static final Signer SIGNER = Ed25519.SCHEME.signer(new byte[32]);
    private static final Signature SIGNATURE = SIGNER.sign(SIGNED);

    private long nowNanos;
    private final CheckBudget budget = new CheckBudget(Ed25519.SCHEME, () -> nowNanos);

    @Test
    void aForgeryCutsOffItsSenderForAWhileAndNobodyElse() {
        assertTrue(send(LIAR, new byte[] {2}, true));

        assertFalse(send(LIAR, SIGNED, true));
        assertTrue(send(HONEST, SIGNED, false));
        nowNanos += 2_000_000_000;
        assertTrue(send(LIAR, SIGNED, true));
    }

    @Test
    void genuineSignaturesThatNobodyAskedForAreBoundedToo() {
        assertTrue(IntStream.range(0, 5000).allMatch(_ -> send(HONEST, SIGNED, true)));
        assertEquals(
                4000,
                IntStream.range(0, 5000).filter(_ -> send(LIAR, SIGNED, false)).count());
    }

    /// Whether the message was looked at.
    private boolean send(Peer.Node from, byte[] message, boolean isWanted) {
        if (!budget.admits(from)) return false;
        budget.verify(SIGNER.key(), message, SIGNATURE);
        budget.charge(from, isWanted);
        return true;
    }
}
