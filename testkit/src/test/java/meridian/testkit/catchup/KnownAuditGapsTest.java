package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import meridian.replica.follower.FollowerListener;
import meridian.replica.ledger.ExecutedBlock;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// The README's known issue of blocks that a watcher does not check.
class KnownAuditGapsTest {
    @Test
    @KnownBug("it never checked height")
    void aWatcherChecksTheBlocksThatASnapshotSkipped() {
        Consortium consortium = busy(plan(1).standbys(1).watchers(1));
        SimNode watcher = consortium.node("watcher-1");
        watcher.wipe();
        watcher.loseOpeningBalances();
        advance(consortium, 300);
        long height = consortium.height();

        watcher.start();
        var executed = new BitSet();
        watcher.replica().follower().listen(new FollowerListener() {
            @Override
            public void executed(ExecutedBlock block) {
                executed.set((int) block.height());
            }
        });
        consortium.awaitCaughtUp(watcher);
        consortium.runFor(ofSeconds(5));

        // An earlier life checked the first few.
        int first = executed.nextClearBit(100);
        assertTrue(first > height, () -> "it never checked height " + first);
    }
}
