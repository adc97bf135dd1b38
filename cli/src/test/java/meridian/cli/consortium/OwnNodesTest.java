package meridian.cli.consortium;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import org.junit.jupiter.api.Test;

class OwnNodesTest {
    @Test
    void aHandOverIsDoneOnlyOnceTheNextCommitteeHasMadeABlock() {
        var successor = new Member(
                "standby-1", 0, "Fir", Ed25519.SCHEME.signer(new byte[32]).key());
        var next = new Committee(2, 101, List.of(successor));

        assertFalse(OwnNodes.runsWithout("core-1", next, 100));
        assertTrue(OwnNodes.runsWithout("core-1", next, 101));
        assertFalse(OwnNodes.runsWithout("standby-1", next, 101));
    }
}
