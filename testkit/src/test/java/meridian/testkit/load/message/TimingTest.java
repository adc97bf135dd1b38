package meridian.testkit.load.message;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.message.Trace.Fact;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// The figures of traces that are filled in by hand.
class TimingTest {
    private static final long MS = 1_000_000;
    private static final int BANKS = 3;

    private final Stage stage = Stage.of(BANKS, new Stage.Rates(10_000, 1000, 0), Habits.USUAL, 0, 1);
    private final Script script = stage.script();
    private final Trace trace = new Trace(script.total());

    @Test
    void aWaitEndsWhenBothBanksHaveHeardAndLeavesOutTheThought() {
        pay(_ -> 100, _ -> 60);
        assertEquals(100, singles().path("max_ms").asDouble());
        assertEquals(100, singles().path("p50_ms").asDouble(), 0.1);

        pay(_ -> 100, _ -> 140);
        assertEquals(140, singles().path("max_ms").asDouble());
        assertEquals(140, singles().path("p50_ms").asDouble(), 0.1);
    }

    @Test
    void aBankThatIsCreditedLateIsTheWorstThoughNoPayerNotices() {
        pay(_ -> 100, payment -> script.payeeOf(payment) == 2 && payment % 40 == 0 ? 900 : 100);

        JsonNode figures = singles();
        assertEquals(100, figures.path("p99_ms").asDouble(), 0.1);
        assertEquals(900, figures.path("worst_bank_p99_ms").asDouble(), 1);
        assertEquals(
                "B03 payee",
                figures.path("worst_bank").asString() + " "
                        + figures.path("worst_bank_as").asString());
    }

    @Test
    void phasesPartAWaitAtTheOfferAndTheVerdictForEachPayerAndPayee() {
        pay(payment -> script.payerOf(payment) == 1 ? 220 : 100, payment -> script.payeeOf(payment) == 2 ? 320 : 60);
        for (int payment = 0; payment < script.total(); payment++)
            trace.set(payment, Fact.VERDICT_AT, trace.get(payment, Fact.OFFER_AT) + script.thoughtNanos(payment));

        JsonNode figures = singles();
        assertEquals(20, figures.at("/phases/due_to_offer/max_ms").asDouble());
        assertEquals(80, figures.at("/banks/0/phases/verdict_to_status/max_ms").asDouble());
        assertEquals(200, figures.at("/banks/1/phases/verdict_to_status/p50_ms").asDouble(), 2);
        assertEquals(
                40,
                figures.at("/banks/1/as_payee/phases/verdict_to_credit/max_ms").asDouble());
        assertEquals(
                300,
                figures.at("/banks/2/as_payee/phases/verdict_to_credit/p50_ms").asDouble(),
                3);
    }

    @Test
    void aFilesAnswerMayWaitForItsSlowestPayeeButNoCreditMay() {
        Range file = script.messageOf(script.linesOf(0).first());
        pay(_ -> 100, _ -> 60);
        long slowest = IntStream.range(file.first(), file.end())
                .mapToLong(script::thoughtNanos)
                .max()
                .orElseThrow();
        long answerNanos = script.dueNanos(file.first()) + slowest + 100 * MS;
        for (int line = file.first(); line < file.end(); line++) trace.set(line, Fact.STATUS_AT, answerNanos);
        assertEquals(100, figuresOf(file).path("max_ms").asDouble());

        trace.set(file.first(), Fact.OUTCOME_AT, answerNanos);
        assertEquals(
                100 + (slowest - script.thoughtNanos(file.first())) / 1e6,
                figuresOf(file).path("max_ms").asDouble(),
                0.01);
    }

    @Test
    void aTimeOutSaysWhetherThePayeeHadAnsweredAndKeepsItsWholeWaitIfItWasNeverOffered() {
        long timedOut = Ending.of("RJCT", "AB05", "payee_silent", "").number();
        for (int payment = 0; payment < 3; payment++) {
            trace.set(payment, Fact.STATUS, timedOut);
            trace.set(payment, Fact.STATUS_AT, script.dueNanos(payment) + 7100 * MS);
        }
        trace.set(0, Fact.VERDICT_AT, script.dueNanos(0) + 6900 * MS);
        trace.set(1, Fact.VERDICT_AT, script.dueNanos(1) + 7050 * MS);

        JsonNode figures = figuresOf(new Range(0, 3));
        assertEquals(3, figures.path("timed_out").asInt());
        assertEquals(1, figures.path("timed_out_though_answered").asInt());
        assertEquals(7100, figures.path("max_ms").asDouble());
        assertEquals(0, figures.path("certified_per_second").asDouble());
    }

    @Test
    void somePayeesThinkForOverASecondAndSomeReject() {
        assertEquals(
                0.01,
                share(IntStream.range(0, script.total()).filter(each -> script.thoughtNanos(each) > 1000 * MS)),
                0.003);
        assertEquals(
                0.02,
                share(IntStream.range(0, script.total())
                        .filter(each -> !script.rejectionOf(each).isEmpty())),
                0.005);
    }

    @Test
    void resendsAddATenthToTheRateOnceASecondsWorthIsSpent() {
        var budget = new ResendBudget(1000);
        int resends = 0;
        for (long now = 0; now <= 10_000 * MS; now += MS) {
            for (budget.fill(now, false); budget.hasRoom(); resends++) budget.spend(1);
        }
        assertEquals(1000 + 10 * 100, resends, 1);
        assertFalse(budget.hasRoom());
        budget.fill(10_002 * MS, true);
        assertTrue(budget.hasRoom());
    }

    private double share(IntStream payments) {
        return (double) payments.count() / script.total();
    }

    /// Takes how many milliseconds each payment's status and credit take, beyond the thought.
    private void pay(IntUnaryOperator statusMs, IntUnaryOperator creditMs) {
        for (int payment = 0; payment < script.total(); payment++) {
            long thought = script.dueNanos(payment) + script.thoughtNanos(payment);
            trace.set(payment, Fact.OFFER_AT, script.dueNanos(payment) + 20 * MS);
            trace.set(payment, Fact.STATUS, Ending.PAID.number());
            trace.set(payment, Fact.STATUS_AT, thought + statusMs.applyAsInt(payment) * MS);
            trace.set(payment, Fact.OUTCOME, Ending.PAID.number());
            trace.set(payment, Fact.OUTCOME_AT, thought + creditMs.applyAsInt(payment) * MS);
        }
    }

    private JsonNode singles() {
        return figuresOf(IntStream.range(0, BANKS).mapToObj(script::singlesOf).toArray(Range[]::new));
    }

    private JsonNode figuresOf(Range... payments) {
        var tally = new Tally(script, trace, stage.period(), 0);
        for (Range some : payments) tally.add(some);
        return tally.toJson(stage.spellings().banks());
    }
}
