package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.catchup.Stories.advance;
import static meridian.testkit.catchup.TwoBranches.epochsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.json.Json;
import meridian.protocol.message.ClientMessage.Reply;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.StoppedReplica;
import meridian.testkit.simulation.Consortium;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Both branches of a fork have certified a transfer at one place, and a restart above it has kept one of them.
class AbandonedReceiptsTest {
    private final TwoBranches branches = new TwoBranches();
    private final Consortium kept = branches.kept;
    private final List<Reply> abandonedReplies = new ArrayList<>();
    private long height;
    private Receipt abandoned;
    private Receipt fromBefore;

    @BeforeEach
    void fork() {
        branches.part();
        advance(branches.other, 60);
        advance(kept, 60);
        branches.other.network().alter(sent -> {
            if (sent.message() instanceof Reply reply && reply.finding() instanceof Finding.BatchAt)
                abandonedReplies.add(reply);
            return List.of(sent.message());
        });
        height = 50;
        abandoned = receiptFromNodes(branches.other);
        fromBefore = receiptFromNodes(kept);
        assertNotEquals(abandoned.operation(), fromBefore.operation());
        advance(kept, 20);
    }

    @Test
    void aGatewayTakesNoProofOfTheAbandonedBranch() {
        branches.holdCeremony();
        var lies = new ArrayList<>(abandonedReplies.subList(0, 1));
        kept.network().alter(sent -> {
            if (!(sent.message() instanceof Reply reply && reply.finding() instanceof Finding.BatchAt)
                    || lies.isEmpty()) return List.of(sent.message());
            Reply lie = lies.removeFirst();
            return List.of(new Reply(reply.id(), List.of(), lie.anchor(), lie.finding()));
        });
        assertEquals(fromBefore.operation(), receiptFromNodes(kept).operation());
        assertTrue(lies.isEmpty());
    }

    @Test
    void aReceiptFromBeforeStillHoldsAndOneFetchedAgainRestsOnTheRestart() {
        branches.holdCeremony();
        EpochChain epochs = epochsOf(kept.members().getFirst());
        fromBefore.verify(knowingTheRestart());
        assertFalse(epochs.isTrusted(fromBefore.anchor()));

        Receipt again = receiptFromNodes(kept);
        assertTrue(epochs.isTrusted(again.anchor()));
        var file = Json.parse(Json.toBytes(again.toJson(kept.genesis(), kept.roster())));
        Receipt.verify(file, kept.genesis(), kept.domain().scheme());
        knowingTheRestart().receipt(file);
    }

    @Test
    void aVerifierThatKnowsTheRestartRefusesAReceiptOfTheAbandonedBranch() {
        branches.holdCeremony(branches.other.members().getFirst().whileStopped(StoppedReplica::asAbandoned));
        Verifier verifier = knowingTheRestart();
        assertThrows(MalformedException.class, () -> abandoned.verify(verifier));
        receiptFromNodes(kept).verify(verifier);
    }

    /// The banks see just what they would see with no fork: see docs/limits.md.
    @Test
    void ifNoBankThatReportedKnewOfTheForkOnlyTheKeptBranchGivesAReceiptThatRestsOnTheRestart() {
        branches.holdCeremony();
        EpochChain epochs = epochsOf(kept.members().getFirst());
        assertFalse(epochs.isTrusted(abandoned.anchor()));

        Receipt again = receiptFromNodes(kept);
        assertTrue(epochs.isTrusted(again.anchor()));
        assertNotEquals(abandoned.operation(), again.operation());
    }

    private Verifier knowingTheRestart() {
        var verifier = new Verifier(kept.genesis(), kept.domain().scheme());
        verifier.follow(
                EpochsFile.toJson(kept.genesis(), epochsOf(kept.members().getFirst()), 1));
        return verifier;
    }

    /// A gateway that has just started remembers none.
    private Receipt receiptFromNodes(Consortium branch) {
        var bank =
                branch.bank(branch.chain().blockAt(height).batches().getFirst().bank());
        bank.gateway().restart();
        branch.await("the gateway", bank.gateway()::isServing);
        return bank.awaitRead(gateway -> gateway.core().receiptAt(height, 0, ofSeconds(5)));
    }
}
