package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.replica.archive.ArchiveStatus;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.SimBucket.Fault;
import org.junit.jupiter.api.Test;

/// Whole nodes whose old blocks are in object stores.
class ArchiveTest {
    @Test
    void anOldReceiptAFeedAndAWipedGatewayAreServedFromTheStoresAlone() {
        Consortium consortium = withBuckets(plan(41));
        var alice = consortium.accountHolding(100);
        var bob = consortium.accountHolding(0);
        Payment old = consortium.awaitCertificate(alice.pay(bob, 60));
        long height = old.answer().height();
        var traffic = consortium.startTraffic(15);
        awaitUploads(consortium, consortium.nodes(), height + 100);
        traffic.stop();

        alice.bank().gateway().wipe();
        alice.bank().gateway().start();
        consortium.awaitService();

        assertEquals(height, consortium.awaitCertificate(old.retry()).answer().height());
        assertEquals(60, bob.certifiedBalance());
        assertNotNull(alice.bank()
                .awaitRead(gateway -> gateway.receipt(old.operation().id()))
                .receipt());
        assertNotNull(bob.bank().awaitRead(gateway -> gateway.feed(1)));
    }

    @Test
    void noFaultOfEveryStoreAtOnceDelaysAPaymentOrLosesABlock() {
        Consortium consortium = withBuckets(plan(42));
        var traffic = consortium.startTraffic(15);
        awaitUploads(consortium, consortium.nodes(), 50);
        SimBank bank = consortium.bank(0);
        // The longest wait grows with the time that is watched, so the calm lasts as long as the faults will.
        Duration calmFrom = consortium.now();
        consortium.runFor(ofSeconds(24));
        Duration calm = traffic.waitAt(1, bank, calmFrom, consortium.now().minusSeconds(1));
        Duration from = consortium.now();

        for (Fault fault : List.of(Fault.FORGETFUL, Fault.FULL, Fault.LYING, Fault.DOWN, Fault.SLOW, Fault.SILENT)) {
            consortium.nodes().forEach(node -> bucketOf(node).suffer(fault));
            // Readers of old blocks keep every node waiting for its store.
            for (int second = 0; second < 4; second++) {
                for (SimNode node : consortium.nodes())
                    node.replica()
                            .follower()
                            .withChain(1, chain -> chain.blocks().read(1, 50, Integer.MAX_VALUE));
                consortium.runFor(ofSeconds(1));
            }
            if (fault == Fault.DOWN) assertFailing(storageOf(consortium.leader()));
        }
        Duration troubled = traffic.waitAt(1, bank, from, consortium.now().minusSeconds(1));
        assertTrue(troubled.compareTo(calm.multipliedBy(3).dividedBy(2)) < 0, troubled + " against " + calm);
        assertTrue(troubled.toNanos() <= 14_700_000, troubled::toString);

        traffic.stop();
        consortium.nodes().forEach(node -> bucketOf(node).suffer(Fault.NONE));
        for (SimNode node : consortium.nodes()) {
            awaitWholeChain(consortium, node);
            consortium
                    .within(ofSeconds(60))
                    .await("an empty disk", () -> storageOf(node).sealedBytes() == 0);
            consortium.await("the alarm to end", () -> storageOf(node).storeFailure() == null);
        }
    }

    @Test
    void aWipedArchiveTakesItsBlocksBackFromItsOwnStoreAndRepairsThemFromPeers() {
        Consortium consortium = withBuckets(plan(43).standbys(1));
        consortium.startTraffic(15);
        SimNode archive = consortium.node("standby-1");
        awaitUploads(consortium, List.of(archive), 200);
        var asked = watch(
                consortium,
                WantBlocks.class,
                sent -> sent.from().equals(archive.name())
                        && sent.message() instanceof WantBlocks want
                        && !want.follows()
                        && want.first() < 150);

        archive.wipe();
        archive.loseOpeningBalances();
        archive.start();
        awaitWholeChain(consortium, archive);
        assertEquals(List.of(), asked);

        bucketOf(archive).objects().pollFirstEntry();
        consortium.within(ofSeconds(60)).await("a peer to be asked", () -> !asked.isEmpty());
        awaitWholeChain(consortium, archive);
        consortium.await(
                "the repair to be stored",
                () -> bucketOf(archive).objects().firstKey().contains("/0000000000000001-"));
        assertEquals(1, archive.replica().follower().blocks().holdings().damageCount());
    }

    @Test
    void aNodeWithoutAStoreSealsInItsOwnFolderAndSaysHowLongThatLasts() {
        Consortium consortium = busy(plan(44));
        SimNode node = consortium.leader();
        advance(consortium, 500);
        ArchiveStatus storage = storageOf(node);
        assertTrue(storage.sealedBytes() > 0 && storage.storedBytes() == 0, storage.toString());
        assertFalse(storage.isFlat());
        assertNull(storage.storeFailure());
        long seconds = consortium.now().toSeconds();
        long added = storage.growthBytesPerSecond() * seconds;
        assertTrue(added > storage.sealedBytes() && added < storage.localBytes(), storage + " after " + seconds);
        assertEquals(storage.freeBytes() / storage.growthBytesPerSecond(), storage.secondsLeft());
    }

    private static void assertFailing(ArchiveStatus storage) {
        assertEquals("the bucket refused the connection", storage.storeFailure());
        assertFalse(storage.isFlat());
        assertTrue(storage.sealedBytes() > 0, storage.toString());
    }

    private static Consortium withBuckets(Simulation plan) {
        Consortium consortium = plan.found();
        consortium.nodes().forEach(node -> node.useBucket(new SimBucket(consortium.newDice())));
        consortium.startAll();
        consortium.awaitService();
        return consortium;
    }

    /// Until the blocks up to this height are in the nodes' stores, and neither in their logs nor on their disks.
    private static void awaitUploads(Consortium consortium, List<SimNode> nodes, long height) {
        consortium
                .within(ofSeconds(60))
                .await("uploads", () -> nodes.stream().allMatch(node -> hasUploaded(node, height)));
    }

    private static boolean hasUploaded(SimNode node, long height) {
        ArchiveStatus storage = storageOf(node);
        return storage.storedBytes() > 0
                && storage.sealedBytes() == 0
                && node.replica().follower().blocks().log().ranges().getFirst().first() > height;
    }

    private static ArchiveStatus storageOf(SimNode node) {
        return node.replica().catchup().status().storage();
    }

    private static SimBucket bucketOf(SimNode node) {
        return requireNonNull(node.bucket());
    }
}
