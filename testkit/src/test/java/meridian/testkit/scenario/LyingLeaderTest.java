package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Message;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Censor;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// Leaders that do harm without signing anything that proves it.
@ParameterizedClass(name = "turns: {0}")
@ValueSource(booleans = {true, false})
class LyingLeaderTest {
    private final Consortium consortium;
    private final SimNode liar;

    LyingLeaderTest(boolean turns) {
        consortium = Simulation.withSeed(1)
                .cores(7)
                .sites(4)
                .banks(3)
                .tuned(turns ? UnaryOperator.identity() : Tuning::withoutTurns)
                .start();
        liar = consortium.leader();
    }

    @Test
    void aLeaderThatRationsOneBankIsLeft() {
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks(), 100);
        int victim = consortium.bank(1).index();
        var backlog = new TreeMap<Long, Message>();
        var arrivals = new AtomicInteger();
        consortium.network().drop(sent -> sent.isTo(liar) && sent.carries(RelayedBatch.class));
        consortium.network().alter(sent -> {
            if (!sent.isTo(liar) || !(sent.message() instanceof Submit(var batch)) || batch.bank() != victim)
                return List.of(sent.message());
            backlog.put(batch.header().sequence(), sent.message());
            return arrivals.getAndIncrement() % 2 == 0
                    ? List.of(backlog.pollFirstEntry().getValue())
                    : List.of();
        });

        consortium.runFor(ofSeconds(5));

        assertNotEquals(liar, consortium.leader());
    }

    @Test
    void aLeaderThatProposesOnlyOldHeightsIsLeft() {
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks(), 100);
        consortium.runFor(ofSeconds(1));
        traffic.stop();
        SimNode next = consortium.members().get(1);
        next.corrupt(new Antiquary());
        liar.restart();

        consortium.runFor(ofSeconds(2));

        assertEquals(3, consortium.view());
        assertServes(consortium);
    }

    /// Its bank's batches reach the voters two proposals late.
    @Test
    void aCensorWhoseNewestBlockIsNeverWholeIsLeft() {
        int accomplice = consortium.bank(0).index();
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks().subList(0, 2), 500);
        var unrevealed = new HashMap<Long, List<Hash>>();
        var batches = new HashMap<Hash, Batch>();
        consortium.network().alter(sent -> {
            if (sent.message() instanceof Submit(var batch) && batch.bank() == accomplice) {
                batches.put(batch.hash(), batch);
                if (!sent.isTo(liar)) return List.of();
            }
            if (!sent.isFrom(liar) || !(sent.message() instanceof Proposal proposal)) return List.of(sent.message());
            unrevealed.put(proposal.header().height(), proposal.header().batches());
            var messages = new ArrayList<Message>(List.of(proposal));
            Stream.ofNullable(unrevealed.get(proposal.header().height() - 2))
                    .flatMap(List::stream)
                    .filter(batches::containsKey)
                    .forEach(hash -> messages.add(new RelayedBatch(requireNonNull(batches.get(hash)))));
            return messages;
        });
        consortium.network().drop(sent -> sent.carries(WantBatches.class) && consortium.view() == 1);
        consortium.runFor(ofMillis(200));
        assertEquals(liar, consortium.leader());
        liar.corrupt(new Censor(consortium.bank(1).index()));

        consortium.runFor(ofSeconds(1));

        assertNotEquals(liar, consortium.leader());
    }

    @Test
    void inventedAncestorsAreNotKept() {
        var inventor = new Inventor();
        liar.corrupt(inventor);

        consortium.runFor(ofSeconds(3));

        assertServes(consortium);
        assertEquals(List.of(), inventor.shownBack);
    }

    /// Proposes a block for one finalized height after another.
    private static final class Antiquary implements Adversary {
        private long height;

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (height > 0 && message instanceof Heartbeat heartbeat && heartbeat.suspects()) return;
            if (!(message instanceof Proposal real)) {
                hands.send(to, message);
            } else if (height == 0) {
                height = 1;
                hands.every(ofMillis(50), () -> {
                    Proposal old = forge(real, height++, Hash.ZERO, hands);
                    hands.roster()
                            .committee()
                            .members()
                            .forEach(member -> hands.send(new Peer.Node(member.name()), old));
                });
            }
        }
    }

    private static Proposal forge(Proposal real, long height, Hash parent, Hands hands) {
        BlockHeader like = real.header();
        return hands.propose(
                real.signed(),
                new BlockHeader(
                        1, like.view(), height, parent, like.timeMillis(), List.of(), List.of(), like.descent()));
    }

    /// Proposes a block on a long chain of headers from far in the future, feeds that chain to a member for longer
    /// than it leads, and then asks for the last of it back.
    private static final class Inventor implements Adversary {
        private static final long FAR = 1L << 60;

        final List<BlockHeader> shownBack = new ArrayList<>();
        private final Deque<BlockHeader> unsent = new ArrayDeque<>();
        private final Hash newest;
        private final Hash oldest;
        private boolean begun;

        Inventor() {
            Hash parent = Hash.ZERO;
            for (int i = 0; i < 100; i++) {
                unsent.addFirst(new BlockHeader(1, FAR, FAR, parent, 0, List.of(), List.of()));
                parent = unsent.getFirst().hash();
            }
            newest = parent;
            oldest = unsent.getLast().hash();
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (!(message instanceof Proposal real)) {
                hands.send(to, message);
            } else if (!begun) {
                begun = true;
                hands.send(to, forge(real, real.header().height() + 1, newest, hands));
                hands.every(
                        ofMillis(20),
                        () -> hands.send(
                                to, unsent.isEmpty() ? new WantBlock(oldest) : new FoundBlock(unsent.remove(), null)));
            }
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (message instanceof FoundBlock(var header, var _) && header.height() == FAR) shownBack.add(header);
            return true;
        }
    }
}
