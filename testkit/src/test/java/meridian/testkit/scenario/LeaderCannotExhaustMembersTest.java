package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A lying leader can fill neither the members' heaps nor their disks.
@ParameterizedClass(name = "turns: {0}")
@ValueSource(booleans = {true, false})
class LeaderCannotExhaustMembersTest {
    private final Consortium consortium;
    private final SimNode liar;
    private final SimNode honest;

    LeaderCannotExhaustMembersTest(boolean turns) {
        consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(turns ? UnaryOperator.identity() : Tuning::withoutTurns)
                .start();
        liar = consortium.leader();
        honest = consortium.voters().getFirst();
    }

    @Test
    void aLeaderThatFillsEveryBlockWithRefusedActsIsLeftBeforeTheLogGrowsMuch() {
        List<Bytes> junk = Collections.nCopies(Limits.BLOCK_ACTS, new Bytes(new byte[Limits.ACT_BYTES]));
        long before = logBytes();
        liar.corrupt(new HandLeader(ofMillis(10)) {
            @Override
            Proposal step(Proposal last, Hands hands) {
                return liar.equals(consortium.leader()) ? proposeAfter(last, List.of(), junk, hands) : last;
            }
        });

        consortium.runFor(ofSeconds(3));

        assertEquals(Map.of(Doubt.PADDING, 1L), Plots.viewChanges(honest));
        assertTrue(logBytes() - before < 4 << 20, () -> "the log grew by " + (logBytes() - before));
    }

    /// Each throw-away proposal stands on 64 invented headers, which are unsigned. They claim either a height just
    /// inside the horizon and a far view, or the very heights and view that would fit.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inventedAncestorsAreNotKept(boolean fitting) {
        var hoarder = new Hoarder(fitting);
        liar.corrupt(hoarder);

        consortium.runFor(ofSeconds(3));

        assertTrue(hoarder.invented.size() >= 64);
        assertEquals(Set.of(), hoarder.shownBack);
        Plots.assertServes(consortium);
    }

    private long logBytes() {
        return honest.replica().follower().blocks().holdings().sizeBytes();
    }

    /// Asks for its inventions back, to learn whether they were kept.
    private static final class Hoarder extends HandLeader {
        final Set<Hash> invented = new HashSet<>();
        final Set<Hash> shownBack = new HashSet<>();
        private final boolean fitting;

        Hoarder(boolean fitting) {
            super(ofMillis(150));
            this.fitting = fitting;
        }

        @Override
        Proposal step(Proposal before, Hands hands) {
            BlockHeader tip = before.header();
            var chain = new ArrayDeque<BlockHeader>();
            for (BlockHeader parent = tip; chain.size() < 64; parent = chain.getFirst()) {
                chain.addFirst(
                        fitting
                                ? ChainEnd.at(parent).child(tip.timeMillis(), List.of(), List.of())
                                : moved(tip, 1L << 60, tip.height() + 1000, parent.hash()));
                invented.add(chain.getFirst().hash());
            }
            Hash newest = chain.getFirst().hash();
            Plots.tellMembers(hands.propose(before.signed(), moved(tip, tip.view(), tip.height() + 65, newest)), hands);
            hands.after(
                    ofMillis(1), () -> chain.forEach(header -> Plots.tellMembers(new FoundBlock(header, null), hands)));
            hands.after(ofMillis(5), () -> Plots.tellMembers(new WantBlock(newest), hands));
            return proposeAfter(before, List.of(), List.of(new Bytes(new byte[1])), hands);
        }

        private static BlockHeader moved(BlockHeader like, long view, long height, Hash parent) {
            Descent descent = ChainEnd.at(like).child(0, List.of(), List.of()).descent();
            return new BlockHeader(
                    like.epoch(), view, height, parent, like.timeMillis(), List.of(), List.of(), descent);
        }

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            if (message instanceof FoundBlock found
                    && invented.contains(found.header().hash()))
                shownBack.add(found.header().hash());
            return true;
        }
    }
}
