package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.replica.storage.SnapshotStore.CHANGES_PREFIX;
import static meridian.replica.storage.SnapshotStore.PREFIX;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.busy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.replica.follower.FollowerStatus.Phase;
import meridian.replica.port.Disk;
import meridian.replica.storage.SnapshotStore;
import meridian.testkit.ledger.RandomCredits;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A ledger that is large beside its traffic stores mostly changes, and losing any of them costs only replay.
class ChangesTest {
    /// Each block is at least 50 of it.
    private static final int WORK = 1000;

    enum Mishap {
        LOST,
        EMPTIED,
        TORN,
        LAST_BYTE_FLIPPED
    }

    @Test
    void afterABlackoutEachMemberReplaysOnlyTheBlocksSinceItsLastChanges() {
        Consortium consortium = busy(plan());
        SimNode first = piledUp(consortium);
        long sinceWhole = first.height() - heightOf(files(first, PREFIX).getLast());
        long height = consortium.height();
        consortium.members().forEach(Host::cutPower);
        consortium.members().forEach(SimNode::loseOpeningBalances);

        for (SimNode member : consortium.members()) {
            long replayed = height - loadedAfterStart(consortium, member);
            assertTrue(replayed <= 2 * WORK / 50 && replayed < sinceWhole / 2, replayed + " of " + sinceWhole);
            assertFalse(store(member).hasMetDamage());
        }
        awaitCurrent(consortium, ofSeconds(10), consortium.members());
    }

    /// It loads a snapshot and its changes, or fetches the state from the others.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeComesBackWithTheWindowOfCredits(boolean isWiped) {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        var change = new Change.SwitchRules(5, consortium.height() + 50);
        var act = consortium.approved(
                new Proposal(1, Machine.START_MILLIS + consortium.now().toMillis() + 60_000, change),
                consortium.roster().banks());
        assertEquals(Optional.empty(), node.replica().membership().submit(act));
        consortium.await("the switch", () -> consortium.chain().membership().hasFifthRules());
        var credits = new RandomCredits(consortium.newDice(), 2, 8);
        for (int i = 0; i < 300; i++) {
            consortium
                    .bank(i % 2)
                    .submit(credits
                            .next(
                                    i % 2,
                                    consortium.height(),
                                    consortium.chain().membership().branch())
                            .stream()
                            .filter(each -> !each.linked())
                            .toList());
            consortium.runFor(ofMillis(10));
        }
        long height = consortium.height();
        consortium.await(
                "new changes",
                () -> store(node).pile().height() > height && store(node).pile().files() > 0);
        node.kill();
        if (isWiped) node.wipe();
        node.loseOpeningBalances();

        assertEquals(isWiped, loadedAfterStart(consortium, node) <= height);
        assertFalse(store(node).hasMetDamage());
        consortium.runFor(ofSeconds(11));
        awaitCurrent(consortium, ofSeconds(10), consortium.members());
    }

    @ParameterizedTest
    @EnumSource
    void aBadFileCostsOnlyTheReplayFromTheOneBefore(Mishap mishap) {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        node.kill();
        node.loseOpeningBalances();
        List<String> names = files(node, CHANGES_PREFIX);
        // Later changes may write over a damaged word, which then does no harm.
        int bad = names.size() - (mishap == Mishap.LOST || mishap == Mishap.EMPTIED ? 3 : 1);
        befall(mishap, folder(node), names.get(bad));

        assertEquals(heightOf(names.get(bad - 1)), loadedAfterStart(consortium, node));

        long height = consortium.height();
        consortium.await("new changes", () -> store(node).pile().height() > height);
        node.kill();
        assertTrue(loadedAfterStart(consortium, node) > height);
        assertFalse(store(node).hasMetDamage());
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST", "EMPTIED", "TORN"})
    void theWholeSnapshotBeforeStandsInWithNoMoreToReplay(Mishap mishap) {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        long newest = store(node).pile().height();
        node.kill();
        befall(mishap, folder(node), files(node, PREFIX).getLast());

        assertEquals(newest, loadedAfterStart(consortium, node));
    }

    @Test
    void aRunningNodeFindsDamageUnderItsChangesAndStoresASoundStateAgain() {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        try (Disk.File file = folder(node).open(files(node, PREFIX).getLast())) {
            file.truncate(file.size() / 8);
        }

        consortium.await("the damage to be found", store(node)::hasMetDamage);

        long height = consortium.height();
        consortium.await("new changes", () -> store(node).pile().height() > height);
        node.kill();
        assertTrue(loadedAfterStart(consortium, node) > height);
        assertFalse(store(node).hasMetDamage());
    }

    @Test
    void aPowerLossAtAnyStepOfTheWritingLeavesNoDamage() {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        for (int allowed = 100; allowed < 400; allowed += 13) {
            node.dieAfterDiskChanges(allowed, true);
            consortium.await("its death", () -> !node.isUp());
            assertTrue(loadedAfterStart(consortium, node) > 0);
            assertFalse(store(node).hasMetDamage());
        }
        awaitCurrent(consortium, ofSeconds(10), List.of(node));
    }

    @Test
    void aPeerFetchesTheStateAfterTheChangesAndNotTheOldWholeOne() {
        Consortium consortium = busy(plan().standbys(1));
        SimNode empty = consortium.node("standby-1");
        empty.wipe();
        empty.loseOpeningBalances();
        consortium
                .within(ofMinutes(2))
                .await(
                        "changes at every member",
                        () -> consortium.members().stream()
                                .allMatch(node -> store(node).pile().files() >= 3));
        long newestWhole = consortium.members().stream()
                .mapToLong(node -> heightOf(files(node, PREFIX).getLast()))
                .max()
                .orElseThrow();

        empty.start();

        consortium.await("a fetched state", () -> !store(empty).offers().isEmpty());
        assertTrue(store(empty).oldestHeight() > newestWhole);
        awaitCurrent(consortium, ofSeconds(10), List.of(empty));
    }

    @Test
    void changesStayOnlyAsLongAsTheOlderWholeSnapshot() {
        Consortium consortium = busy(plan());
        SimNode node = piledUp(consortium);
        long before = store(node).oldestHeight();
        consortium
                .within(ofMinutes(2))
                .await("another whole one", () -> store(node).oldestHeight() > before);

        assertEquals(2, files(node, PREFIX).size());
        assertEquals(heightOf(files(node, PREFIX).getFirst()), store(node).oldestHeight());
        assertTrue(
                heightOf(files(node, CHANGES_PREFIX).getFirst()) > store(node).oldestHeight());
    }

    @Test
    void beforeTheSwitchOnlyWholeSnapshotsAreStored() {
        Consortium consortium = busy(plan().rules(2));
        advance(consortium, 100);
        for (SimNode node : consortium.members()) {
            assertFalse(files(node, PREFIX).isEmpty());
            assertEquals(List.of(), files(node, "chang"));
        }
    }

    private static Simulation plan() {
        return Simulation.withSeed(1)
                .idleAccounts(20_000)
                .tuned(tuning -> tuning.with(tuning.follower().withSizes(WORK, 3, 16 << 10)));
    }

    /// A member with two whole snapshots, and several files of changes after the newer.
    private static SimNode piledUp(Consortium consortium) {
        SimNode node = consortium.members().getFirst();
        consortium
                .within(ofMinutes(2))
                .await(
                        "changes to pile up",
                        () -> store(node).pile().files() == 5
                                && files(node, PREFIX).size() == 2);
        return node;
    }

    /// The height of the snapshot that it replays from.
    private static long loadedAfterStart(Consortium consortium, SimNode node) {
        var height = new AtomicLong();
        node.start();
        consortium.await(node + " to have its state", () -> {
            height.set(store(node).pile().height());
            return node.replica().follower().status().phase() != Phase.LOADING;
        });
        return height.get();
    }

    private static void befall(Mishap mishap, Disk folder, String name) {
        try (Disk.File file = folder.open(name)) {
            switch (mishap) {
                case LOST -> folder.delete(name);
                case EMPTIED -> file.truncate(0);
                case TORN -> file.truncate(file.size() - 12);
                case LAST_BYTE_FLIPPED -> {
                    var last = ByteBuffer.allocate(1);
                    file.read(file.size() - 1, last);
                    file.write(
                            file.size() - 1,
                            last.put(0, (byte) (last.get(0) ^ 1)).clear());
                }
            }
        }
    }

    private static SnapshotStore store(SimNode node) {
        return node.replica().follower().snapshots();
    }

    private static Disk folder(SimNode node) {
        return node.disk().disk().folder(SnapshotStore.FOLDER);
    }

    private static List<String> files(SimNode node, String prefix) {
        return folder(node).list().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    private static long heightOf(String name) {
        return HexFormat.fromHexDigitsToLong(name.substring(name.indexOf('-') + 1));
    }
}
