package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.held;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.roster.Role;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

class PrunedHistoryTest {
    @Test
    void aWipedNodeThatPrunesFetchesAllThatNoArchivesHaveSignedFor() {
        Consortium consortium = busy(plan(36).standbys(1));
        SimNode pruner = consortium.node("standby-1");
        retain(pruner, Retention.PRUNE);
        advance(consortium, 300);

        pruner.wipe();
        pruner.loseOpeningBalances();
        pruner.start();
        awaitWholeChain(consortium, pruner);
    }

    @Test
    void whatWasPledgedIsNotFetchedAgainAfterARestartWhileAnArchiveIsDown() {
        Consortium consortium = busy(plan(37).standbys(1));
        List<SimNode> archives = consortium.members().subList(0, 3);
        archives.forEach(node -> retain(node, Retention.ARCHIVE));
        SimNode pruner = consortium.node("standby-1");
        retain(pruner, Retention.PRUNE);
        consortium.within(ofSeconds(60)).await("pruning", () -> oldestOf(pruner) > 1);

        archives.getFirst().kill();
        pruner.restart();
        awaitCurrent(consortium, ofSeconds(10), List.of(pruner));
        consortium.runFor(ofSeconds(3));
        assertEquals(0, pruner.replica().catchup().status().archivedHeight());
        assertTrue(oldestOf(pruner) > 1);
    }

    @Test
    void aWatcherThatJoinedLaterKeepsOnlyATail() {
        Consortium consortium = busy(plan(38));
        SimNode watcher = Stories.admit(consortium, Role.WATCHER);
        // It cannot know its role yet, and makes a voting key, which the checker allows only after a wipe.
        watcher.wipe();
        watcher.configure(Stories.SETTINGS);
        watcher.start();
        awaitCurrent(consortium, ofSeconds(20), List.of(watcher));

        long oldest = oldestOf(watcher);
        consortium.within(ofSeconds(30)).await("it drops blocks", () -> oldestOf(watcher) > oldest + 100);
    }

    private static void retain(SimNode node, Retention retention) {
        node.configure(Stories.SETTINGS.withStorage(Stories.SETTINGS.storage().withRetention(retention, 0)));
        node.restart();
    }

    private static long oldestOf(SimNode node) {
        return held(node).isEmpty() ? 0 : held(node).getFirst().first();
    }
}
