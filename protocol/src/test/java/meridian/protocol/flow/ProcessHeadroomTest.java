package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A server on four cores that answers writes in their order, on a simulated clock. A quiet party pays
/// twice a second throughout, and must never be refused.
class ProcessHeadroomTest {
    private static final long MILLI = 1_000_000;
    private static final int SINGLE = 5;
    private static final int FILE = 240_000;

    private record Open(Headroom.Permit permit, long sinceMs) {}

    private record Span(int served, int refused, long longestWaitMs) {}

    private long nowMs;
    private final Headroom process = new Headroom(Bounds.writesOn(4), () -> nowMs * MILLI);
    private final Headroom quiet = newPart();
    private final List<Headroom> others =
            Stream.generate(this::newPart).limit(250).toList();
    private final ArrayDeque<Open> open = new ArrayDeque<>();
    private int busyParties = others.size();
    private int cost = SINGLE;
    private long leastWaitMs = 20;

    @ParameterizedTest
    @CsvSource({"1, 5", "30, 5", "250, 100"})
    void tenTimesTheCapacityIsRefusedAndTheRestIsServedSoonAtTheFullRate(int parties, int costOfEach) {
        cost = costOfEach;
        busyParties = parties;
        Span first = run(8000, 20, 2);
        assertTrue(first.longestWaitMs < 4000, first.toString());

        Span steady = run(10_000, 20, 2);
        assertEquals(20_000, steady.served);
        assertTrue(steady.longestWaitMs < 1200, steady.toString());

        run(2000, 1, 2);
        assertEquals(new Span(1002, 0, leastWaitMs), run(1000, 1, 2));
    }

    @Test
    void aServerThatLosesMostOfItsCoresCatchesUp() {
        busyParties = 20;
        assertEquals(0, run(20_000, 2, 8).refused);
        run(10_000, 2, 1);
        Span steady = run(10_000, 2, 1);
        assertEquals(10_000, steady.served);
        assertTrue(steady.longestWaitMs < 1200, steady.toString());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 250})
    void aStallOfTwoSecondsRefusesNothing(int parties) {
        busyParties = parties;
        assertEquals(0, run(10_000, 10, 20).refused + run(2000, 10, 0).refused + run(5000, 10, 20).refused);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 250})
    void norDoesABurstAtAColdServerOrWhatFollowsIt(int parties) {
        busyParties = parties;
        assertEquals(0, run(100, 200, 0).refused + run(5000, 0, 5).refused + run(3000, 2, 5).refused);
    }

    @Test
    void aServerThatAlwaysTakesLongGetsItsRateBack() {
        busyParties = 1;
        leastWaitMs = 700;
        assertTrue(run(10_000, 50, 10).refused > 0);
        run(30_000, 5, 10);
        assertEquals(0, run(3000, 5, 10).refused);
    }

    @Test
    void aLightLoadIsNotRefusedBecauseTheLedgerTakesSeconds() {
        busyParties = 1;
        cost = 1;
        leastWaitMs = 2000;
        assertEquals(0, run(10_000, 1, 10).refused);
    }

    @Test
    void ofManyFilesAtOnceAColdServerBeginsOne() {
        assertEquals(1, filesBegun());
        assertEquals(0, run(10_000, 1, 2).refused);
    }

    @Test
    void andOneThatHasLatelyBeenQuickBeginsMore() {
        cost = 100;
        run(5000, 2, 2);
        assertEquals(3, filesBegun());
    }

    @Test
    void aPartyWhoseWritesHangTakesOnlyItsOwnRoom() {
        Headroom hung = newPart();
        assertTrue(Stream.generate(() -> tryBegin(hung, FILE) == null).limit(10).anyMatch(refused -> refused));
        assertEquals(0, run(10_000, 10, 20).refused);
    }

    @Test
    void norDoesOneWhoseOwnAnswersComeLateKeepOutANeighboursFile() {
        busyParties = 1;
        leastWaitMs = 3000;
        run(4000, 1, 1);
        for (int second = 0; second < 20; second++) {
            run(1000, 1, 1);
            assertTrue(quiet.admits(FILE / 20), "refused at " + nowMs + " ms");
        }
    }

    private Headroom newPart() {
        return process.newPart(Bounds.WRITES);
    }

    private static Headroom.@Nullable Permit tryBegin(Headroom part, long cost) {
        return part.admits(cost) ? part.begin(cost) : null;
    }

    private long filesBegun() {
        return others.stream()
                .map(_ -> tryBegin(newPart(), FILE))
                .filter(job -> job != null)
                .count();
    }

    private Span run(int millis, int offeredEachMs, int servedEachMs) {
        int served = 0;
        int refused = 0;
        long longestMs = 0;
        for (int step = 0; step < millis; step++, nowMs++) {
            for (int i = 0; i < offeredEachMs; i++) {
                var job = tryBegin(others.get((step * offeredEachMs + i) % busyParties), cost);
                if (job == null) refused++;
                else open.add(new Open(job, nowMs));
            }
            if (nowMs % 500 == 0) payQuietly();
            for (int i = 0; i < servedEachMs && !open.isEmpty() && nowMs - open.element().sinceMs >= leastWaitMs; i++) {
                longestMs = Math.max(longestMs, nowMs - open.element().sinceMs);
                open.remove().permit.finish();
                served++;
            }
        }
        return new Span(served, refused, longestMs);
    }

    private void payQuietly() {
        var job = tryBegin(quiet, SINGLE);
        assertNotNull(job, "the quiet party was refused at " + nowMs + " ms");
        open.add(new Open(job, nowMs));
    }
}
