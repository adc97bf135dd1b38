package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.Stories.awaitCurrent;
import static meridian.testkit.catchup.Stories.awaitWholeChain;
import static meridian.testkit.catchup.Stories.busy;
import static meridian.testkit.catchup.Stories.plan;
import static meridian.testkit.catchup.Stories.watch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Chunk;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.NoSnapshot;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.FollowMessage.Probe;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.message.FollowMessage.WantManifest;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Liars against a node that is catching up.
class CatchupLiarTest {
    /// Listing the feed entries of a block that closes the day takes a buffer for each bank.
    @Test
    void oneSmallBackfillAnswerCannotExhaustTheHeap() {
        Consortium consortium =
                busy(Simulation.withSeed(11).cores(7).standbys(2).banks(3));
        SimNode victim = emptied(consortium, "standby-2", 400);
        var forgeries = new ArrayList<Bytes>();
        consortium.node("standby-1").corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                if (!(message instanceof Blocks real) || real.follows()) {
                    hands.send(to, message);
                    return;
                }
                StoredBlock first = StoredBlock.decode(real.records().getFirst().array());
                forgeries.add(new Bytes(closingTheDayForCountlessBanks(first).encoded()));
                hands.send(to, withRecords(real, List.of(forgeries.getLast())));
            }
        });
        victim.start();

        awaitWholeChain(consortium, victim);
        assertFalse(forgeries.isEmpty());
    }

    /// No certificate covers a manifest's chunk level, and under another level every honest chunk fails its check.
    @Test
    void aManifestWithAnotherChunkLevelDoesNotStarveATransfer() {
        Consortium consortium =
                Simulation.withSeed(12).cores(7).standbys(3).banks(3).start();
        SimNode liar = consortium.node("standby-1");
        liar.configure(liar.settings().withSizes(5_000, 0, 16 << 10));
        liar.restart();
        SimBank bank = consortium.bank(0);
        List<? extends Operation> openings = LongStream.range(100, 2100)
                .mapToObj(number -> new Operation.AccountChange(Kind.OPEN, bank.newId(), new AccountId(0, number)))
                .toList();
        consortium.within(ofSeconds(10)).awaitAnswers(bank.submit(openings));
        consortium.startTraffic(5);
        SimNode victim = emptied(consortium, "standby-3", 500);
        liar.corrupt(new SendsOneChunk());
        var asked = watch(consortium, WantManifest.class, sent -> sent.isTo(liar));
        victim.start();

        consortium.within(ofSeconds(2)).await("the state", () -> victim.height() > 0);
        assertFalse(asked.isEmpty());
    }

    @Test
    void watchersThatDenyHavingBlocksCannotMakeAnotherSkipThem() {
        Consortium consortium = busy(plan(13).watchers(5));
        SimNode victim = consortium.node("watcher-5");
        victim.kill();
        // No backlog of this test is then worth a transfer by itself.
        victim.configure(victim.settings().withSizes(1_000_000, 0, 16 << 10));
        advance(consortium, 700);
        for (SimNode liar : consortium.nodes(Role.WATCHER).subList(0, 4)) liar.corrupt(new DeniesBlocks());
        var denials = watch(consortium, NoBlocks.class, sent -> sent.isTo(victim));
        var transfers = watch(consortium, WantManifest.class, sent -> sent.isFrom(victim));
        var slowMembers = consortium
                .network()
                .drop(sent -> sent.isTo(victim) && sent.from().startsWith("core") && sent.carries(Blocks.class));
        victim.start();
        consortium.runFor(ofSeconds(4));
        slowMembers.end();

        awaitCurrent(consortium, ofSeconds(10), List.of(victim));
        assertTrue(denials.stream().map(sent -> sent.from()).distinct().count() >= 3);
        assertEquals(List.of(), transfers);
    }

    @Test
    void watchersThatOfferAStateAndNeverSendItDoNotHoldUpATransfer() {
        Consortium consortium = busy(plan(14).watchers(6));
        SimNode victim = emptied(consortium, "watcher-6", 300);
        for (SimNode liar : consortium.nodes(Role.WATCHER).subList(0, 5)) {
            liar.corrupt(new EchoesOffers(consortium.node("core-1")));
        }
        victim.start();

        consortium.within(ofSeconds(5)).await("the state", () -> victim.height() > 0);
    }

    @Test
    void aPeerThatSendsOldBlocksOneAtATimeIsLeft() {
        Consortium consortium = busy(plan(15).standbys(2));
        SimNode victim = emptied(consortium, "standby-2", 300);
        consortium.node("standby-1").corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                hands.after(
                        ofMillis(message instanceof Blocks old && !old.follows() ? 400 : 0),
                        () -> hands.send(to, message));
            }
        });
        consortium
                .network()
                .alter(sent -> List.of(
                        sent.to().equals("standby-1") && sent.message() instanceof WantBlocks want && !want.follows()
                                ? new WantBlocks(want.epoch(), want.first(), want.first())
                                : sent.message()));
        victim.start();

        consortium.within(ofSeconds(10)).await("every block", () -> {
            return victim.replica().follower().blocks().holdings().completeHeight() >= 300;
        });
    }

    @Test
    void aFloodOfProbesEarnsFewOffers() {
        Consortium consortium = plan(16).watchers(1).start();
        SimNode flooder = consortium.node("watcher-1");
        SimNode member = consortium.node("core-1");
        var offers = watch(consortium, Offer.class, sent -> sent.isFrom(member) && sent.isTo(flooder));
        flooder.corrupt(new Adversary() {
            @Override
            public void start(Hands hands) {
                hands.every(ofMillis(1), () -> hands.send(member.peer(), new Probe(1)));
            }
        });

        consortium.runFor(ofSeconds(1));
        assertTrue(!offers.isEmpty() && offers.size() < 40, offers.size() + " offers");
    }

    private static SimNode emptied(Consortium consortium, String name, int blocksMissed) {
        SimNode node = consortium.node(name);
        node.wipe();
        node.loseOpeningBalances();
        advance(consortium, blocksMissed);
        return node;
    }

    private static Blocks withRecords(Blocks real, List<Bytes> records) {
        return new Blocks(real.first(), false, false, real.handovers(), records, real.anchor());
    }

    private static StoredBlock closingTheDayForCountlessBanks(StoredBlock real) {
        BlockResults results = real.results();
        ResultsSummary trueSummary = results.summary();
        var summary = new ResultsSummary(
                trueSummary.batches(),
                trueSummary.feeds(),
                new TreeRoot(Integer.MAX_VALUE, trueSummary.bankNames().hash()));
        Commit was = results.commit();
        var commit = new Commit(
                was.epoch(),
                was.height(),
                was.timeMillis(),
                was.block(),
                summary.root(),
                was.stateRoot(),
                was.historyRoot(),
                null);
        Effects effects = results.feeds().effects();
        var feeds = new FeedResults(
                new Effects(effects.balances(), effects.expired(), 1, List.of()),
                results.feeds().extended());
        return new StoredBlock(
                real.block(), new BlockResults(commit, results.history(), summary, results.batches(), feeds), null);
    }

    /// Sends one true chunk of each state, and declines the other requests just before they would time out.
    private static final class SendsOneChunk implements Adversary {
        private final Set<Long> heights = new HashSet<>();

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Chunk chunk) || heights.add(chunk.height())) hands.send(to, message);
            else hands.after(ofMillis(1500), () -> hands.send(to, new NoSnapshot(chunk.height())));
        }
    }

    private static final class DeniesBlocks implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            hands.send(to, message instanceof Blocks blocks ? new NoBlocks(blocks.first(), false) : message);
        }
    }

    /// Offers whatever states a member holds, and answers no request for them.
    private record EchoesOffers(SimNode member) implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Offer own) {
                hands.send(
                        to,
                        new Offer(
                                own.handovers(),
                                own.newest(),
                                member.replica().follower().snapshots().offers(),
                                null));
            } else if (!(message instanceof Chunk || message instanceof NoSnapshot || message instanceof Manifest)) {
                hands.send(to, message);
            }
        }
    }
}
