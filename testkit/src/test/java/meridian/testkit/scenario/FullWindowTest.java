package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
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
import org.jspecify.annotations.Nullable;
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
                batchesOf(consortium, liarsBank),
                consortium.voters().subList(0, 2 * consortium.committee().faults()),
                Limits.UNCERTIFIED_BYTES - spareBytes,
                convicted);
        liar.corrupt(filler);
        consortium.await("the liar's blocks", () -> filler.top != null);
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
        BlockHeader top = requireNonNull(filler.top);
        assertEquals(top.hash(), consortium.chain().commitAt(top.height()).block(), "the lock was never made");
    }

    /// Sound batches of the liar's own bank, of which execution would skip none.
    private static Supplier<Batch> batchesOf(Consortium consortium, int bank) {
        var key = consortium.turnRogue(consortium.bank(bank)).key();
        var operations = new OperationsBuilder(bank);
        for (int i = 0; i < 3000; i++) operations.transfer(1, i, 0, 1, 1);
        var head = new AtomicReference<>(consortium.chain().headOf(bank));
        return () -> {
            ChainHead last = requireNonNull(head.get());
            var batch = Batch.after(last, consortium.domain(), key, bank, operations.bytes(), operations.count());
            head.set(requireNonNull(last.after(batch)));
            return batch;
        };
    }

    /// In place of its next proposal it sends a chain of blocks to 2f members, and its NOTARIZE for the last. They lock
    /// on
    /// that block, and are one FINALIZE short.
    private static final class Filler implements Adversary {
        private final Supplier<Batch> batches;
        private final List<SimNode> shown;
        private final int bytes;
        private final boolean convictsItself;
        private boolean hasBegun;

        @Nullable
        BlockHeader top;

        Filler(Supplier<Batch> batches, List<SimNode> shown, int bytes, boolean convictsItself) {
            this.batches = batches;
            this.shown = shown;
            this.bytes = bytes;
            this.convictsItself = convictsItself;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Proposal first && !hasBegun) {
                hasBegun = true;
                show(first, hands);
                fill(first, first.header(), bytes, batches.get(), hands);
            } else if (!hasBegun) {
                hands.send(to, message);
            }
        }

        private void fill(Proposal first, BlockHeader below, int left, Batch next, Hands hands) {
            if (left == 0) {
                finish(first, below, hands);
                return;
            }
            var taken = new ArrayList<Batch>();
            Batch batch = next;
            for (int room = Math.min(left, Limits.BLOCK_BYTES); room >= batch.sizeBytes(); batch = batches.get()) {
                taken.add(batch);
                room -= batch.sizeBytes();
            }
            int actBytes = taken.isEmpty() ? Math.min(left, Limits.ACT_BYTES) : 0;
            BlockHeader header = ChainEnd.at(below)
                    .child(
                            below.timeMillis(),
                            taken.stream().map(Batch::hash).toList(),
                            actBytes == 0 ? List.of() : List.of(new Bytes(new byte[actBytes])));
            show(hands.propose(first.signed(), header), hands);
            // No pool has room for them all, so each must find its block waiting.
            hands.after(ofMillis(4), () -> taken.forEach(each -> show(new RelayedBatch(each), hands)));
            int rest = left - actBytes - taken.size() * next.sizeBytes();
            Batch following = batch;
            hands.after(ofMillis(1), () -> fill(first, header, rest, following, hands));
        }

        private void finish(Proposal first, BlockHeader last, Hands hands) {
            top = last;
            show(new Voted(hands.sign(first.signed(), last.vote(Vote.Kind.NOTARIZE))), hands);
            if (!convictsItself) return;
            var rival = new Vote(Vote.Kind.NOTARIZE, last.epoch(), last.view(), last.height(), Hash.ZERO);
            hands.after(ofMillis(100), () -> Plots.tellMembers(new Voted(hands.sign(first.signed(), rival)), hands));
        }

        private void show(Message message, Hands hands) {
            shown.forEach(member -> hands.send(member.peer(), message));
        }
    }
}
