package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.client.Basis;
import meridian.protocol.message.ClientMessage.Subscribe;
import org.junit.jupiter.api.Test;

class WishesTest {
    private long nowNanos;
    private boolean isIdle;
    private final Wishes wishes = new Wishes(() -> nowNanos, () -> isIdle);

    @Test
    void aQuietGatewayWantsEveryStatementAtOnce() {
        passSecond(10);
        assertEquals(new Subscribe(1, true, true), wishes.renew(1));
    }

    @Test
    void aBusyGatewayWantsOnlyWhatItsCallersHaveLatelyNeeded() {
        passSecond(150);
        wishes.needed(Basis.VOTED);
        assertEquals(new Subscribe(1, false, false), wishes.renew(1));

        wishes.needed(Basis.LOCKED);
        assertTrue(wishes.haveGrown());
        assertEquals(new Subscribe(1, true, false), wishes.renew(1));
        assertFalse(wishes.haveGrown());

        passSecond(300);
        assertEquals(new Subscribe(1, false, false), wishes.renew(1));
    }

    @Test
    void aGatewayThatALateLedgerHasSlowedAsksForNoMoreFrames() {
        passSecond(150);
        passSecond(160);
        assertEquals(new Subscribe(1, false, false), wishes.renew(1));

        isIdle = true;
        passSecond(170);
        assertEquals(new Subscribe(1, true, true), wishes.renew(1));
    }

    @Test
    void aGatewayIsBusyAsSoonAsItHasSentEnough() {
        nowNanos += 300_000_000;
        wishes.tick(50, 30);
        assertEquals(new Subscribe(1, false, false), wishes.renew(1));
    }

    @Test
    void aQuietGatewayAmongManyLetsCommitsWaitUnlessItHasLatelyNeededThem() {
        wishes.tick(0, 1000);
        assertEquals(new Subscribe(1, true, false), wishes.renew(1));
        wishes.needed(Basis.COMMIT);
        assertTrue(wishes.haveGrown());
        nowNanos += 9_000_000_000L;
        assertEquals(new Subscribe(1, true, true), wishes.renew(1));
        nowNanos += 1_000_000_000L;
        assertEquals(new Subscribe(1, true, false), wishes.renew(1));
    }

    private void passSecond(long batches) {
        nowNanos += 1_000_000_000;
        wishes.tick(batches, 30);
    }
}
