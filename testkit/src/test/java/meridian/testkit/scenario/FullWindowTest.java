package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// One lying leader has 2f members lock on all the bytes that may be uncertified, and then says no more. Every honest
/// member is up, the network is calm, and no clock is wrong.
class FullWindowTest {
    /// With a mebibyte to spare a small block fits. A liar that also has itself convicted keeps an act
    /// waiting, so that no first block is empty even while no bank pays.
    @ParameterizedTest(name = "{0} members, {1} bytes to spare, convicted: {2}")
    @CsvSource({"7, 1048576, false", "7, 0, false", "7, 0, true", "4, 0, true", "10, 0, true", "13, 0, true"})
    void aViewOpensOnALockThatFillsTheUncertifiedBytes(int members, int spareBytes, boolean convicted) {
        Consortium consortium =
                Simulation.withSeed(1).cores(members).standbys(1).banks(2).start();
        SimNode liar = consortium.leader();
        int liarsBank = consortium.roster().requireNode(liar.name()).bank();
        var victim = consortium.bank(1 - liarsBank);
        var filler = new Filler(
                junkOf(consortium, liarsBank),
                consortium.voters().subList(0, 2 * consortium.committee().faults()),
                Limits.UNCERTIFIED_BYTES - spareBytes,
                convicted);
        liar.corrupt(filler);
        consortium.await("the liar's blocks", () -> filler.isDone);
        consortium.runFor(ofMillis(50));
        Duration began = consortium.now();

        Payment payment = victim.account(0).pay(victim.account(1), 1);
        while (!payment.isCertified() && consortium.now().minus(began).toSeconds() < 120) {
            consortium.runFor(ofMillis(500));
            if (payment.isAnswered() && !payment.isCertified()) payment.retry();
            var _ = victim.account(0).pay(victim.account(1), 1);
        }

        Duration waited = consortium.now().minus(began);
        assertTrue(
                waited.compareTo(Plots.PROMISED) <= 0,
                () -> (payment.isCertified() ? "served only after " : "still not served after ") + waited.toSeconds()
                        + " s\n" + consortium.describe());
    }

    /// A batch of the liar's own bank that is far from next in its chain, so that pools keep it and nobody orders it.
    private static Batch junkOf(Consortium consortium, int bank) {
        var operations = new OperationsBuilder(bank);
        for (int i = 0; i < 3000; i++) operations.transfer(1, i, 0, 1, 1);
        var key = consortium.domain().scheme().signer(consortium.secretsOf(bank).paymentSeed());
        return Batch.after(
                new ChainHead(1_000_000, Hash.ZERO, Hash.ZERO),
                consortium.domain(),
                key,
                bank,
                operations.packed(),
                operations.count());
    }

    /// In place of its next proposal it sends a chain of repeated batches to 2f members, and its NOTARIZE for the last
    /// block. They lock on that block, and are one FINALIZE short.
    private static final class Filler implements Adversary {
        private final Batch junk;
        private final List<SimNode> shown;
        private final int bytes;
        private final boolean convictsItself;
        boolean isDone;

        Filler(Batch junk, List<SimNode> shown, int bytes, boolean convictsItself) {
            this.junk = junk;
            this.shown = shown;
            this.bytes = bytes;
            this.convictsItself = convictsItself;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (isDone) return;
            if (!(message instanceof Proposal first)) {
                hands.send(to, message);
                return;
            }
            isDone = true;
            var messages = new ArrayList<Message>(List.of(new RelayedBatch(junk), first));
            BlockHeader top = first.header();
            for (int left = bytes; left > 0; ) {
                int copies = Math.min(left, Limits.BLOCK_BYTES) / junk.sizeBytes();
                int actBytes = copies > 0 ? 0 : Math.min(left, Limits.ACT_BYTES);
                top = ChainEnd.at(top)
                        .child(
                                top.timeMillis(),
                                Collections.nCopies(copies, junk.hash()),
                                actBytes == 0 ? List.of() : List.of(new Bytes(new byte[actBytes])));
                messages.add(hands.propose(first.signed(), top));
                left -= copies * junk.sizeBytes() + actBytes;
            }
            messages.add(new Voted(hands.sign(first.signed(), top.vote(Vote.Kind.NOTARIZE))));
            for (SimNode member : shown) messages.forEach(each -> hands.send(member.peer(), each));
            if (!convictsItself) return;
            var rival = new Vote(Vote.Kind.NOTARIZE, top.epoch(), top.view(), top.height(), Hash.ZERO);
            hands.after(ofMillis(100), () -> Plots.tellMembers(new Voted(hands.sign(first.signed(), rival)), hands));
        }
    }
}
