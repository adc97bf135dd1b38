package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private final HandLoop loop = new HandLoop();
    private final Pacer<String> pacer =
            new Pacer<>(loop, new TokenBucket(1000, Duration.ofNanos(1), 0), 3, Duration.ofSeconds(1));
    private final List<String> log = new ArrayList<>();

    @Test
    void sendersTakeTurnsAtTheBucketsRate() {
        for (int i = 0; i < 4; i++) ask("greedy", 100);
        assertFalse(ask("greedy", 100));
        ask("modest", 100);

        loop.runAll();
        assertEquals(List.of("greedy 0", "greedy 100", "modest 200", "greedy 300", "greedy 400"), log);
    }

    @Test
    void workThatWaitedTooLongCostsNothing() {
        ask("large", 2000);
        ask("stale", 5000);
        loop.runAll();
        ask("fresh", 1);

        assertEquals(List.of("large 0", "stale expired", "fresh 2000"), log);
    }

    private boolean ask(String sender, long tokens) {
        return pacer.submit(
                sender,
                () -> {
                    log.add(sender + " " + loop.nowNanos / 1_000_000);
                    return tokens;
                },
                () -> log.add(sender + " expired"));
    }
}
