package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Berlin's clocks go forward early on 28 March 2027.
class ScheduledDaysTest {
    private final Workbench bench = new Workbench(
            Genesis.LATEST_RULES,
            1,
            7,
            OpeningBalances.generated(7, 70, 100),
            Parameters.defaults(),
            Parallel.ONE_THREAD);

    @BeforeEach
    void beginOnAnEvening() {
        assertEquals(0, closedAt("2027-03-26T20:00:00Z"));
    }

    @Test
    void anEmptyBlockClosesTheDayAtTheLocalTimeInWinterAndSummer() {
        schedule("18:00");

        assertEquals(0, closedAt("2027-03-27T16:59:59.999Z"));
        assertEquals(1, closedAt("2027-03-27T17:00:00Z"));
        assertEquals(0, closedAt("2027-03-28T15:59:59.999Z"));
        assertEquals(2, closedAt("2027-03-28T16:00:00Z"));
        assertEquals(List.of("2027-03-27", "2027-03-28", "2027-03-29"), datesThrough(3));
    }

    @Test
    void afterAnOutageEveryOverdueDayClosesInTurn() {
        schedule("18:00");

        assertEquals(
                List.of(1L, 2L, 3L, 0L),
                IntStream.range(0, 4)
                        .mapToObj(_ -> closedAt("2027-03-30T08:00:00Z"))
                        .toList());
    }

    @Test
    void votesCountOnlyWithoutAScheduleAndNoDayLosesItsDate() {
        schedule("18:00");
        assertEquals(Outcome.DAY_IS_SCHEDULED, bench.run(0, vote(1)));
        assertEquals(Outcome.WRONG_DAY, bench.run(0, vote(2)));

        bench.govern(new Change.ScheduleDays(null));
        assertEquals(0, closedAt("2027-04-10T08:00:00Z"));
        for (int votes = 0; votes < 6; votes++) assertEquals(Outcome.APPLIED, bench.run(votes, vote(1 + votes / 3)));
        schedule("18:00");

        assertEquals(List.of("2027-03-27", "", "2027-04-10"), datesThrough(3));
    }

    @Test
    void aDayThatVotesCloseEarlyDoesNotShareItsDateWithTheNext() {
        schedule("18:00");
        bench.govern(new Change.ScheduleDays(null));
        for (int bank = 0; bank < 3; bank++) assertEquals(Outcome.APPLIED, bench.run(bank, vote(1)));
        schedule("18:00");

        assertEquals(List.of("2027-03-27", "2027-03-28"), datesThrough(2));
        assertEquals(0, closedAt("2027-03-27T17:00:00Z"));
        assertEquals(2, closedAt("2027-03-28T16:00:00Z"));
    }

    @Test
    void aDayKeepsItsDateWhenTheTimeMoves() {
        schedule("18:00");
        assertEquals(0, closedAt("2027-03-27T12:00:00Z"));

        schedule("09:00");
        assertEquals(1, closedAt("2027-03-27T12:00:01Z"));
        bench.govern(new Change.ScheduleDays(null));
        schedule("23:00");

        assertEquals(0, closedAt("2027-03-27T23:30:00Z"));
        assertEquals(List.of("2027-03-27", "2027-03-28"), datesThrough(2));
    }

    @Test
    void aDayThatVotesCloseInTheSchedulesOwnBlockTakesNoDate() {
        var votes = IntStream.range(0, 3).mapToObj(bank -> bench.batch(bank, List.of(vote(1))));

        bench.ledger().execute(bench.block(votes.toList(), List.of(bench.approved(at("18:00")))));

        assertEquals(List.of("", "2027-03-27"), datesThrough(2));
    }

    private void schedule(String time) {
        bench.govern(at(time));
    }

    private Change at(String time) {
        return new Change.ScheduleDays(ClosingTime.of(
                LocalTime.parse(time), ZoneId.of("Europe/Berlin"), Instant.ofEpochMilli(bench.timeMs())));
    }

    private static Operation vote(long day) {
        return new Operation.CloseDay(UUID.randomUUID(), day);
    }

    private long closedAt(String time) {
        bench.pass(Instant.parse(time).toEpochMilli() - bench.timeMs());
        return bench.execute(List.of()).results().feeds().effects().closedDay();
    }

    /// As a node has them that loads the state.
    private List<String> datesThrough(long last) {
        var calendar = bench.reloaded().membership().roster().parameters().calendar();
        return LongStream.rangeClosed(1, last)
                .mapToObj(day -> calendar.dateOf(day).map(LocalDate::toString).orElse(""))
                .toList();
    }
}
