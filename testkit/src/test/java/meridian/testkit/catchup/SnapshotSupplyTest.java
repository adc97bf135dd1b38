package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.message.FollowMessage.SnapshotOffer;
import meridian.replica.storage.SnapshotStore;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Whoever needs a snapshot and may have one gets it.
class SnapshotSupplyTest {
    private record Fetcher(Peer.Node peer, long height, boolean maySit) {}

    @Test
    void aNodeWithNoStateDoesNotWaitForAYoungLedgersFirstSnapshot() {
        Consortium consortium = Simulation.withSeed(1).standbys(1).start();
        SimNode empty = consortium.node("standby-1");
        empty.wipe();
        empty.loseOpeningBalances();
        assertTrue(consortium.members().stream().allMatch(node -> offered(node).isEmpty()));

        empty.start();

        awaitCurrent(consortium, ofSeconds(5), List.of(empty));
        assertTrue(consortium.members().stream().allMatch(node -> offered(node).size() <= 1));
    }

    /// Each offer is out of date by the node's next tick.
    @Test
    void aNodeGetsASnapshotThoughEachIsReplacedWithinAFewBlocks() {
        var hasty = Stories.SETTINGS.withSizes(200, 0, 16 << 10);
        Consortium consortium = busy(plan(4).standbys(1).tuned(tuning -> tuning.with(hasty)));
        SimNode empty = consortium.node("standby-1");
        empty.wipe();
        empty.loseOpeningBalances();
        consortium.startTraffic(100);
        advance(consortium, 100);

        empty.start();

        awaitCurrent(consortium, ofSeconds(5), List.of(empty));
    }

    /// Five watchers have begun first, each with a snapshot of its own, and never finish.
    @Test
    void slowStandbysKeepTheirSnapshotsBesideEachOtherAndBeforeWatchers() {
        Consortium consortium = busy(plan(2));
        SimNode holder = consortium.members().getFirst();
        SnapshotStore store = holder.replica().follower().snapshots();
        var fetchers = new ArrayList<Fetcher>();
        for (int i = 0; i < 12; i++) {
            List<Long> before = offered(holder);
            consortium.await("another snapshot", () -> {
                fetchers.forEach(each -> store.serve(each.height(), each.peer(), each.maySit()));
                return !offered(holder).equals(before);
            });
            if (i < 7)
                fetchers.add(
                        new Fetcher(new Peer.Node("peer-" + i), offered(holder).getLast(), i >= 5));
        }

        List<Long> spared =
                List.of(0, 1, 5, 6).stream().map(i -> fetchers.get(i).height()).toList();
        assertEquals(spared, offered(holder).subList(0, offered(holder).size() - 2));
        consortium
                .within(ofSeconds(15))
                .await("only the newest to stay", () -> offered(holder).size() == 2);
    }

    @Test
    void nodesThatDoNotKnowWhoMayReadServeNothing() {
        Consortium consortium = busy(plan(3).standbys(1));
        SimNode empty = consortium.node("standby-1");
        empty.wipe();
        advance(consortium, 300);
        var knows = new AtomicBoolean();
        consortium.members().forEach(node -> node.replica().catchup().serveOnlyWhile(knows::get));
        var blocks = watch(consortium, Blocks.class, sent -> sent.isTo(empty));
        var manifests = watch(consortium, Manifest.class, sent -> sent.isTo(empty));

        empty.start();
        consortium.runFor(ofSeconds(3));
        assertTrue(blocks.isEmpty() && manifests.isEmpty());

        knows.set(true);
        awaitCurrent(consortium, ofSeconds(10), List.of(empty));
    }

    private static List<Long> offered(SimNode node) {
        return node.replica().follower().snapshots().offers().stream()
                .map(SnapshotOffer::height)
                .toList();
    }
}
