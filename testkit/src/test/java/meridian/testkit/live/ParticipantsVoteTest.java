package meridian.testkit.live;

import java.nio.file.Path;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParticipantsVoteTest extends CeremonySandbox {
    ParticipantsVoteTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void aParticipantCannotApproveInAFolderThatHasNodes() throws Exception {
        run("up --banks 5 --cores 4 --standbys 0 --watchers 0 --gateways 1 --accounts 100 --base-port "
                + TestPorts.freeBase());
        run("propose class B05 participant --enact");
        Path wish = root.resolve("wish.json");
        run("propose set open_holds 1000 --out " + wish);

        fails("has no vote", "approve --bank B05 " + wish);
        run("approve --bank B04 " + wish);
    }
}
