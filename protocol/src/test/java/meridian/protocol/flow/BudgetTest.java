package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class BudgetTest {
    private static final long MB = 1 << 20;

    private final Budget budget = new Budget(100 * MB);

    @Test
    void anyNumberOfGreedyHoldersStayWithinItAndLeaveRoomForASmallerOne() {
        for (int holder = 0; holder < 250; holder++) {
            Budget.Share greedy = budget.newShare();
            for (int i = 0; i < 20; i++) greedy.newClaim().tryGrow(8 * MB);
        }

        assertEquals(88 * MB, budget.heldBytes());
        assertTrue(budget.newShare().newClaim().tryGrow(MB));
    }

    @Test
    void workLargerThanAllOfItPassesOnlyAlone() {
        Budget.Claim large = budget.newShare().newClaim();
        assertTrue(large.tryGrow(150 * MB));
        assertFalse(budget.newShare().newClaim().tryGrow(MB));
        assertTrue(budget.newShare().newClaim().tryGrow(10_000));
        assertTrue(large.tryGrow(MB));

        large.release();
        assertTrue(budget.newShare().newClaim().tryGrow(150 * MB));
    }

    @Test
    void aLaterStageIsNotRefusedForAnEarlierOneButHoldsItBack() {
        Budget.Claim request = budget.newShare().newClaim();
        request.resize(100 * MB);
        Budget.Share queue = budget.downstream().newShare();
        assertTrue(queue.hasRoomFor(20 * MB));
        queue.newClaim().resize(90 * MB);
        request.release();

        assertFalse(request.tryGrow(10 * MB));
    }

    @Test
    void aHolderThatHasEndedHoldsNothingWhateverComesLate() {
        Budget.Share share = budget.newShare();
        Budget.Claim claim = share.newClaim();
        claim.resize(MB);
        share.close();
        claim.resize(2 * MB);
        assertEquals(0, budget.heldBytes());
        claim.release();
        assertEquals(0, budget.heldBytes());
    }
}
