package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.replica.follower.FollowerListener;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.adversary.Boaster;
import meridian.testkit.adversary.Trickler;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Envelope;
import org.junit.jupiter.api.Test;

class RelayTest {
    @Test
    void membersSendNoBlocksToWatchersWhileAStandbyIsUp() {
        Consortium consortium = busy(plan(1).standbys(2).watchers(14));
        consortium.runFor(ofSeconds(8));
        var fromMembers = watch(consortium, Blocks.class, sent -> sent.from().startsWith("core"));
        advance(consortium, 200);

        awaitCurrent(consortium, ofSeconds(1), consortium.nodes());
        assertFalse(fromMembers.isEmpty());
        assertTrue(fromMembers.stream().allMatch(sent -> sent.to().startsWith("standby")));
    }

    @Test
    void watchersFindTheChainWhenEveryStandbyAndMostOfThemAreFrozen() {
        Consortium consortium = busy(plan(2).standbys(2).watchers(16));
        List<SimNode> watchers = consortium.nodes(Role.WATCHER);
        consortium.nodes(Role.STANDBY).forEach(SimNode::pause);
        watchers.subList(0, 10).forEach(SimNode::pause);
        consortium.runFor(ofSeconds(5));
        awaitCurrent(consortium, ofSeconds(2), watchers.subList(10, 16));

        consortium.startAll();
        awaitCurrent(consortium, ofSeconds(10), consortium.nodes());
    }

    @Test
    void aFrozenFollowerIsSentAtMostTheOneAnswerThatItAskedFor() {
        Consortium consortium = busy(plan(3).standbys(1));
        advance(consortium, 50);
        SimNode standby = consortium.node("standby-1");
        standby.pause();
        var sent = watch(consortium, Blocks.class, envelope -> envelope.isTo(standby));
        advance(consortium, 300);

        assertTrue(sent.size() <= 1, sent.size() + " messages were queued for it");
    }

    @Test
    void oneRepeatedAnswerDoesNotHaveEveryLaterBlockSentTwice() {
        Consortium consortium = busy(plan(3).standbys(1).watchers(1));
        SimNode watcher = consortium.node("watcher-1");
        advance(consortium, 50);
        watcher.pause();
        advance(consortium, 250);
        var firsts = new ArrayList<Long>();
        consortium.network().delay(envelope -> envelope.isTo(watcher), ofMillis(20));
        consortium.network().alter(envelope -> {
            if (!envelope.isTo(watcher) || !(envelope.message() instanceof Blocks blocks))
                return List.of(envelope.message());
            firsts.add(blocks.first());
            return firsts.size() == 1 ? List.of(blocks, blocks) : List.of(blocks);
        });
        consortium.startAll();
        awaitCurrent(consortium, ofSeconds(5), List.of(watcher));

        assertTrue(firsts.size() > 5);
        assertEquals(firsts.stream().distinct().toList(), firsts);
    }

    @Test
    void aFollowerLeavesASourceThatTricklesAndReturnsToItsParentLater() {
        Consortium consortium = busy(plan(4).standbys(2).watchers(1));
        SimNode parent = consortium.node("standby-1");
        SimNode watcher = consortium.node("watcher-1");
        consortium.await("the usual source", () -> parent.name().equals(sourceOf(watcher)));

        parent.corrupt(new Trickler(ofMillis(900)));
        consortium.within(ofSeconds(4)).await("another source", () -> "standby-2".equals(sourceOf(watcher)));
        awaitCurrent(consortium, ofSeconds(1), List.of(watcher));

        parent.reform();
        consortium
                .within(ofSeconds(10))
                .await("the usual source", () -> parent.name().equals(sourceOf(watcher)));
    }

    @Test
    void blocksWithAnyByteChangedOrInAnotherPlaceAreNeverExecuted() {
        Consortium consortium = busy(plan(5).standbys(1));
        SimNode standby = consortium.node("standby-1");
        var dice = consortium.newDice();
        var tampering = consortium.network().alter(envelope -> {
            if (!(envelope.message() instanceof Blocks real) || dice.chance(0.5)) return List.of(envelope.message());
            var records = new ArrayList<>(real.records());
            int index = dice.nextInt(records.size());
            byte[] changed = records.get(dice.chance(0.2) ? 0 : index).array().clone();
            changed[dice.nextInt(changed.length)] ^= (byte) (1 << dice.nextInt(8));
            records.set(index, new Bytes(changed));
            return List.of(new Blocks(real.first(), real.follows(), false, real.handovers(), records, real.anchor()));
        });
        consortium.runFor(ofSeconds(40));
        tampering.end();

        awaitCurrent(consortium, ofSeconds(15), List.of(standby));
    }

    @Test
    void aFollowerLeavesASourceThatStripsTheCertificatesFromTrueBlocks() {
        Consortium consortium = busy(plan(10).standbys(1));
        SimNode standby = consortium.node("standby-1");
        consortium.await("the usual source", () -> "core-1".equals(sourceOf(standby)));
        consortium.network().alter(sent -> {
            if (!sent.from().equals("core-1") || !(sent.message() instanceof Blocks real))
                return List.of(sent.message());
            var stripped = real.records().stream()
                    .map(record -> new Bytes(StoredBlock.decode(record.array())
                            .withCertificate(null)
                            .encoded()))
                    .toList();
            return List.of(new Blocks(real.first(), true, true, real.handovers(), stripped, real.anchor()));
        });

        consortium
                .within(ofSeconds(2))
                .await("another source", () -> sourceOf(standby).matches("core-[234]"));
    }

    @Test
    void aPeerThatClaimsAHugeHeightOrAFalseSnapshotMisleadsNobody() {
        Consortium consortium = busy(plan(6).standbys(2));
        SimNode returning = consortium.node("standby-2");
        returning.wipe();
        consortium.node("standby-1").corrupt(new Boaster());
        advance(consortium, 400);
        returning.start();

        awaitCurrent(consortium, ofSeconds(8), List.of(returning));
        assertTrue(returning.replica().catchup().status().targetHeight() <= consortium.height());
    }

    @Test
    void aMemberThatGetsOneBlockFromOrderingAndFromAPeerExecutesItOnce() {
        Consortium consortium = busy(plan(7));
        SimNode member = consortium.voters().getLast();
        var fetched = watch(consortium, Blocks.class, envelope -> envelope.isTo(member));
        var executed = new ArrayList<Long>();
        member.replica().follower().listen(new FollowerListener() {
            @Override
            public void executed(ExecutedBlock block) {
                executed.add(block.commit().height());
            }
        });
        var votes = watch(consortium, Voted.class, envelope -> envelope.isFrom(member));
        for (int round = 0; round < 20; round++) {
            var late = consortium.network().hold(sent -> sent.isTo(member) && isOrdering(sent.message()));
            consortium.runFor(ofMillis(150 + 40L * round));
            late.end();
            consortium.runFor(ofMillis(200));
        }
        fetchWhatItHasVotedFor(consortium, member);

        awaitCurrent(consortium, ofSeconds(2), List.of(member));
        assertEquals(
                LongStream.rangeClosed(executed.getFirst(), member.height())
                        .boxed()
                        .toList(),
                executed);
        assertTrue(
                fetched.stream().anyMatch(blocks -> votes.stream().anyMatch(vote -> isForOneOf(vote, blocks))),
                "no height came both ways");
        assertEquals(1, Stories.held(member).size());
    }

    @Test
    void followersThatSleptThroughFiveEpochsFindTheCommitteeInOffice() {
        Consortium consortium = busy(plan(8).standbys(2).watchers(1));
        List<SimNode> sleepers = List.of(consortium.node("standby-2"), consortium.node("watcher-1"));
        sleepers.forEach(SimNode::kill);
        for (int swap = 0; swap < 5; swap++) {
            SimNode member = consortium.voters().getFirst();
            member.kill();
            consortium.awaitNextCommittee();
            member.start();
            consortium.awaitCaughtUp(member);
        }
        sleepers.forEach(SimNode::start);

        awaitCurrent(consortium, ofSeconds(10), sleepers);
        for (SimNode node : sleepers) {
            assertEquals(
                    consortium.committee(), node.replica().follower().epochs().current());
        }
    }

    @Test
    void aNodeOnAnOldDiskAnswersNothingUntilItHasCaughtUp() {
        Consortium consortium = busy(plan(9).standbys(1));
        SimNode standby = consortium.node("standby-1");
        advance(consortium, 100);
        var old = standby.disk().copy();
        consortium.runFor(ofSeconds(6));
        standby.restore(old);
        var cut = consortium.network().drop(sent -> sent.isTo(standby) && sent.carries(FollowMessage.Blocks.class));
        var noChunks = consortium.network().drop(sent -> sent.carries(FollowMessage.Chunk.class));
        var answers = watch(consortium, ClientMessage.Reply.class, sent -> sent.isFrom(standby));
        standby.start();
        for (int read = 0; read < 20; read++) {
            assertNotEquals(0, consortium.bank(0).account(0).certifiedBalance());
            consortium.runFor(ofMillis(250));
        }
        assertEquals(List.of(), answers);

        cut.end();
        noChunks.end();
        awaitCurrent(consortium, ofSeconds(10), List.of(standby));
    }

    /// Its request for blocks is answered only after it has voted on later ones, so the answer holds those too.
    private static void fetchWhatItHasVotedFor(Consortium consortium, SimNode member) {
        Predicate<Envelope> isRequest = sent -> sent.isFrom(member) && sent.carries(FollowMessage.WantBlocks.class);
        var requests = new ArrayList<Envelope>();
        var unanswered = consortium.network().hold(sent -> isRequest.test(sent) && requests.add(sent));
        var late = consortium.network().hold(sent -> sent.isTo(member) && isOrdering(sent.message()));
        consortium.await("its request", () -> !requests.isEmpty());
        late.end();
        long height = consortium.height();
        var votes = watch(
                consortium,
                Voted.class,
                sent -> sent.isFrom(member)
                        && ((Voted) sent.message()).vote().statement().height() > height);
        consortium.await("its vote", () -> !votes.isEmpty());
        advance(consortium, 3);
        unanswered.end();
        consortium.runFor(ofMillis(200));
    }

    private static boolean isOrdering(Message message) {
        return message instanceof ConsensusMessage
                && !(message instanceof ConsensusMessage.Committed || message instanceof ConsensusMessage.Heartbeat);
    }

    private static String sourceOf(SimNode node) {
        return String.valueOf(node.replica().catchup().status().source());
    }

    private static boolean isForOneOf(Envelope vote, Envelope fetched) {
        var blocks = (Blocks) fetched.message();
        long offset =
                vote.message() instanceof Voted(var signed) ? signed.statement().height() - blocks.first() : -1;
        return offset >= 0 && offset < blocks.records().size();
    }
}
