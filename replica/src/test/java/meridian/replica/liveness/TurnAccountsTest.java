package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.committee.Peer;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class TurnAccountsTest {
    private static final int FAULTS = 2;
    private static final long TIMEOUT_NANOS = 60 * MILLI;
    private static final Peer.Node ONE = new Peer.Node("one");
    private static final Peer.Node TWO = new Peer.Node("two");
    private static final Peer.Node THREE = new Peer.Node("three");

    private final TurnAccounts accounts = new TurnAccounts(Timing.DEFAULT);

    @Test
    void aTurnEndsHoweverWellItGoes() {
        hold(ONE, 1400);
        assertFalse(accounts.isUsedUp(ONE));
        hold(ONE, 300);
        assertTrue(accounts.isUsedUp(ONE));
        assertFalse(accounts.isOverdrawn(ONE, TIMEOUT_NANOS));
        hold(ONE, 100);
        assertTrue(accounts.isOverdrawn(ONE, TIMEOUT_NANOS));
    }

    @Test
    void aMemberHasAnotherTurnOnlyOnceFOthersHaveLed() {
        hold(ONE, 1500);
        hold(TWO, 1500);
        assertTrue(accounts.isUsedUp(ONE));
        hold(THREE, 1);
        assertFalse(accounts.isUsedUp(ONE));
        assertTrue(accounts.isUsedUp(TWO));
    }

    @Test
    void earlierLeadersBlocksThatAreExecutedLateDoNotLengthenATurn() {
        accounts.began(ONE);
        accounts.held(1500 * MILLI);
        accounts.led(TWO, 0, FAULTS);
        accounts.led(THREE, 0, FAULTS);
        assertTrue(accounts.isUsedUp(ONE));
    }

    @Test
    void viewsThatAllFailUseUpNobodysTurnForGood() {
        hold(ONE, 2000);
        accounts.forgive();
        accounts.began(ONE);
        assertFalse(accounts.isUsedUp(ONE));
    }

    @Test
    void wasteAddsUpForItsOwnProposerAlone() {
        assertFalse(accounts.led(ONE, 200 << 10, FAULTS));
        assertFalse(accounts.led(TWO, 100 << 10, FAULTS));
        assertTrue(accounts.led(ONE, 100 << 10, FAULTS));
    }

    private void hold(Peer.Node leader, long millis) {
        accounts.began(leader);
        accounts.held(millis * MILLI);
        accounts.led(leader, 0, FAULTS);
    }
}
