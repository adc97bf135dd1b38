package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.held;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.FollowMessage.Pledge;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetentionTest {
    @Test
    void nothingIsDroppedUntilArchivesOfAQuorumOfBanksHaveSigned() {
        Consortium consortium = busy(plan(31).standbys(4));
        SimNode pruner = consortium.node("standby-4");
        retain(pruner, Retention.PRUNE);
        retain(consortium.node("standby-1"), Retention.ARCHIVE);
        retain(consortium.node("standby-2"), Retention.ARCHIVE);
        var forgeries = consortium.network().alter(sent -> {
            if (!(sent.message() instanceof Offer real) || real.pledge() != null) return List.of(sent.message());
            var unsigned = new Pledge(real.height(), pruner.identitySigner().sign(new byte[1]));
            return List.of(
                    sent.from().equals("standby-3")
                            ? new Offer(real.handovers(), real.newest(), real.snapshots(), unsigned)
                            : real);
        });
        consortium.runFor(ofSeconds(20));
        assertEquals(1, oldestOf(pruner));

        forgeries.end();
        retain(consortium.node("standby-3"), Retention.ARCHIVE);
        consortium.await("pruning", () -> oldestOf(pruner) > 1);
        assertTrue(oldestOf(pruner) <= pruner.replica().catchup().status().archivedHeight() + 1);
    }

    enum Breakage {
        DECLINES,
        SENDS_OTHER_BYTES,
        IS_SILENT
    }

    @ParameterizedTest
    @EnumSource
    void aPledgeCountsOnlyWhileItsArchiveShowsItsBlocks(Breakage breakage) {
        Consortium consortium = busy(plan(36).standbys(4));
        SimNode pruner = consortium.node("standby-4");
        SimNode broken = consortium.node("standby-3");
        consortium
                .nodes(Role.STANDBY)
                .forEach(node -> retain(node, node.equals(pruner) ? Retention.PRUNE : Retention.ARCHIVE));
        consortium.within(ofSeconds(30)).await("pledges", () -> archivedHeightOf(pruner) > 0);

        var fault = consortium.network().alter(sent -> {
            if (!sent.isFrom(broken) || !(sent.message() instanceof Blocks old) || old.follows())
                return List.of(sent.message());
            return switch (breakage) {
                case DECLINES -> List.of(new NoBlocks(old.first(), false));
                case SENDS_OTHER_BYTES ->
                    List.of(new Blocks(
                            old.first(), false, false, List.of(), List.of(new Bytes(new byte[9])), old.anchor()));
                case IS_SILENT -> List.of();
            };
        });
        consortium.within(ofSeconds(35)).await("the pledge to lapse", () -> archivedHeightOf(pruner) == 0);
        consortium.runFor(ofSeconds(1));
        long oldest = oldestOf(pruner);
        consortium.runFor(ofSeconds(12));
        assertEquals(oldest, oldestOf(pruner));

        fault.end();
        consortium.await("pruning", () -> oldestOf(pruner) > oldest);
    }

    private static long archivedHeightOf(SimNode node) {
        return node.replica().catchup().status().archivedHeight();
    }

    @Test
    void anOldReceiptAndAWipedGatewayAreServedFromTheArchivesAlone() {
        Consortium consortium = plan(32).standbys(3).start();
        var alice = consortium.accountHolding(100);
        var bob = consortium.accountHolding(0);
        Payment old = consortium.awaitCertificate(alice.pay(bob, 60));
        long height = old.answer().height();
        consortium.nodes(Role.STANDBY).forEach(node -> retain(node, Retention.ARCHIVE));
        consortium.members().forEach(node -> retain(node, Retention.PRUNE));
        var traffic = consortium.startTraffic(15);
        consortium
                .within(ofSeconds(60))
                .await(
                        "every member to prune",
                        () -> consortium.members().stream().allMatch(node -> oldestOf(node) > height + 100));
        traffic.stop();

        alice.bank().gateway().wipe();
        alice.bank().gateway().start();
        consortium.awaitService();
        assertEquals(height, consortium.awaitCertificate(old.retry()).answer().height());
        assertEquals(60, bob.certifiedBalance());
        assertNotNull(alice.bank()
                .awaitRead(gateway -> gateway.receipt(old.operation().id()))
                .receipt());
    }

    @Test
    void anArchiveKeepsWhatItSignedForWhateverItsSettingsSayLater() {
        Consortium consortium = busy(plan(33).standbys(1));
        consortium.nodes().forEach(node -> retain(node, Retention.ARCHIVE));
        advance(consortium, 100);
        SimNode regretful = consortium.node("standby-1");
        retain(regretful, Retention.PRUNE);
        consortium.await("pledges", () -> regretful.replica().catchup().status().archivedHeight() > 500);
        consortium.runFor(ofSeconds(3));
        assertEquals(1, oldestOf(regretful));
    }

    @Test
    void aWipedArchiveGetsEveryBlockBackFromTheOthers() {
        Consortium consortium = busy(plan(34).standbys(3));
        consortium.nodes(Role.STANDBY).forEach(node -> retain(node, Retention.ARCHIVE));
        consortium.members().forEach(node -> retain(node, Retention.PRUNE));
        consortium
                .within(ofSeconds(60))
                .await("pruning", () -> consortium.members().stream().allMatch(node -> oldestOf(node) > 300));
        SimNode archive = consortium.node("standby-1");
        archive.wipe();
        archive.start();

        awaitWholeChain(consortium, archive);
    }

    @Test
    void aWatcherKeepsOnlyATailAndStillRestartsFromItsOwnDisk() {
        Consortium consortium = busy(plan(35).watchers(1));
        SimNode watcher = consortium.node("watcher-1");
        advance(consortium, 900);
        assertTrue(oldestOf(watcher) > 400, "it holds blocks from " + oldestOf(watcher));

        long height = watcher.height();
        consortium.runFor(ofSeconds(1));
        watcher.cutPower();
        var alone = consortium.network().isolate(List.of(watcher));
        watcher.start();
        consortium.await("its own blocks", () -> watcher.height() >= height);
        alone.end();
        awaitCurrent(consortium, ofSeconds(5), List.of(watcher));
    }

    private static void retain(SimNode node, Retention retention) {
        node.configure(Stories.SETTINGS.withStorage(Stories.SETTINGS.storage().withRetention(retention, 0)));
        node.restart();
    }

    private static long oldestOf(SimNode node) {
        return held(node).isEmpty() ? 0 : held(node).getFirst().first();
    }
}
