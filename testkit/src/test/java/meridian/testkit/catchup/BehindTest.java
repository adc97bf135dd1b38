package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Query;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Question;
import meridian.replica.storage.Anchors;
import meridian.replica.storage.BlockReader;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// What a node does, and leaves undone, while it has more work than time.
class BehindTest {
    @Test
    void aMemberThatIsFarBehindTakesNoBatchesUntilItHasCaughtUp() {
        Consortium consortium = busy(plan(31));
        SimNode member = consortium.voters().getLast();
        var gateway = new Peer.Gateway(0, 1);
        var peer = new Peer.Node(consortium.voters().getFirst().name());
        var starved = consortium
                .network()
                .drop(sent -> sent.isTo(member)
                        && (sent.carries(Blocks.class)
                                || sent.carries(Manifest.class)
                                || sent.carries(ConsensusMessage.class)));

        consortium
                .within(ofSeconds(5))
                .await("it to decline batches", () -> !member.replica().wants(gateway, Lane.DATA));
        assertTrue(member.replica().wants(gateway, Lane.QUERIES));
        assertFalse(member.replica().isUrgent(peer, Lane.VOTES));
        assertTrue(member.replica().isUrgent(peer, Lane.BULK));

        starved.end();
        awaitCurrent(consortium, ofSeconds(5), List.of(member));
        // It is current while the last few blocks are still being executed.
        consortium
                .within(ofMillis(50))
                .await("it to take batches again", () -> member.replica().wants(gateway, Lane.DATA));
        assertTrue(member.replica().isUrgent(peer, Lane.VOTES));
    }

    /// A node that is far behind keeps only the last certificate of each run, and may be killed just before that.
    @Test
    void itsNewestCertificateIsFoundBelowAWholeRunOfBlocksThatHaveNone() {
        Consortium consortium = plan(35).start();
        Stories.advance(consortium, 3);
        var block = consortium.leader().replica().follower().blocks().block(1).orElseThrow();
        byte[] bare = block.withCertificate(null).encoded();
        var log = new BlockReader() {
            @Override
            public byte[] read(long height) {
                return height == 1 ? block.encoded() : bare;
            }

            @Override
            public long nextAbout(int topic, long height) {
                return height;
            }
        };

        assertEquals(
                block.certificate(),
                Anchors.newest(log, FollowMessage.MAX_RECORDS).orElseThrow());
    }

    @Test
    void aNodeToWhichEverySourceSeemsSlowAsksLessAndLessOften() {
        Consortium consortium = busy(plan(32).standbys(1));
        SimNode standby = consortium.node("standby-1");
        consortium
                .network()
                .hold(sent -> sent.isTo(standby) && (sent.carries(Blocks.class) || sent.carries(Manifest.class)));
        consortium.runFor(ofSeconds(10));

        var requests = watch(consortium, WantBlocks.class, sent -> sent.isFrom(standby));
        consortium.runFor(ofSeconds(8));
        assertFalse(requests.isEmpty());
        assertTrue(requests.size() <= 4, requests.size() + " requests");
    }

    @Test
    void onlyTheLastOfAGatewaysRepeatedQuestionsIsSearchedFor() {
        Consortium consortium = plan(33).start();
        consortium.accountHolding(100);
        SimNode member = consortium.members().getFirst();
        consortium.runFor(ofMillis(500));

        var replies = watch(consortium, Reply.class, sent -> ((Reply) sent.message()).id() >= 1000);

        member.holdUp("history", ofMillis(300));
        List<Query> repeats = LongStream.range(1000, 1020)
                .mapToObj(id -> new Query(id, 1, new Question.Chain(0, 0)))
                .toList();
        var asked = new AtomicBoolean();
        consortium
                .network()
                .alter(sent -> sent.isFrom(consortium.bank(0).gateway()) && sent.isTo(member) && !asked.getAndSet(true)
                        ? repeats
                        : List.of(sent.message()));
        consortium.bank(0).account(0).pay(consortium.bank(0).account(7), 1);
        consortium.runFor(ofSeconds(1));

        assertEquals(
                List.of(1000L, 1019L),
                replies.stream().map(sent -> ((Reply) sent.message()).id()).toList());
    }

    @Test
    void executionWaitsForABlockLogThatHasHung() {
        Consortium consortium =
                busy(plan(34).tuned(tuning -> tuning.with(Stories.SETTINGS.withSizes(5_000, 0, 1 << 10))));
        SimNode member = consortium.voters().getLast();
        member.holdUp("storage", ofSeconds(6));
        consortium.runFor(ofSeconds(4));
        long height = member.height();

        consortium.runFor(ofSeconds(1));
        assertEquals(height, member.height());
        awaitCurrent(consortium, ofSeconds(10), List.of(member));
    }
}
