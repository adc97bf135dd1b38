package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import meridian.protocol.vote.Commit;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// An export takes a member's state at a height whose certificate is late.
class SlowExportTest {
    private final Consortium consortium = Simulation.withSeed(1).cores(4).start();

    @Test
    void itWaitsForAsLongAsItsTimeout() {
        assertTrue(isExportedIfCommitsTake(3));
    }

    @Test
    void andNoLonger() {
        assertFalse(isExportedIfCommitsTake(11));
    }

    private boolean isExportedIfCommitsTake(int seconds) {
        consortium.runFor(ofSeconds(1));
        var commits = consortium
                .network()
                .hold(sent ->
                        sent.message().statements().stream().anyMatch(signed -> signed.statement() instanceof Commit));
        consortium.runFor(ofSeconds(1));

        var follower = consortium.leader().replica().follower();
        var isExported = new CompletableFuture<Boolean>();
        follower.freeze(follower.status().certifiedHeight() + 1, ofSeconds(10), snapshot -> {
            try (snapshot) {
                isExported.complete(snapshot != null);
            }
        });
        consortium.runFor(ofSeconds(seconds));
        commits.end();
        consortium.await("the export's end", isExported::isDone);
        return isExported.join();
    }
}
