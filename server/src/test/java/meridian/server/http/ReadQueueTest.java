package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/// Pipelined reads share the fate of the one that waited before them, within bounds.
class ReadQueueTest {
    private final EmbeddedChannel thread = new EmbeddedChannel();
    private final Party party = new Shares(new HttpLimits(1024, 0, 10, 1000), Set.of("B01"), 1024).of("B01");
    private final List<String> outcomes = new ArrayList<>();
    private long now;
    private long readNanos;
    private final ReadQueue queue = new ReadQueue(thread.eventLoop(), () -> now);

    ReadQueueTest() {
        queue.offer(party, "spends the budget", () -> now += 2_000_000, () -> {});
    }

    @Test
    void aTurnServesAPipelineButNotAnEndlessOne() {
        pipeline(Collections.nCopies(100, "long"));
        pipeline(List.of("other"));
        assertEquals(List.of(), outcomes);

        turnAfter(20);
        assertEquals(101, outcomes.size());
        assertEquals(1 + ReadQueue.MOST_FOLLOWERS, outcomes.indexOf("other"));
    }

    @Test
    void slowReadsHaveNoFollowers() {
        readNanos = 2_000_000;
        pipeline(List.of("slow", "slow"));

        turnAfter(20);
        assertEquals(List.of("slow"), outcomes);
        turnAfter(20);
        assertEquals(List.of("slow", "slow"), outcomes);
    }

    @Test
    void followersAreChargedToTheBudget() {
        readNanos = 100_000;
        pipeline(Collections.nCopies(100, "long"));

        turnAfter(20);
        assertEquals(15, outcomes.size());
    }

    @Test
    void aStormsPipelineIsRefusedAtOnceButNotItsReadsOfAnotherRoute() {
        pipeline(List.of("storm", "storm", "storm", "other"));
        pipeline(List.of("storm"));

        turnAfter(3000);
        assertEquals(List.of("refused", "refused", "refused", "storm", "other"), outcomes);
    }

    @Test
    void aBurstIsNotRefused() {
        for (int i = 0; i < 10; i++) pipeline(List.of("burst", "burst"));

        turnAfter(1500);
        assertEquals(20, outcomes.size());
        assertFalse(outcomes.contains("refused"));
    }

    /// Offers each once the one before it has its outcome, as a connection does.
    private void pipeline(List<String> routes) {
        if (routes.isEmpty()) return;
        List<String> rest = routes.subList(1, routes.size());
        queue.offer(party, routes.getFirst(), () -> end(routes.getFirst(), rest), () -> end("refused", rest));
    }

    private void end(String outcome, List<String> rest) {
        outcomes.add(outcome);
        now += readNanos;
        pipeline(rest);
    }

    private void turnAfter(long millis) {
        now += millis * 1_000_000;
        thread.freezeTime();
        thread.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
        thread.runScheduledPendingTasks();
    }
}
