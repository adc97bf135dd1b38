package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/// One thread, a millisecond at a time.
class MessageHeadroomTest {
    /// Each message passes the thread so many more times.
    private static final int LATER_STEPS = 5;

    private long nowMs;
    private final Headroom room = new Headroom(Bounds.MESSAGES, () -> nowMs * 1_000_000);
    private final ArrayDeque<Runnable> thread = new ArrayDeque<>();
    private final ArrayDeque<Long> unread = new ArrayDeque<>();
    private int served;
    private int refused;
    private long longestMs;

    private void run(int millis, int offeredEach, int servedEach) {
        served = refused = 0;
        longestMs = 0;
        for (long end = nowMs + millis; nowMs < end; nowMs++) {
            for (int i = 0; i < offeredEach; i++) offer();
            for (int i = 0; i < servedEach * (1 + LATER_STEPS) && !thread.isEmpty(); i++)
                thread.remove().run();
        }
    }

    /// From the sockets of 3,000 connections. Each is served as soon as it is read, and refusing takes a tenth as long.
    private void read(int millis, int offeredEach, int servedEach) {
        served = refused = 0;
        longestMs = 0;
        int tenths = 0;
        for (long end = nowMs + millis; nowMs < end; nowMs++) {
            for (int i = 0; i < offeredEach && unread.size() < 3000; i++) unread.add(nowMs);
            for (tenths = Math.min(tenths, 0) + 10 * servedEach; tenths > 0 && !unread.isEmpty(); tenths--) {
                long waitedMs = nowMs - unread.remove();
                longestMs = Math.max(longestMs, waitedMs);
                if (room.admits(Bounds.OFFER_COST, waitedMs * 1_000_000)) {
                    room.begin(Bounds.OFFER_COST).finish();
                    served++;
                    tenths -= 9;
                } else {
                    refused++;
                }
            }
        }
    }

    private void offer() {
        if (!room.admits(Bounds.OFFER_COST)) {
            refused++;
            return;
        }
        long sinceMs = nowMs;
        Headroom.Permit permit = room.begin(Bounds.OFFER_COST);
        thread.add(() -> {
            permit.waitsForOthers();
            pass(LATER_STEPS, () -> {
                permit.finish();
                served++;
                longestMs = Math.max(longestMs, nowMs - sinceMs);
            });
        });
    }

    private void pass(int steps, Runnable then) {
        if (steps == 0) then.run();
        else thread.add(() -> pass(steps - 1, then));
    }

    @Test
    void anOverloadIsRefusedWhileTheThreadStaysBusyAndWhatIsLetInEndsInTime() {
        run(8000, 30, 3);
        assertTrue(longestMs < 7000, longestMs + " ms");
        run(10_000, 30, 3);
        assertTrue(longestMs < 1000, longestMs + " ms");
        assertTrue(served > 27_000, served + " served");
        run(2000, 1, 3);
        run(1000, 2, 3);
        assertEquals(0, refused);
    }

    /// Each is served as soon as it is read, so hardly any is ever open. Refusing one takes a tenth as long.
    @Test
    void aQueueInTheSocketsIsAnOverloadToo() {
        var sockets = new ArrayDeque<Long>();
        for (int tenths = 0; nowMs < 20_000; nowMs++) {
            if (nowMs == 5000) longestMs = served = 0;
            for (int i = 0; i < 3; i++) sockets.add(nowMs);
            for (tenths = Math.min(tenths, 0) + 10; tenths > 0 && !sockets.isEmpty(); tenths--) {
                long waitedMs = nowMs - sockets.remove();
                longestMs = Math.max(longestMs, waitedMs);
                if (!room.admits(Bounds.OFFER_COST, waitedMs * 1_000_000)) continue;
                room.begin(Bounds.OFFER_COST).finish();
                served++;
                tenths -= 9;
            }
        }

        assertTrue(longestMs < 600, longestMs + " ms");
        assertEquals(15_000 * 7 / 9.0, served, 300);
    }

    /// It serves 300 a second of 3,000, so its own rate says little of how many wait.
    @Test
    void aColdProcessSeesThatQueueWithinTwoSeconds() {
        var sockets = new ArrayDeque<Long>();
        for (; nowMs < 5000 && refused == 0; nowMs++) {
            for (int i = 0; i < 3; i++) sockets.add(nowMs);
            if (nowMs % 3 != 0) continue;
            longestMs = nowMs - sockets.remove();
            if (room.admits(Bounds.OFFER_COST, longestMs * 1_000_000))
                room.begin(Bounds.OFFER_COST).finish();
            else refused++;
        }
        assertTrue(longestMs < 2000, longestMs + " ms");
    }

    /// Its caller has 3,000 connections, so no more than a second's worth can ever wait. Each poll of the inbox would
    /// wait that second too.
    @Test
    void aQueueThatStandsIsAnOverloadThoughItCannotGrow() {
        read(5000, 2, 3);
        read(5000, 4, 3);
        read(10_000, 4, 3);
        assertTrue(longestMs < 500, longestMs + " ms");
        assertTrue(served > 28_000, served + " served");
    }

    /// Four socket threads take turns, and three of them are 600 ms behind.
    @Test
    void onePromptThreadDoesNotHideTheQueuesOfTheOthers() {
        for (; nowMs < 8000; nowMs += 10) {
            long waitedMs = nowMs < 5000 || nowMs % 40 == 0 ? 0 : 600;
            for (int i = 0; i < 50; i++) {
                if (room.admits(Bounds.OFFER_COST, waitedMs * 1_000_000))
                    room.begin(Bounds.OFFER_COST).finish();
                else refused++;
            }
        }
        assertTrue(refused > 0);
    }

    @Test
    void aQueueThatAPauseHasLeftRefusesNothingWhileItShrinks() {
        read(5000, 3, 4);
        read(950, 3, 0);
        read(5000, 3, 4);
        assertEquals(0, refused);
    }

    /// Each has 5,000 lines and takes 400 ms, and they overlap.
    @Test
    void largeFilesThatAreKeptUpWithAreNoPile() {
        long cost = 5000 * Bounds.OFFER_COST;
        var open = new ArrayDeque<Headroom.Permit>();
        for (; nowMs < 60_000; nowMs += 200) {
            if (open.size() == 2) open.remove().finish();
            if (nowMs > 2000) assertTrue(room.admits(cost), "refused at " + nowMs + " ms");
            open.add(room.begin(cost));
        }
    }

    @Test
    void coldCodeThatSoonKeepsUpRefusesNothing() {
        run(500, 1, 0);
        assertEquals(0, refused);
        run(1000, 1, 1);
        assertEquals(0, refused);
        run(3000, 1, 2);
        assertEquals(0, refused);
    }

    /// Each message passes the thread only once.
    @Test
    void norDoesColdCodeThatStallsForASecond() {
        var open = new ArrayDeque<Headroom.Permit>();
        for (; nowMs < 5000; nowMs++) {
            assertTrue(room.admits(Bounds.OFFER_COST), "refused at " + nowMs + " ms");
            open.add(room.begin(Bounds.OFFER_COST));
            long servedEach = Math.min(nowMs / 1000, 2);
            for (int i = 0; i < servedEach && !open.isEmpty(); i++)
                open.remove().finish();
        }
    }

    @Test
    void offersThatHangAtAPayeeTakeNoRoomInAnOverload() {
        for (int i = 0; i < 2000; i++) room.begin(Bounds.OFFER_COST).waitsForOthers();
        int total = 0;
        for (int i = 0; i < 200; i++) {
            if (i == 100) total = 0;
            run(60, 3, 0);
            run(40, 3, 3);
            total += served;
        }
        assertTrue(total > 11_000, total + " served");
    }

    @Test
    void aPauseRefusesNothingAndNeitherDoPayeesThatThinkLong() {
        for (int i = 0; i < 50_000; i++) room.begin(Bounds.OFFER_COST).waitsForOthers();
        run(1000, 1, 3);
        assertEquals(0, refused);
        run(250, 1, 0);
        assertEquals(0, refused);
        run(1000, 1, 3);
        assertEquals(0, refused);
    }
}
