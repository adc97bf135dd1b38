package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.Message;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A liar's padding becomes final only in the next view, where nobody doubts it for that.
class RepeatedPaddingTest {
    /// A quarter of what would fit, which keeps the simulated disks small.
    private static final int BURST_BYTES = Limits.UNCERTIFIED_BYTES / 4;

    @ParameterizedTest(name = "{0} members")
    @ValueSource(ints = {4, 7})
    void aLeaderWhosePaddingIsInheritedGetsNoTurnForAMinute(int size) {
        Consortium consortium = Simulation.withSeed(1).cores(size).banks(2).start();
        List<SimNode> members = consortium.members();
        List<SimNode> liars = size == 4 ? List.of(members.getFirst()) : List.of(members.get(0), members.get(3));
        List<SimNode> honest =
                members.stream().filter(member -> !liars.contains(member)).toList();
        var tops = new ArrayList<BlockHeader>();
        for (SimNode liar : liars) {
            Batch junk = junkOf(
                    consortium, consortium.roster().requireNode(liar.name()).bank());
            liar.corrupt(new Padder(junk, honest.subList(0, 2 * liars.size()), BURST_BYTES, tops));
        }

        consortium.runFor(ofSeconds(30));

        long bursts = tops.stream()
                .filter(top -> top.height() <= consortium.height()
                        && consortium.chain().commitAt(top.height()).block().equals(top.hash()))
                .count();
        assertTrue(
                bursts <= liars.size(),
                () -> bursts + " bursts of " + (BURST_BYTES >> 20) + " MiB are certified, and views ended by "
                        + Plots.viewChanges(honest.getFirst()));
    }

    /// Members vote within a millisecond, long before execution could judge the first of these blocks.
    @Test
    void membersBackLittlePaddingBeforeTheyHaveExecutedAny() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        SimNode liar = consortium.leader();
        Batch junk =
                junkOf(consortium, consortium.roster().requireNode(liar.name()).bank());
        var tops = new ArrayList<BlockHeader>();
        liar.corrupt(new Padder(junk, consortium.voters(), 3 * BURST_BYTES, tops));

        consortium.await("its blocks", () -> !tops.isEmpty());
        consortium.runFor(ofSeconds(2));

        long bytes = LongStream.rangeClosed(1, consortium.height())
                .map(height -> consortium.chain().blockAt(height).sizeBytes())
                .sum();
        assertTrue(bytes <= 3 * Limits.BLOCK_BYTES, () -> (bytes >> 20) + " MiB are certified");
        consortium.awaitService();
    }

    private static Batch junkOf(Consortium consortium, int bank) {
        var operations = new OperationsBuilder(bank);
        for (int i = 0; i < 3000; i++) operations.transfer(1, i, 0, 1, 1);
        var key = consortium.domain().scheme().signer(consortium.secretsOf(bank).paymentSeed());
        return Batch.after(
                new ChainHead(1_000_000, Hash.ZERO, Hash.ZERO),
                consortium.domain(),
                key,
                bank,
                operations.bytes(),
                operations.count());
    }

    /// In each turn it has 2f members lock on repeated batches, withholds its FINALIZE, and resigns.
    private static final class Padder implements Adversary {
        private final Batch junk;
        private final List<SimNode> shown;
        private final List<BlockHeader> tops;
        private final int burstBytes;
        private long paddedView;
        private boolean resigns;

        Padder(Batch junk, List<SimNode> shown, int burstBytes, List<BlockHeader> tops) {
            this.burstBytes = burstBytes;
            this.junk = junk;
            this.shown = shown;
            this.tops = tops;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            switch (message) {
                case Proposal first when first.header().view() > paddedView -> pad(first, hands);
                case Proposal _, Nullified _, EvidenceMessage _ -> {}
                case Voted(var vote) when vote.statement().view() == paddedView -> {}
                case Heartbeat beat ->
                    hands.send(to, saying(resigns && beat.view() == paddedView ? Doubt.RESIGNED : Doubt.NONE, beat));
                default -> hands.send(to, message);
            }
        }

        private void pad(Proposal first, Hands hands) {
            paddedView = first.header().view();
            resigns = false;
            Plots.tellMembers(first, hands);
            var messages = new ArrayList<Message>(List.of(new RelayedBatch(junk)));
            BlockHeader top = first.header();
            int copies = Limits.BLOCK_BYTES / junk.sizeBytes();
            for (int bytes = 0; bytes < burstBytes; bytes += Limits.BLOCK_BYTES) {
                top = ChainEnd.at(top).child(top.timeMillis(), Collections.nCopies(copies, junk.hash()), List.of());
                messages.add(hands.propose(first.signed(), top));
            }
            tops.add(top);
            messages.add(new Voted(hands.sign(first.signed(), top.vote(Vote.Kind.NOTARIZE))));
            for (SimNode member : shown) messages.forEach(each -> hands.send(member.peer(), each));
            hands.after(ofMillis(80), () -> resigns = true);
        }

        private static Heartbeat saying(Doubt doubt, Heartbeat beat) {
            return new Heartbeat(
                    beat.epoch(),
                    beat.view(),
                    doubt,
                    0,
                    0,
                    Limits.WINDOW_BYTES,
                    beat.certifiedHeight(),
                    beat.sentNanos(),
                    beat.echoNanos(),
                    beat.wallMillis(),
                    beat.syncNanos(),
                    beat.reading());
        }
    }
}
