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
    private int queriesRun;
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

    @Test
    void aStormOfQueriesNeitherFillsTheRoomOfAWriteNorHoldsItUp() {
        for (int i = 0; i < 300_000; i++) inbox.offer(new Query());
        inbox.offer(new Counted());
        tasks.remove().run();

        assertEquals(1, ran);
        assertTrue(queriesRun < 100, queriesRun + " queries in one turn");
    }

    @Test
    void aQueryOvertakesNoWrite() {
        for (int i = 0; i < 20; i++) inbox.offer(new Counted());
        inbox.offer(new Query());
        while (queriesRun == 0) tasks.remove().run();

        assertEquals(20, ran);
    }

    private final class Query extends Counted {
        @Override
        public boolean isQuery() {
            return true;
        }

        @Override
        public void run() {
            queriesRun++;
        }
    }

    private void offerAndRun(int calls) {
        for (int i = 0; i < calls; i++) inbox.offer(new Counted());
        while (!tasks.isEmpty()) tasks.remove().run();
    }

    private class Counted implements Inbox.Call {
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
