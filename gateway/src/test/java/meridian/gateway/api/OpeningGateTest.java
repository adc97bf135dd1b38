package meridian.gateway.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.server.http.Gate;
import meridian.server.http.HttpError;
import org.junit.jupiter.api.Test;

class OpeningGateTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final long REFUSAL_NANOS = OpeningGate.WITHOUT_QUORUM.toNanos();

    private final OpeningGate start = new OpeningGate(() -> 0);
    private GatewayState state = GatewayState.OPENING;
    private boolean hasQuorum;

    @Test
    void onlyLargeWritesWaitForTheOpening() {
        assertFalse(starts(write(), 0));
        assertEquals(0, write().nanosToWait(OpeningGate.LARGE_BYTES - 1, 0));
    }

    @Test
    void theyAreRefusedInTimeUnlessAQuorumHasShown() {
        Gate refused = write();
        Gate kept = write();
        assertFalse(starts(refused, 0) || starts(kept, 0));

        assertThrows(HttpError.class, () -> starts(refused, REFUSAL_NANOS));
        hasQuorum = true;
        assertFalse(starts(kept, REFUSAL_NANOS));
        assertTrue(starts(kept, TIMEOUT.toNanos() / 2));
    }

    @Test
    void aBacklogStartsWithOneWriteAndGrowsWithEachRoundOfAnswers() {
        assertEquals(List.of(), startedOfTwenty());
        state = GatewayState.WRITING;

        for (int expected : new int[] {1, 2, 6, 18, 20}) {
            List<Gate> started = startedOfTwenty();
            assertEquals(expected, started.size());
            started.forEach(Gate::leave);
        }
    }

    @Test
    void withoutABacklogNothingWaits() {
        state = GatewayState.WRITING;

        assertEquals(20, startedOfTwenty().size());
    }

    @Test
    void norOnceTheStartIsOver() {
        assertFalse(starts(write(), 0));
        assertTrue(starts(write(), OpeningGate.LENGTH.toNanos()));
    }

    private List<Gate> startedOfTwenty() {
        return Stream.generate(this::write)
                .limit(20)
                .filter(gate -> starts(gate, 0))
                .toList();
    }

    private Gate write() {
        return start.gateFor(() -> new GatewayStatus(state, "", hasQuorum, 1, 0, 0, 0, 0, 0, 0), TIMEOUT);
    }

    private static boolean starts(Gate gate, long now) {
        return gate.nanosToWait(OpeningGate.LARGE_BYTES, now) == 0;
    }
}
