package meridian.gateway.tally;

import static meridian.gateway.tally.MessageTally.OTHER_BANKS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import meridian.gateway.iso.Verdict;
import meridian.gateway.tally.MessageTally.Direction;
import meridian.gateway.tally.MessageTally.Series;
import org.junit.jupiter.api.Test;

class MessageTallyTest implements MessageTally.Display {
    private static final int NAMED = 20;
    private static final Verdict SILENT = Verdict.rejected("AB05", "payee_silent");

    private final Map<Series, LongSupplier> shown = new HashMap<>();
    private long nanos;
    private final MessageTally tally = new MessageTally(NAMED, () -> nanos, this);

    @Override
    public void show(Series series, LongSupplier count) {
        shown.put(series, count);
    }

    @Override
    public void hide(Series series) {
        shown.remove(series);
    }

    @Test
    void aThousandBanksWithAnyCodesMakeFewSeriesAndLoseNoCount() {
        for (int bank = 0; bank < 1000; bank++) {
            tally.sent(bank, Verdict.PAID);
            for (int code = 0; code < 300; code++) tally.sent(bank, Verdict.rejected("X" + code, "rejected_by_payee"));
        }
        assertTrue(shown.size() <= 2 * NAMED + MessageTally.MOST_REASONS + 1, shown.size() + " series");
        assertEquals(
                301_000,
                shown.values().stream().mapToLong(LongSupplier::getAsLong).sum());
    }

    @Test
    void paymentsThatSucceedKeepNoFailureOut() {
        for (int bank = 0; bank < 1000; bank++) tally.sent(bank, Verdict.PAID);
        tally.sent(999, SILENT);
        assertTrue(shown.containsKey(new Series(Direction.SENT, 999, SILENT)));
    }

    @Test
    void oldFailuresGiveWayToANewOne() {
        for (int bank = 0; bank < NAMED; bank++) tally.sent(bank, SILENT);
        for (int hour = 0; hour < 2; hour++) {
            nanos += MessageTally.IDLE.toNanos();
            tally.sent(0, SILENT);
            tally.sent(999, SILENT);
        }
        assertTrue(shown.containsKey(new Series(Direction.SENT, OTHER_BANKS, SILENT)));
        assertTrue(shown.containsKey(new Series(Direction.SENT, 999, SILENT)));
        assertTrue(shown.containsKey(new Series(Direction.SENT, 0, SILENT)));
        assertFalse(shown.containsKey(new Series(Direction.SENT, 1, SILENT)));
    }

    @Test
    void aSystemIsMissedFromItsLastPollOrItsFirstPayment() {
        PollWatch polls = tally.polls();
        tally.sent(1, Verdict.PAID);
        assertEquals(Double.NaN, polls.unpolledSeconds());
        tally.received(1, SILENT);
        nanos += 5_000_000_000L;
        tally.received(1, SILENT);
        assertEquals(5, polls.unpolledSeconds());
        var poll = polls.during(new CompletableFuture<String>());
        nanos += 60_000_000_000L;
        assertEquals(0, polls.unpolledSeconds());
        poll.complete("");
        nanos += 2_000_000_000L;
        assertEquals(2, polls.unpolledSeconds());
    }
}
