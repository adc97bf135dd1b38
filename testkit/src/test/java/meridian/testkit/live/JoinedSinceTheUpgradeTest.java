package meridian.testkit.live;

import static java.util.UUID.randomUUID;

import java.util.UUID;
import org.junit.jupiter.api.Test;

/// A bank that joins after the upgrade has nothing to mark, so none waits for it.
class JoinedSinceTheUpgradeTest extends LiveMessages {
    @Test
    void notEvenOneThatWasSuspendedUntilThen() throws Exception {
        enact("suspend B04");
        upgrade("", "B01", "B02", "B03", "B04");
        LiveCluster.eventually(
                "B04 has read the roster",
                () -> send("B04", randomUUID(), "B02-2", "").contains("bank_suspended"));
        admit("Oak");
        upgrade("");
        enact("reinstate B04");

        UUID id = randomUUID();
        LiveCluster.eventually(
                "B04 pays", () -> send("B04", id, "B02-2", memberId("NEW")).contains("applied"));
    }
}
