package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.transport.network.Preamble.Kind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Whose handshake begins when, on a clock that the test turns. The lobby begins 4,000 a second.
class DoorTest {
    private static final long MILLI = 1_000_000;
    private static final long HANDSHAKE_NANOS = MILLI / 4;
    private static final long ROUND_TRIP_NANOS = 65 * MILLI;

    private record Task(long dueNanos, long number, Runnable body) {}

    private record Begun(String label, long millis) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private final List<Begun> begun = new ArrayList<>();
    private long nowNanos;
    private long lobbyFreeNanos;
    private final Loop loop = new Clock();
    private final Door door = new Door(loop);

    @Test
    void theLargestRosterComesInAtTheLobbysPaceWithNodesFirstAndSparesLast() {
        for (int bank = 0; bank < Roster.MAX_BANKS; bank++) {
            for (Lane lane : List.of(Lane.QUERIES, Lane.VOTES, Lane.DATA)) {
                call("spare", "spare " + bank, new Preamble(lane, Kind.SPARE), new Peer.Gateway(bank, 2));
                String label = lane == Lane.QUERIES ? "reader" : "writer";
                call(label, "writer " + bank, new Preamble(lane, Kind.GATEWAY), new Peer.Gateway(bank, 1));
            }
        }
        loop.after(500 * MILLI, () -> call("node", "n", new Preamble(Lane.VOTES, Kind.NODE), new Peer.Node("n")));

        runFor(10_000);

        assertTrue(timesOf("node").getCount() == 1 && timesOf("node").getMax() < 510, "" + timesOf("node"));
        // The first few found nobody waiting.
        List<String> order =
                begun.stream().skip(Door.MAX_BEGINNING).map(Begun::label).toList();
        assertTrue(order.lastIndexOf("writer") < order.indexOf("spare"));
        assertEquals(6 * Roster.MAX_BANKS + 1, begun.size());
        assertTrue(begun.getLast().millis() < 6500, "" + begun.getLast());
    }

    @Test
    void strangersAreRationedAndGainNothingByClaimingToBeNodes() {
        for (int i = 0; i < 10_000; i++) call("stranger", i % 100, new Preamble(Lane.VOTES, Kind.NODE), null);
        loop.after(
                12_000 * MILLI, () -> call("spare", "s", new Preamble(Lane.VOTES, Kind.SPARE), new Peer.Gateway(0, 1)));

        runFor(20_000);

        assertEquals(
                Door.STRANGERS_AT_ONCE + 20 * Door.STRANGERS_PER_SECOND,
                (double) timesOf("stranger").getCount(),
                2);
        // A turn for each of the hundred addresses takes 400 ms.
        assertTrue(timesOf("spare").getCount() == 1 && timesOf("spare").getMax() < 12_900, "" + timesOf("spare"));
    }

    @Test
    void aStrangersFirstRushOfClaimsKeepsNobodyWaitingForLong() {
        for (int i = 0; i < 10_000; i++) call("stranger", "x", new Preamble(Lane.VOTES, Kind.NODE), null);
        call("spare", "s", new Preamble(Lane.VOTES, Kind.SPARE), new Peer.Gateway(0, 1));

        runFor(300);

        assertEquals(1, timesOf("spare").getCount());
    }

    @Test
    void aBankThatDialsWithoutEndIsRationedToo() {
        for (int i = 0; i < 10_000; i++)
            call("bank", i, new Preamble(Lane.VOTES, Kind.GATEWAY), new Peer.Gateway(0, i));

        runFor(4000);

        assertEquals(
                Door.STRANGERS_AT_ONCE + 4 * Door.STRANGERS_PER_SECOND + Door.REFUNDS_AT_ONCE,
                (double) begun.size(),
                3);
    }

    /// A caller that is turned away calls again.
    private void call(String label, Object origin, Preamble preamble, @Nullable Peer proves) {
        door.knock(origin, preamble, new Door.Caller() {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void begin() {
                begun.add(new Begun(label, nowNanos / MILLI));
                lobbyFreeNanos = Math.max(lobbyFreeNanos, nowNanos) + HANDSHAKE_NANOS;
                loop.after(lobbyFreeNanos - nowNanos, door::begun);
                if (proves != null) loop.after(lobbyFreeNanos - nowNanos + ROUND_TRIP_NANOS, () -> door.proved(proves));
            }

            @Override
            public void turnAway() {
                loop.after(125 * MILLI, () -> call(label, origin, preamble, proves));
            }
        });
    }

    private LongSummaryStatistics timesOf(String label) {
        return begun.stream()
                .filter(one -> one.label.equals(label))
                .mapToLong(Begun::millis)
                .summaryStatistics();
    }

    private void runFor(long millis) {
        while (!tasks.isEmpty() && tasks.element().dueNanos <= millis * MILLI) {
            Task next = tasks.remove();
            nowNanos = next.dueNanos;
            next.body.run();
        }
    }

    private final class Clock implements Loop {
        private long posted;

        @Override
        public void post(Runnable task) {
            after(0, task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            tasks.add(new Task(nowNanos + delayNanos, posted++, task));
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }
}
