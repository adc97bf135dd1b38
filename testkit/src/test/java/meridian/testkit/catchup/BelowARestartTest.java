package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.TwoBranches.epochsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.client.RestartedException;
import meridian.client.UnavailableException;
import meridian.protocol.message.ClientMessage.Query;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.ClientMessage.Unavailable;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Restart;
import meridian.protocol.proof.Verifier;
import meridian.replica.restart.StoppedReplica;
import meridian.replica.storage.BlockReader;
import meridian.replica.storage.ChainView;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// What a gateway shows of the heights below a restart ceremony, where a certificate alone may be of another branch.
class BelowARestartTest {
    private final TwoBranches branches = new TwoBranches();
    private final Consortium kept = branches.kept;
    private final Consortium other = branches.other;
    private final SimGateway gateway = kept.bank(0).gateway();

    BelowARestartTest() {
        branches.part();
        advance(other, 30);
        advance(kept, 30);
    }

    @Test
    void aReaderOfTheFeedIsSentBackToWhereTheBranchesMayHaveParted() {
        holdCeremonyOnTheFork();
        Restart restart = epochs().restarts().getFirst();
        long from = restart.order().undisputed().orElseThrow() + 1;
        assertTrue(from < restart.rosterHeight());

        Throwable refusal = failureOf(gateway.core().feed(restart.rosterHeight(), 0, 0, ofSeconds(5)));
        assertEquals(from, assertInstanceOf(RestartedException.class, refusal).fromHeight());
    }

    @Test
    void aNodeThatLacksTheBlocksInBetweenProvesAHeightByItsOwnCertificate() {
        branches.holdCeremony();
        EpochChain epochs = epochs();
        ChainView whole = branches.standby(0).replica().follower().blocks().recent();
        var holed = new ChainView(new Hole(whole.blocks(), 12, 28), whole.newest());

        assertTrue(holed.anchor(5, epochs).isEmpty());
        assertEquals(whole.anchor(5).orElseThrow(), holed.bestAnchor(5, epochs).orElseThrow());
        assertTrue(epochs.isTrusted(whole.bestAnchor(5, epochs).orElseThrow()));
    }

    @Test
    void suchAProofServesForTheBanksOwnOperation() {
        Reply own = proofOfAPayment(kept, 0);
        branches.holdCeremony();

        Receipt receipt = await(receiptFromOnly(own)).join();
        assertFalse(epochs().isTrusted(receipt.anchor()));
        var verifier = new Verifier(kept.genesis(), kept.domain().scheme());
        verifier.follow(EpochsFile.toJson(kept.genesis(), epochs(), 1));
        receipt.verify(verifier);
    }

    @Test
    void butNotForOneOfAnAbandonedBranchThatNobodyReported() {
        Reply abandoned = proofOfAPayment(other, 0);
        advance(kept, 30);
        branches.holdCeremony();

        assertInstanceOf(UnavailableException.class, failureOf(receiptFromOnly(abandoned)));
    }

    @Test
    void norForAnotherBanks() {
        Reply foreign = proofOfAPayment(kept, 1);
        branches.holdCeremony();

        assertInstanceOf(UnavailableException.class, failureOf(receiptFromOnly(foreign)));
    }

    @Test
    void norAtAHeightThatVerifiersDispute() {
        Reply own = proofOfAPayment(kept, 0);
        holdCeremonyOnTheFork();

        assertInstanceOf(UnavailableException.class, failureOf(receiptFromOnly(own)));
    }

    private record Hole(BlockReader all, long first, long last) implements BlockReader {
        @Override
        public byte @Nullable [] read(long height) {
            if (height >= first && height <= last) return null;
            return all.read(height);
        }

        @Override
        public long nextAbout(int topic, long height) {
            return all.nextAbout(topic, height);
        }
    }

    private void holdCeremonyOnTheFork() {
        branches.holdCeremony(other.members().getFirst().whileStopped(StoppedReplica::asAbandoned));
    }

    /// As a node proves it before any restart.
    private static Reply proofOfAPayment(Consortium branch, int payer) {
        var bank = branch.bank(payer);
        var paid =
                branch.awaitCertificate(bank.account(0).pay(bank.account(1), 1)).answer();
        var replies = new ArrayList<Reply>();
        branch.network().watch(sent -> {
            if (sent.message() instanceof Reply reply && reply.finding() instanceof Finding.BatchAt) replies.add(reply);
        });
        // A gateway that has just started remembers none.
        bank.gateway().restart();
        branch.await("the gateway", bank.gateway()::isServing);
        bank.awaitRead(reader -> reader.core().receiptAt(paid.height(), paid.index(), ofSeconds(5)));
        return replies.stream()
                .filter(reply -> batchOf(reply).proof().result().height() == paid.height())
                .filter(reply -> batchOf(reply).batch().bank() == payer)
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<Receipt> receiptFromOnly(Reply proof) {
        var asked = new ArrayList<Long>();
        kept.network().alter(sent -> {
            if (sent.isFrom(gateway)
                    && sent.message() instanceof Query(long id, var _, var question)
                    && (question instanceof Question.BatchAt || question instanceof Question.OperationAt))
                asked.add(id);
            long id = switch (sent.message()) {
                case Reply reply -> reply.id();
                case Unavailable refusal -> refusal.id();
                default -> -1;
            };
            return List.of(
                    sent.isTo(gateway) && asked.contains(id)
                            ? new Reply(id, List.of(), proof.anchor(), proof.finding())
                            : sent.message());
        });
        var result = batchOf(proof).proof().result();
        return gateway.core().receiptAt(result.height(), result.firstIndex(), ofSeconds(2));
    }

    private static Finding.BatchAt batchOf(Reply reply) {
        return (Finding.BatchAt) reply.finding();
    }

    private EpochChain epochs() {
        return epochsOf(kept.members().getFirst());
    }

    private @Nullable Throwable failureOf(CompletableFuture<?> call) {
        return assertThrows(CompletionException.class, await(call)::join).getCause();
    }

    private <T> CompletableFuture<T> await(CompletableFuture<T> call) {
        kept.await("an answer", call::isDone);
        return call;
    }
}
