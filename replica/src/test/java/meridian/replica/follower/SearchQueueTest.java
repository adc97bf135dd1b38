package meridian.replica.follower;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Finding;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import org.junit.jupiter.api.Test;

/// What keeps an overload from outlasting its cause. Each test begins with search 0 under way.
class SearchQueueTest {
    private static final int SEARCH_BYTES = 1000;

    private final List<String> events = new ArrayList<>();
    private final Queue<Runnable> endings = new ArrayDeque<>();
    private final Clock clock = new Clock();
    private final SearchQueue queue = new SearchQueue(clock, 2 * SEARCH_BYTES);

    SearchQueueTest() {
        ask(0, 0, "under way");
        events.clear();
    }

    @Test
    void aRepeatTakesThePlaceOfItsWaitingCopy() {
        ask(1, 0, "chain");
        ask(2, 0, "feed");
        ask(3, 0, "chain");

        assertEquals(List.of("1 superseded", "3 searched", "2 searched"), finishAll());
    }

    @Test
    void aQuestionThatItsGatewayHasGivenUpIsNotSearchedFor() {
        ask(1, 0, "chain");
        clock.nowNanos += Duration.ofSeconds(2).toNanos();
        ask(2, 0, "feed");

        assertEquals(List.of("1 declined", "2 searched"), finishAll());
    }

    @Test
    void aBankThatHoldsItsShareIsDeclinedAndNoOtherIs() {
        for (int id = 1; id <= 3; id++) ask(id, 0, "topic " + id);
        ask(4, 1, "chain");

        assertEquals(List.of("3 declined", "1 searched", "4 searched", "2 searched"), finishAll());
    }

    private void ask(long id, int bank, String topic) {
        queue.add(new Noting(new Peer.Gateway(bank, 1), id, events), out -> out.text(topic), SEARCH_BYTES, ending -> {
            events.add(id + " searched");
            endings.add(ending);
        });
    }

    private List<String> finishAll() {
        while (!endings.isEmpty()) endings.remove().run();
        return events;
    }

    private record Noting(Peer.Gateway gateway, long queryId, List<String> events) implements Asker {
        @Override
        public void answer(Anchor anchor, Finding finding) {
            events.add(queryId + " answered");
        }

        @Override
        public void unavailable() {
            events.add(queryId + " declined");
        }

        @Override
        public void superseded() {
            events.add(queryId + " superseded");
        }
    }

    private static final class Clock implements Loop {
        long nowNanos;

        @Override
        public void post(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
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
