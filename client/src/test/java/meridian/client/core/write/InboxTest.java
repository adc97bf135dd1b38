package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import meridian.client.ClientSettings;
import meridian.client.core.StoppedLoop;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final int CALL_WEIGHT = 1000;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Inbox inbox = new Inbox(new StoppedLoop(tasks), ClientSettings.DEFAULT, () -> {});
    private int ran;
    private int turnedAway;

    @Test
    void whatALargeBankSendsDuringAPauseOfThreeSecondsIsAllLookedAt() {
        offerAndRun(3 * 300);

        assertEquals(900, ran);
        assertEquals(0, turnedAway);
    }

    @Test
    void beyondItsBoundEveryCallIsStillAnswered() {
        offerAndRun(5000);

        assertTrue(ran < 1200, ran + " calls were kept");
        assertEquals(5000, ran + turnedAway);
    }

    private void offerAndRun(int calls) {
        for (int i = 0; i < calls; i++) inbox.offer(new Counted());
        while (!tasks.isEmpty()) tasks.remove().run();
    }

    private final class Counted implements Inbox.Call {
        @Override
        public int weight() {
            return CALL_WEIGHT;
        }

        @Override
        public boolean isPatient() {
            return true;
        }

        @Override
        public void run() {
            ran++;
        }

        @Override
        public void turnAway(String reason) {
            turnedAway++;
        }
    }
}
