package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Room;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.protocol.vote.Vote;
import meridian.replica.storage.RecordLog;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.Volume;
import org.junit.jupiter.api.Test;

/// A bank's share of the log binds it whoever helps it, and gives it no hold on an honest leader.
class LogShareTest {
    /// What it may add at once, which is an eighth of a day's.
    private static final int SHARE_BYTES = 1 << 20;
    private static final int BATCH_TRANSFERS = 1000;
    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .banks(3)
            .tuned(tuning -> tuning.with(tuning.parameters().with(Parameter.BANK_BYTES_PER_DAY, 8 * SHARE_BYTES)))
            .start();
    private final RogueGateway greedy = consortium.turnRogue(consortium.bank(2));
    private final ChainHead start = consortium.chain().headOf(greedy.bank());
    private ChainHead head = start;
    private int batchBytes;

    @Test
    void aLeaderThatOrdersABanksBatchesBeyondItsShareIsLeft() {
        SimNode honest = consortium.voters().getFirst();

        orderItsBatchesByHand();

        assertEquals(Map.of(Doubt.PADDING, 1L), Plots.viewChanges(honest));
        assertStoredBelow(SHARE_BYTES + Batch.MAX_SIZE_BYTES + (512 << 10));
    }

    /// The leader hears of each finalization late, so its count of the share is always old.
    @Test
    void batchesThatALiarRelaysNeitherPassTheShareNorFrameAnyLeader() {
        SimNode leader = consortium.leader();
        consortium
                .network()
                .delay(envelope -> envelope.isTo(leader) && Plots.isVote(envelope, Vote.Kind.FINALIZE), ofMillis(50));
        consortium.voters().getLast().corrupt(new Relayer(batches(40)));

        consortium.runFor(ofSeconds(7));

        assertStoredBelow(SHARE_BYTES + batchBytes);
        assertEquals(1, consortium.view());
        Plots.assertServes(consortium);
    }

    @Test
    void aBankCannotAddMostOfADaysShareOfTheLogAtOnce() {
        consortium.runFor(ofMillis(200));
        for (Batch batch : batches(250)) {
            greedy.submit(batch, consortium.members());
            consortium.runFor(ofMillis(40));
        }

        assertStoredBelow(SHARE_BYTES + batchBytes);
    }

    /// The disks have room for half of what it may add at once.
    @Test
    void aBankWithinItsShareCannotFillTheMembersDisks() {
        consortium.members().forEach(member -> member.disk().fillLeaving(SHARE_BYTES / 2));
        Plots.assertServes(consortium);

        offer(batches(30));

        Plots.assertServes(consortium);
    }

    @Test
    void norThoseOfJustEnoughMembersToStopTheLedgerThoughALiarRelaysForIt() {
        List<SimNode> members = consortium.members();
        members.subList(0, 2).forEach(member -> member.disk().fillLeaving(SHARE_BYTES));
        consortium.runFor(ofMillis(500));
        List<Batch> batches = batches(30);
        members.getLast().corrupt(new Relayer(batches));

        offer(batches);

        Plots.assertServes(consortium);
        assertTrue(members.stream().allMatch(SimNode::isUp));
        assertEquals(1, consortium.view());
    }

    /// Its bank has long been held, with over four times as much in the log as is left.
    @Test
    void aLeaderThatOrdersItsBatchesAllTheSameIsLeftBeforeTheDisksAreFull() {
        setShare(Parameter.BANK_BYTES_PER_DAY.byDefault());
        offer(batches(120));
        consortium.members().forEach(member -> member.disk().fillLeaving(storedBytes() / 5));
        // No pool takes them, so they must come after the block that names them.
        consortium.network().delay(sent -> sent.carries(RelayedBatch.class), ofMillis(3));
        consortium.runFor(ofMillis(500));
        SimNode honest = consortium.voters().getFirst();

        orderItsBatchesByHand();

        assertEquals(Map.of(Doubt.PADDING, 1L), Plots.viewChanges(honest));
        Plots.assertServes(consortium);
    }

    @Test
    void aBankThatWasHeldForTheDisksGoesOnOnceTheyHaveRoom() {
        consortium.members().forEach(member -> member.disk().fillLeaving(SHARE_BYTES));
        consortium.runFor(ofMillis(500));
        List<Batch> batches = batches(30);
        offer(batches);
        assertTrue(storedBytes() > 0 && storedBytes() <= SHARE_BYTES / 2, storedBytes() + " bytes");

        consortium.members().forEach(member -> member.disk().fillLeaving(100 * SHARE_BYTES));
        offer(batches);

        assertStoredBelow(SHARE_BYTES + batchBytes);
    }

    /// It would take its room at once, before any bank was held.
    @Test
    void noSpareFileIsMadeOnADiskThatIsShort() {
        var volume = new Volume(consortium.newDice());
        volume.fillLeaving(SHARE_BYTES);

        try (var log = RecordLog.open(volume.disk(), SHARE_BYTES / 4, new SplittableRandom(1), Runnable::run)) {
            var _ = log.append(new byte[100]);
            log.sync();
        }

        assertTrue(volume.disk().freeBytes() > SHARE_BYTES * 0.9, volume.disk().list()::toString);
    }

    @Test
    void aBankStaysHeldForTheDisksWhenTheMembersRestart() {
        setShare(Parameter.BANK_BYTES_PER_DAY.byDefault());
        consortium.members().forEach(member -> member.disk().fillLeaving(2 * SHARE_BYTES));
        consortium.runFor(ofMillis(500));
        List<Batch> batches = batches(30);
        for (int round = 0; round < 3; round++) offer(batches);
        long stored = storedBytes();

        consortium.members().forEach(SimNode::kill);
        consortium.startAll();
        Plots.assertServes(consortium);
        offer(batches);

        assertTrue(storedBytes() <= stored + batchBytes, "it has paid on");
    }

    @Test
    void aLiarThatSaysItsDiskIsFullHoldsNoBank() {
        consortium.members().getLast().corrupt(new Adversary() {
            @Override
            public void start(Hands hands) {
                hands.every(ofMillis(50), () -> Plots.tellMembers(new Room(0), hands));
            }
        });

        offer(batches(30));

        assertStoredBelow(SHARE_BYTES + batchBytes);
    }

    @Test
    void aShareStaysUsedUpWhenEveryMemberRestarts() {
        List<Batch> batches = batches(30);
        offer(batches);
        long stored = storedBytes();

        consortium.members().forEach(SimNode::kill);
        consortium.startAll();
        Plots.assertServes(consortium);
        offer(batches);

        assertEquals(stored, storedBytes());
        assertStoredBelow(SHARE_BYTES + batchBytes);
    }

    @Test
    void aLoweredShareDoesNotHoldABankForWhatHadComeBackBefore() {
        setShare(Parameter.BANK_BYTES_PER_DAY.byDefault());
        offer(batches(30));
        consortium.runFor(ofSeconds(5));
        long stored = storedBytes();
        assertTrue(stored > SHARE_BYTES);

        setShare(8 * SHARE_BYTES);
        offer(batches(1));

        assertEquals(stored + batchBytes, storedBytes());
    }

    private void setShare(long bytesPerDay) {
        var change = new Change.SetParameter(Parameter.BANK_BYTES_PER_DAY, bytesPerDay);
        Plots.enact(consortium, consortium.leader(), change, consortium.roster().banks());
    }

    private void orderItsBatchesByHand() {
        SimNode liar = consortium.leader();
        liar.corrupt(new HandLeader(ofMillis(20)) {
            @Override
            Proposal step(Proposal last, Hands hands) {
                if (!liar.equals(consortium.leader())) return last;
                Batch batch = nextBatch();
                Plots.tellMembers(new RelayedBatch(batch), hands);
                return proposeAfter(last, List.of(batch.hash()), List.of(), hands);
            }
        });

        consortium.runFor(ofSeconds(3));
    }

    private void offer(List<Batch> batches) {
        for (int round = 0; round < 2; round++) {
            consortium.runFor(ofMillis(200));
            batches.forEach(batch -> greedy.submit(batch, consortium.members()));
            consortium.runFor(ofSeconds(1));
        }
    }

    private void assertStoredBelow(long bytes) {
        assertTrue(storedBytes() >= SHARE_BYTES - batchBytes && storedBytes() < bytes, storedBytes() + " bytes");
    }

    private long storedBytes() {
        return (consortium.chain().headOf(greedy.bank()).sequence() - start.sequence()) * batchBytes;
    }

    private List<Batch> batches(int count) {
        return Stream.generate(this::nextBatch).limit(count).toList();
    }

    /// Its transfers are large, and cheap to decline.
    private Batch nextBatch() {
        var account = new AccountId(greedy.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        Batch batch = greedy.sign(head, Collections.nCopies(BATCH_TRANSFERS, transfer));
        head = requireNonNull(head.after(batch));
        batchBytes = batch.sizeBytes();
        return batch;
    }

    /// Votes as it should, and hands these to every member again and again.
    private static final class Relayer implements Adversary {
        private final List<Batch> batches;
        private boolean hasBegun;

        Relayer(List<Batch> batches) {
            this.batches = batches;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            hands.send(to, message);
            if (hasBegun) return;
            hasBegun = true;
            hands.every(
                    ofSeconds(1), () -> batches.forEach(batch -> Plots.tellMembers(new RelayedBatch(batch), hands)));
        }
    }
}
