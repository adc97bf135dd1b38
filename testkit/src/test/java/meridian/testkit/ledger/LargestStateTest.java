package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Parameter;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.rules.CreditWindow;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.ledger.tree.Chunking;
import meridian.replica.ledger.tree.CreditTable;
import org.junit.jupiter.api.Test;

class LargestStateTest {
    private static final long OPENING_ACCOUNTS = 200_000_000;

    @Test
    void aManifestHoldsTheStateAtTheHighestBoundsThatCanBeProposed() {
        var bound = new StateBound(
                OPENING_ACCOUNTS + Parameter.NEW_ACCOUNTS.mostProposed(),
                Parameter.OPEN_HOLDS.mostProposed(),
                Parameter.FUNDING_REFERENCES.mostProposed(),
                CreditWindow.MOST_CREDITS);
        long approvals = 2 * 131_072;
        long chunks = LongStream.of(
                        bound.accountLeaves(),
                        bound.heldLeaves(),
                        2 * bound.holds(),
                        approvals,
                        bound.fundingReferences(),
                        bound.credits() / CreditTable.SLOTS + 2)
                .map(records -> new Chunking(1, Math.toIntExact(records), Manifest.DEFAULT_CHUNK_LEVEL).chunks())
                .sum();
        assertTrue(chunks <= Manifest.MAX_CHUNKS, chunks + " chunks");
    }

    @Test
    void aHigherBoundIsRefusedForAProposalAndStillReadFromAnOldBlock() {
        assertThrows(MalformedException.class, () -> Parameter.OPEN_HOLDS.checkProposed(100_000_000));
        assertEquals(100_000_000, new Change.SetParameter(Parameter.OPEN_HOLDS, 100_000_000).value());
    }
}
