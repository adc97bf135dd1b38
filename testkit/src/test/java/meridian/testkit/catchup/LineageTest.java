package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.FollowMessage.Trace;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.replica.audit.Alarm;
import meridian.replica.catchup.CatchupStatus;
import meridian.replica.port.Disk;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node with a disk of another branch is offered a state. The skipped blocks never come, as for a node that prunes.
class LineageTest {
    private static final String MEMBER = "core-3";
    private static final String STANDBY = "standby-3";

    private final Consortium consortium = busy(plan(22).standbys(3));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeDoesNotTakeAStateOfAnotherBranch(boolean hasOnlyItsCommit) {
        SimNode misled = misled(hasOnlyItsCommit ? MEMBER : STANDBY, hasOnlyItsCommit);
        misled.start();
        consortium.await("the alarm", () -> alarmOf(misled) != null);
        assertNotNull(misled.replica().follower().status().divergence());
        assertTrue(misled.height() < 200);
    }

    /// In a standstill a member goes ahead, since the quorum may need it: see docs/limits.md.
    @Test
    void aCheckThatNobodyCouldAnswerOutlivesARestart() {
        SimNode misled = misled(MEMBER, false);
        var unanswered = consortium.network().alter(LineageTest::withoutTraces);
        misled.start();
        takeUnproved(consortium, misled);
        misled.cutPower();
        misled.start();
        consortium.runFor(ofSeconds(1));
        assertNull(alarmOf(misled));
        unanswered.end();
        consortium.await("the alarm", () -> alarmOf(misled) != null);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMBER, STANDBY})
    void norDoesItWhileNoPeerCanTraceItsBlocks(String name) {
        SimNode misled = misled(name, false);
        consortium.network().alter(LineageTest::withoutTraces);
        misled.start();
        assertTrue(
                !consortium.runUntil(ofSeconds(5), () -> misled.height() > 200), "it took the state of another branch");
    }

    @Test
    void norDoesANodeWithoutASeatWhileTheLedgerStandsStillToo() {
        SimNode misled = misled(STANDBY, false);
        consortium.network().alter(LineageTest::withoutTraces);
        var _ = showAStandstill(consortium, misled);
        misled.start();
        boolean took = consortium.runUntil(ofSeconds(5), () -> misled.height() > 200);
        assertFalse(took, "it took the state of another branch");
    }

    @Test
    void anHonestNodeThatHasWaitedGoesOnOnceAPeerCanTraceThem() {
        SimNode late = consortium.node("standby-3");
        advance(consortium, 30);
        late.kill();
        advance(consortium, 1500);
        var unanswered = consortium.network().alter(LineageTest::withoutTraces);
        consortium.network().drop(sent -> sent.isTo(late) && sent.carries(Blocks.class));
        late.start();
        assertFalse(consortium.runUntil(ofSeconds(5), () -> late.height() > 200));
        unanswered.end();
        consortium.within(ofSeconds(3)).await("the state", () -> late.height() > 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfThatPeerJoinedWhileItWasAwayOrWaited(boolean joinsAfterTheFetchedState) {
        SimNode late = consortium.node(STANDBY);
        advance(consortium, 30);
        late.kill();
        List<SimNode> founders = List.copyOf(consortium.nodes());
        consortium
                .network()
                .alter(sent ->
                        founders.stream().anyMatch(sent::isFrom) ? withoutTraces(sent) : List.of(sent.message()));
        consortium.network().drop(sent -> sent.isTo(late) && sent.carries(Blocks.class));
        if (!joinsAfterTheFetchedState) admitAnArchive();
        advance(consortium, 1500);
        late.start();
        if (joinsAfterTheFetchedState) {
            consortium.await("the whole download", () -> {
                CatchupStatus.Transfer transfer =
                        late.replica().catchup().status().transfer();
                return transfer != null && transfer.awaitsProof();
            });
            admitAnArchive();
        }
        consortium.within(ofSeconds(30)).await("the state", () -> late.height() > 200);
    }

    private void admitAnArchive() {
        SimNode archive = Stories.admit(consortium, Role.STANDBY);
        archive.start();
        Stories.awaitWholeChain(consortium, archive);
    }

    /// Shows a member a ledger that stands still, so that it takes a state that nobody has proved to it.
    static void takeUnproved(Consortium consortium, SimNode node) {
        Interference still = showAStandstill(consortium, node);
        consortium.within(ofSeconds(5)).await("the state", () -> node.height() > 200);
        still.end();
    }

    private static Interference showAStandstill(Consortium consortium, SimNode node) {
        var first = new ArrayList<Offer>();
        return consortium.network().alter(sent -> {
            if (!sent.isTo(node)) return List.of(sent.message());
            if (!(sent.message() instanceof Offer offer))
                return sent.message() instanceof FollowMessage ? List.of(sent.message()) : List.of();
            if (first.isEmpty()) first.add(offer);
            return List.of(new Offer(offer.handovers(), first.getFirst().newest(), offer.snapshots(), null));
        });
    }

    /// As if every peer had dropped the old blocks.
    static List<Message> withoutTraces(Envelope sent) {
        return List.of(
                sent.message() instanceof Trace trace
                        ? new Trace(trace.height(), trace.laterHeight(), null)
                        : sent.message());
    }

    private SimNode misled(String name, boolean hasOnlyItsCommit) {
        Consortium branch = plan(22).standbys(3).start();
        branch.startTraffic(40);
        advance(branch, 30);
        branch.awaitCaughtUp(branch.node(name));
        branch.runFor(ofSeconds(1).dividedBy(2));
        Volume disk = branch.node(name).disk().copy();
        for (String lost : hasOnlyItsCommit ? List.of("blocks", "block-index", "snapshots") : List.<String>of()) {
            Disk folder = disk.disk().folder(lost);
            folder.list().forEach(folder::delete);
            folder.sync();
        }
        SimNode misled = consortium.node(name);
        misled.wipe();
        advance(consortium, 300);
        consortium.nodes().forEach(node -> consortium.checker().distrust(node.name()));
        // The others must not see the fork and halt.
        consortium
                .network()
                .drop(sent ->
                        sent.carries(EvidenceMessage.class) || (sent.isFrom(misled) && sent.carries(Offer.class)));
        misled.restore(disk);
        consortium
                .network()
                .drop(sent -> sent.isTo(misled) && (sent.carries(Blocks.class) || sent.carries(RestartAnswer.class)));
        return misled;
    }

    private static @Nullable Alarm alarmOf(SimNode node) {
        return node.replica().accountability().report().alarm();
    }
}
