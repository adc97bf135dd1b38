package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.Doubt;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Bank;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Censor;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// One bank keeps over a megabyte in flight, which excuses much but not everything. COMMITs travel slowly
/// here, so that a modest rate is enough.
@ParameterizedClass(name = "turns: {0}")
@ValueSource(booleans = {true, false})
class CongestionTest {
    private static final Duration COMMIT_DELAY = ofMillis(250);
    private static final int BATCH_TRANSFERS = 1000;
    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final boolean turns;
    private final Consortium consortium;
    private final SimNode leader;
    private final RogueGateway giant;
    private ChainHead head;
    private int waitingBatches = 24;

    CongestionTest(boolean turns) {
        this.turns = turns;
        consortium = Simulation.withSeed(1)
                .sites(4)
                .banks(3)
                .tuned(turns ? UnaryOperator.identity() : Tuning::withoutTurns)
                .start();
        leader = consortium.leader();
        giant = consortium.turnRogue(consortium.bank(2));
        head = consortium.chain().headOf(giant.bank());
    }

    @Test
    void anHonestLeaderIsKeptAndStillServesASmallBankAtOnce() {
        congest();
        Duration from = consortium.now();
        Traffic traffic = consortium.startTraffic(20);
        consortium.runFor(ofSeconds(2));

        assertEquals(1, consortium.view());
        Duration longest = traffic.waitAt(1, consortium.bank(0), from, from.plusSeconds(1));
        assertTrue(longest.compareTo(COMMIT_DELAY) < 0, longest::toString);
    }

    @Test
    void aLeaderWhoseWindowHoldsALargeBankBackIsKept() {
        waitingBatches = 60;
        congest();
        consortium.runFor(ofSeconds(2));

        assertEquals(1, consortium.view());
    }

    /// More than a pool holds is certified before the leader executes any of it.
    @Test
    void aLeaderWhoseExecutionLagsStillServesALargeBankInFull() {
        consortium.runFor(ofMillis(200));
        keepSending();
        long usual = batchesCertifiedInTheNext(ofMillis(600));

        leader.holdUp("execution", ofMillis(600));

        long meanwhile = batchesCertifiedInTheNext(ofMillis(600));
        assertTrue(usual > 100 && meanwhile >= 0.8 * usual, meanwhile + " batches against " + usual);
        assertEquals(1, consortium.view());
    }

    @Test
    void aCensorCannotHideBehindTheBacklog() {
        congest();
        leader.corrupt(new Censor(0));
        consortium.runFor(ofMillis(150));
        consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);

        consortium.within(ofMillis(500)).await("another leader", () -> consortium.view() > 1);
    }

    @Test
    void aBankThatSendsOnlyToTheLeaderEndsUpRelayed() {
        congest();
        int slyBank = consortium.bank(1).index();
        consortium
                .network()
                .drop(envelope -> envelope.message() instanceof ClientMessage.Submit(var batch)
                        && batch.bank() == slyBank
                        && !envelope.isTo(leader));
        var proposed = new HashSet<Hash>();
        var relayedAhead = new ArrayList<Batch>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal proposal)
                proposed.addAll(proposal.header().batches());
            if (message instanceof RelayedBatch(var batch)
                    && batch.bank() == slyBank
                    && !proposed.contains(batch.hash())) relayedAhead.add(batch);
        });
        consortium.startTraffic(20);

        consortium
                .within(ofSeconds(3))
                .await("a batch that is relayed before it is proposed", () -> !relayedAhead.isEmpty());
        assertEquals(1, consortium.view());
    }

    @Test
    void aLeaderThatPadsItsBlocksWithOldBatchesIsLeft() {
        var padder = new Padder();
        leader.corrupt(padder);
        // It never hands over, so with turns it must begin to pad before it is left for overstaying.
        consortium.runFor(ofSeconds(turns ? 1 : 2));
        assertEquals(1, consortium.view());

        padder.padding = Stream.generate(this::nextBatch).limit(4).toList();
        consortium.within(ofMillis(300)).await("another leader", () -> consortium.view() > 1);
        consortium.runFor(ofMillis(200));
        assertEquals(Map.of(Doubt.PADDING, 1L), Plots.viewChanges(consortium.leader()));
    }

    /// The leader hears of each finalization late, so it goes on ordering what the voters know to be void.
    @Test
    void aBankThatRevokesItsKeyInMidStreamCannotFrameTheLeader() {
        congest();
        Bank bank = consortium.roster().bank(giant.bank());
        var leaderLearnsLast = consortium
                .network()
                .delay(envelope -> envelope.isTo(leader) && Plots.isVote(envelope, Vote.Kind.FINALIZE), ofMillis(100));

        Plots.enact(
                consortium,
                leader,
                new Change.RevokeKey(bank.name(), giant.key().key()),
                List.of(bank));
        consortium.runFor(ofMillis(10));
        Stream.generate(this::nextBatch).limit(8).forEach(batch -> giant.submit(batch, consortium.members()));
        consortium.runFor(ofMillis(200));
        leaderLearnsLast.end();
        consortium.runFor(ofSeconds(3));

        assertEquals(1, consortium.view());
    }

    private void congest() {
        consortium.network().delay(envelope -> envelope.carries(Committed.class), COMMIT_DELAY);
        consortium.runFor(ofMillis(100));
        keepSending();
        consortium.runFor(ofMillis(500));
    }

    private long batchesCertifiedInTheNext(Duration span) {
        long before = consortium.chain().headOf(giant.bank()).sequence();
        consortium.runFor(span);
        return consortium.chain().headOf(giant.bank()).sequence() - before;
    }

    private void keepSending() {
        long ordered = consortium.chain().headOf(giant.bank()).sequence();
        while (head.sequence() < ordered + waitingBatches) giant.submit(nextBatch(), consortium.members());
        consortium.after(ofMillis(20), this::keepSending);
    }

    /// Its transfers are large, and cheap to decline.
    private Batch nextBatch() {
        var account = new AccountId(giant.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        Batch batch = giant.sign(head, Collections.nCopies(BATCH_TRANSFERS, transfer));
        head = requireNonNull(head.after(batch));
        return batch;
    }

    /// Puts the same batches in every block.
    private static final class Padder extends HandLeader {
        List<Batch> padding = List.of();

        Padder() {
            super(ofMillis(100));
        }

        @Override
        Proposal step(Proposal before, Hands hands) {
            Proposal next =
                    proposeAfter(before, padding.stream().map(Batch::hash).toList(), List.of(), hands);
            // A spent batch that overtook its block would be dropped, and the leader left for stalling.
            hands.after(ofMillis(1), () -> padding.forEach(batch -> Plots.tellMembers(new RelayedBatch(batch), hands)));
            return next;
        }
    }
}
