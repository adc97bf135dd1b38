package meridian.testkit.load.message;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import meridian.protocol.json.Json;
import meridian.protocol.wire.Reader;
import meridian.testkit.load.check.Balances;
import meridian.testkit.load.check.Checker;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.check.Posting;
import meridian.testkit.load.message.MockGateway.Mood;
import meridian.testkit.load.message.MockLedger.Lie;
import meridian.testkit.load.report.GatewayCosts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/// Runs the generator against mock gateways, which are honest, tell one lie, or fail.
class MessageLoadTest {
    private static final int BANKS = 3;
    private static final int SINGLES = 200;
    private static final int LINES = 60;
    private static final long OPENING = 100_000_000;
    private static final Duration PATIENT = Duration.ofSeconds(60);

    private final Stage stage = Stage.of(BANKS, new Stage.Rates(SINGLES, LINES, 0.1), new Habits(7, 5, 0, 0.1), 0, 1);
    private final Queue<Posting> postings = new ConcurrentLinkedQueue<>();
    private final ObjectNode report = Json.object();
    private final Findings findings = new Findings();
    private List<String> failures = List.of();
    private int callsAtTheWriter;

    @Test
    void anHonestRunPassesAndCountsEveryPayment() throws Exception {
        run(Lie.NONE, PATIENT, Mood.SERVING);

        assertPassed();
        for (String kind : List.of("", "/lines")) {
            var counts = List.of("/paid", "/declined", "/rejected_by_payee").stream()
                    .map(field -> report.at(kind + field).asInt())
                    .toList();
            assertTrue(counts.stream().allMatch(count -> count > 0), counts::toString);
            assertEquals(
                    kind.isEmpty() ? SINGLES : LINES,
                    counts.stream().mapToInt(count -> count).sum());
            assertEquals(0, report.at(kind + "/retried").asInt());
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "LOSES_A_CREDIT", "TIMES_OUT"})
    void oneWrongAnswerIsFound(Lie lie) throws Exception {
        run(lie, PATIENT, Mood.SERVING);

        assertNotEquals(0, findings.count());
    }

    @Test
    void aPaymentWhosePayeeNeverHearsIsUnfinished() throws Exception {
        run(Lie.LOSES_A_CREDIT, Duration.ofSeconds(2), Mood.SERVING);

        assertNotEquals(0, bothKinds("unfinished"));
        assertTrue(failures.getFirst().contains("no status or no credit"), failures::toString);
    }

    @Test
    void aTimeOutIsCountedAndFailsTheRun() throws Exception {
        run(Lie.TIMES_OUT, PATIENT, Mood.SERVING);

        assertEquals(List.of(), findings.examples());
        assertEquals(1, bothKinds("timed_out"));
        assertEquals(List.of("1 payments were rejected because their limit passed"), failures);
    }

    @Test
    void anOverloadGetsFewResendsAndNothingCountsAsFast() throws Exception {
        run(Lie.NONE, Duration.ofMillis(1500), Mood.OVERLOADED);

        assertEquals(SINGLES + LINES, bothKinds("unfinished"));
        assertEquals(0, report.path("certified_per_second").asDouble());
        assertTrue(report.path("p50_ms").asDouble() >= 7000, report::toString);
        // Each waits a second after a refusal, and the payers stop after 2.5 s.
        assertTrue(bothKinds("retried") <= 2 * (SINGLES + LINES), report::toString);
        assertEquals(List.of(), findings.examples());
    }

    @ParameterizedTest
    @EnumSource(names = {"HANGING_UP", "SILENT"})
    void aPayerTurnsToItsOtherGateway(Mood ofTheWriter) throws Exception {
        var singlesAlone = Stage.of(BANKS, new Stage.Rates(SINGLES, 0, 0), new Habits(1, 5, 0, 0), 0, 2);
        run(singlesAlone, Lie.NONE, PATIENT, ofTheWriter, Mood.SERVING);

        assertPassed();
        assertEquals(2 * SINGLES, report.path("paid").asInt());
        assertNotEquals(0, callsAtTheWriter);
        assertEquals(callsAtTheWriter, report.path("retried").asInt());
    }

    private void assertPassed() {
        assertEquals(List.of(), findings.examples());
        assertEquals(List.of(), failures);
    }

    private long bothKinds(String field) {
        return report.path(field).asLong() + report.path("lines").path(field).asLong();
    }

    private void run(Lie lie, Duration drain, Mood mood) throws Exception {
        run(stage, lie, drain, mood);
    }

    /// It is judged on a host that had no banks of its own, so all of it passes the encoding between hosts.
    private void run(Stage of, Lie lie, Duration drain, Mood... moods) throws Exception {
        var ledger = new MockLedger(of.script(), of.spellings(), lie, postings::add);
        var gateways = Arrays.stream(moods)
                .map(mood -> new MockGateway(ledger, mood, 1, null))
                .toList();
        MessageLoad first = of.load(List.of(), null, drain);
        try {
            first.addAll(
                    new Reader(of.drive(gateways.stream().map(MockGateway::port).toList(), null, drain)
                            .encoded()));
        } finally {
            gateways.forEach(MockGateway::close);
        }
        callsAtTheWriter = gateways.getFirst().paymentCalls.get();
        failures = first.report(report, GatewayCosts.UNKNOWN, findings);
        findings.addAll(replay(of.accounts(), first));
    }

    private Findings replay(long[] accounts, MessageLoad load) {
        var opening = new long[accounts.length];
        Arrays.fill(opening, OPENING);
        long[] closing = opening.clone();
        for (Posting posting : postings) {
            closing[Arrays.binarySearch(accounts, posting.from())] -= posting.amount();
            closing[Arrays.binarySearch(accounts, posting.to())] += posting.amount();
        }
        var checker = new Checker(
                        load.traffic(),
                        load.transcript(),
                        Balances.of(0, accounts, opening, BANKS),
                        Balances.of(Integer.MAX_VALUE, accounts, closing, BANKS))
                .alone();
        postings.stream().sorted(Comparator.comparingLong(Posting::height)).forEach(checker);
        return checker.finish();
    }
}
