package meridian.replica.flow;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class LockStrideTest {
    private final LockStride<Long> stride = new LockStride<>(Timing.DEFAULT, 7, 0);

    LockStrideTest() {
        stride.proposed(8, false);
        for (int seat = 1; seat <= 6; seat++) putsOff(seat, 3, 0);
    }

    @Test
    void onlyEveryThirdBlockAndTheNewestAreCountedAtOnceAndNoVoteIsLost() {
        List<Long> putOff = LongStream.rangeClosed(4, 8)
                .filter(height -> putsOff(1, height, 0))
                .boxed()
                .toList();

        assertEquals(List.of(4L, 5L, 7L), putOff);
        assertEquals(List.of(), stride.due(17 * MILLI));
        assertEquals(putOff, stride.due(18 * MILLI));
    }

    @Test
    void nothingWaitsWhileAMemberDoesNotVote() {
        for (int seat = 1; seat <= 5; seat++) assertFalse(putsOff(seat, 4, 30 * MILLI));
        assertTrue(putsOff(6, 4, 30 * MILLI));
    }

    @Test
    void nothingWaitsWhileAMemberVotesOnlyForWhatIsFinal() {
        stride.finalized(3);
        for (int seat = 1; seat <= 6; seat++) putsOff(seat, seat <= 5 ? 6 : 3, 30 * MILLI);

        assertFalse(putsOff(1, 7, 30 * MILLI));
    }

    @Test
    void nothingWaitsUntilAnActIsExecuted() {
        stride.proposed(9, true);
        stride.proposed(11, false);

        assertFalse(putsOff(1, 4, 0));
        assertTrue(stride.putsOff(1, 10L, 10, 9, 0));
    }

    @Test
    void aFloodTakesOnlyItsSendersRoom() {
        assertEquals(16, IntStream.range(0, 1000).filter(_ -> putsOff(1, 4, 0)).count());
        assertTrue(putsOff(2, 4, 0));
    }

    private boolean putsOff(int seat, long height, long nowNanos) {
        return stride.putsOff(seat, height, height, 0, nowNanos);
    }
}
