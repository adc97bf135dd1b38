package meridian.replica.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StanceTest {
    private static final int STEP_MILLIS = 50;

    private final Stance stance = new Stance(() -> true, 0);
    private long millis;
    private long certified = 100;
    private boolean isStrained = true;

    @Test
    void aMemberThatOnlyWaitsForBlocksGoesOnVoting() {
        isStrained = false;
        run(1000, 5, 50);
        assertFalse(stance.isAside());
    }

    @Test
    void aMemberThatTrailsByAFewSlowBlocksGoesOnVoting() {
        run(200, 1, 0);
        run(800, 0, 3);
        assertFalse(stance.isAside());
    }

    @Test
    void eachRelapseDoublesTheTimeAsideUpToFourSeconds() {
        var rests = new ArrayList<Long>();
        for (int i = 0; i < 6; i++) {
            fallBehind();
            long since = millis;
            while (!stance.listens()) run(STEP_MILLIS, 5, 0);
            rests.add(millis - since);
            while (stance.isAside()) run(STEP_MILLIS, 5, 0);
            assertEquals(rests.getLast() + 400, millis - since);
        }
        assertEquals(List.of(50L, 500L, 1000L, 2000L, 4000L, 4000L), rests);
        assertFalse(stance.hasSlack(millis * 1_000_000));
    }

    @Test
    void aMemberThatFallsBehindWhileItListensBeginsAgain() {
        fallBehind();
        run(300, 5, 0);
        assertTrue(stance.listens());
        run(STEP_MILLIS, 5, 50);
        assertFalse(stance.listens());

        run(300, 5, 0);
        assertTrue(stance.isAside());
        run(150, 5, 0);
        assertFalse(stance.isAside());
    }

    @Test
    void aMemberThatIsLevelReturnsAtOnceWhenTheLedgerStandsStill() {
        for (int i = 0; i < 4; i++) {
            while (stance.isAside()) run(STEP_MILLIS, 5, 0);
            fallBehind();
        }
        run(200, 0, 0);
        assertFalse(stance.isAside());
    }

    @Test
    void aMemberWhomNobodyCanSendTheLastBlocksReturnsToOrdering() {
        fallBehind();
        run(900, 0, 50);
        assertTrue(stance.isAside());
        run(200, 0, 50);
        assertFalse(stance.isAside());
    }

    @Test
    void aMemberThatHasJustReturnedFollowsBlocksButIsJudgedByWhatItDecides() {
        fallBehind();
        while (stance.isAside()) run(STEP_MILLIS, 5, 0);
        long returned = certified;

        assertTrue(stance.follows(millis * 1_000_000));
        assertEquals(returned, stance.ownHeight(returned + 40, 0, millis * 1_000_000));
        assertEquals(returned + 9, stance.ownHeight(returned + 40, returned + 9, millis * 1_000_000));

        run(5000, 5, 0);
        assertTrue(stance.follows(millis * 1_000_000));
        isStrained = false;
        run(4000, 5, 0);
        assertFalse(stance.follows(millis * 1_000_000));
        assertEquals(certified, stance.ownHeight(certified, 0, millis * 1_000_000));
    }

    private void fallBehind() {
        while (!stance.isAside()) run(STEP_MILLIS, 5, 50);
    }

    private void run(int forMillis, int blocksPerStep, int blocksBehind) {
        for (long end = millis + forMillis; millis < end; ) {
            millis += STEP_MILLIS;
            certified += blocksPerStep;
            stance.look(certified - blocksBehind, certified, false, isStrained, millis * 1_000_000);
        }
    }
}
