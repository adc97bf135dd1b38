package meridian.testkit.chaos.traffic;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.testkit.chaos.history.Status;
import meridian.testkit.chaos.traffic.Api.Reply;
import org.junit.jupiter.api.Test;

/// A return begins to wait at the gateway `one` at second 0, and another is cancelled.
class ResendsTest {
    private static final int CANCELLED = 0;
    private static final int WAITING = 1;
    private static final Reply PENDING = new Reply(200, "<TxSts>PDNG</TxSts>", Status.FAILED);
    private static final Reply DEAD = new Reply(0, "", Status.FAILED);
    private static final Reply FROZEN = new Reply(0, "", Status.TIMED_OUT);

    private final Resends resends = new Resends();

    ResendsTest() {
        call(WAITING, "one", 0, 3, PENDING);
    }

    @Test
    void aReturnWhoseResendsAllWentToALostGatewayMayBeCancelled() {
        call(CANCELLED, "two", 0, 5, FROZEN);
        call(CANCELLED, "two", 5, 8, PENDING);
        assertTrue(isExcusedAt(8));
    }

    @Test
    void butNotWithinSevenSeconds() {
        call(CANCELLED, "two", 0, 5, FROZEN);
        assertFalse(isExcusedAt(6));
    }

    @Test
    void norIfItWasResentWhereTheOtherWaited() {
        for (int second = 0; second < 12; second += 3) call(CANCELLED, "one", second, second + 3, PENDING);
        assertFalse(isExcusedAt(12));
    }

    @Test
    void norJustAfterABlackout() {
        call(CANCELLED, "one", 4, 4, DEAD);
        call(WAITING, "one", 5, 5, DEAD);
        call(WAITING, "one", 20, 23, PENDING);
        assertFalse(isExcusedAt(23));
    }

    @Test
    void aResendAfterTheWaitComesTooLate() {
        call(CANCELLED, "one", 7, 10, PENDING);
        assertTrue(isExcusedAt(10));
    }

    private boolean isExcusedAt(int second) {
        call(CANCELLED, "one", second, second, new Reply(200, "<Cd>DS02</Cd>", Status.FAILED));
        return resends.excuseCancelOf(CANCELLED);
    }

    private void call(int part, String gateway, int sent, int ended, Reply reply) {
        resends.add(part, gateway, SECONDS.toNanos(sent), SECONDS.toNanos(ended), reply);
    }
}
