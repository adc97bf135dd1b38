package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class OpenQueriesTest {
    private final OpenQueries queries = new OpenQueries();

    @Test
    void aThousandBanksShareOneBoundAndLeaveRoomForAQuietOne() {
        long admitted = 0;
        for (int round = 0; round < 500; round++) {
            for (int bank = 1; bank < 1000; bank++) {
                if (queries.open(bank, 1)) admitted++;
                else queries.close(bank, 1);
            }
        }

        assertTrue(admitted <= OpenQueries.ROOM.total(), admitted + " are open");
        for (int i = 0; i < OpenQueries.ROOM.assured(); i++) assertTrue(queries.open(0, 1));
    }

    @Test
    void aLoneBankHasItsWholeShareAgainAndAgain() {
        for (int round = 0; round < 100; round++) {
            assertTrue(queries.open(0, OpenQueries.MAX_PER_BANK));
            assertFalse(queries.open(0, 1));
            queries.close(0, OpenQueries.MAX_PER_BANK + 1);
        }
    }
}
