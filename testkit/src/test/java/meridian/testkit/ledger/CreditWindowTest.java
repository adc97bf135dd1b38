package meridian.testkit.ledger;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.operation.Outcome.ACCEPTANCE_TOO_OLD;
import static meridian.protocol.operation.Outcome.ALREADY_CREDITED;
import static meridian.protocol.operation.Outcome.APPLIED;
import static meridian.protocol.operation.Outcome.INSUFFICIENT_FUNDS;
import static meridian.protocol.operation.Outcome.QUOTA_EXCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.CopyCheck.Match;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operation.Transfer;
import meridian.protocol.proof.WindowSummary;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Quotas;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.rules.StateBound;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Under version 5 of the rules the ledger itself declines a second credit of one payment.
class CreditWindowTest {
    private static final int PAYEE = 6;

    private Workbench bench = foundedOn(5);

    @ParameterizedTest
    @CsvSource({
        "10, 10, HALF, false",
        "5, 10, HALF, false",
        "4, 10, HALF, true",
        "5, 11, HALF, true",
        "900, 1, HALF, false",
        "10, 10, EQUAL, false",
        "9, 10, EQUAL, true",
        "11, 10, EQUAL, true"
    })
    void aCopyBlocksAPaymentWhetherItWasAskedForOrNot(long paid, long offered, Match match, boolean applies) {
        bench.run(0, List.of(sealed(0, 1, paid), accepted(0, 2, paid)));
        for (long id = 1; id <= 2; id++) {
            Transfer rival = sealed(1, id, offered).checkedBy(new CopyCheck(1, branch(), match));
            assertEquals(applies ? APPLIED : ALREADY_CREDITED, bench.run(1, rival));
        }
    }

    @Test
    void aCentHidesNoCreditAndAProbeNeedsTheFunds() {
        bench.run(0, sealed(0, 1, 1));
        assertEquals(APPLIED, bench.run(1, accepted(1, 1, 600)));
        bench.run(2, sealed(2, 1, 1));
        assertEquals(ALREADY_CREDITED, bench.run(3, accepted(3, 1, 600)));
        assertEquals(INSUFFICIENT_FUNDS, bench.run(4, accepted(4, 1, 1001)));
    }

    @Test
    void anOutageAgesNothingAndTenRunningSecondsRaiseTheFloor() {
        Transfer early = accepted(1, 1, 10);
        Transfer other = accepted(2, 2, 10);
        bench.run(0, accepted(0, 1, 10));
        long credited = bench.ledger().height();
        bench.pass(3_600_000);
        bench.execute(List.of());
        runFor(WindowClock.LIFE_MILLIS - WindowClock.LONGEST_STEP_MILLIS - 50);
        assertEquals(0, window().floor());
        assertEquals(ALREADY_CREDITED, bench.run(3, accepted(3, 1, 10)));

        runFor(50);

        assertEquals(
                List.of(credited, 0L),
                List.of(window().floor(), bench.ledger().bank(0).credits()));
        assertEquals(ACCEPTANCE_TOO_OLD, bench.run(1, early));
        assertEquals(ACCEPTANCE_TOO_OLD, bench.run(2, other));
        assertEquals(APPLIED, bench.run(2, sealed(2, 3, 10).checkedBy(new CopyCheck(credited, branch(), Match.HALF))));
    }

    /// Its heights and its clock pass 2^16.
    @Test
    void theWindowDrainsWhileLedgerTimeStandsStill() {
        for (int round = 0; round < 7; round++) {
            bench.run(0, accepted(0, round, 1));
            long credited = bench.ledger().height();
            while (bench.ledger().bank(0).credits() > 0) bench.execute(List.of());
            assertEquals(
                    List.of(credited, credited + 10_000),
                    List.of(window().floor(), bench.ledger().height()));
        }
    }

    @Test
    void aFloodFillsOnlyItsOwnQuota() {
        bench.govern(new Change.SetQuotas("B001", new Quotas(0, 0, Quotas.USUAL_BYTES, 20)));
        bench.run(1, accepted(1, 100, 10));
        var flood = IntStream.range(0, 50).mapToObj(id -> sealed(0, id, 1)).toList();

        assertTrue(bench.run(0, flood).stream().allMatch(APPLIED::equals));

        assertEquals(20, bench.ledger().bank(0).credits());
        assertEquals(QUOTA_EXCEEDED, bench.run(0, accepted(0, 50, 1)));
        assertEquals(
                List.of(ALREADY_CREDITED, APPLIED), bench.run(2, List.of(accepted(2, 100, 10), accepted(2, 101, 10))));
    }

    @Test
    void aCeremonyEndsEveryAcceptanceAndKeepsTheCredits() {
        bench.run(0, accepted(0, 1, 10));
        Transfer voided = accepted(1, 2, 10);
        bench.restart();
        reopen();
        assertEquals(List.of(ACCEPTANCE_TOO_OLD, ALREADY_CREDITED), bench.run(1, List.of(voided, accepted(1, 1, 10))));
    }

    @Test
    void theWindowBeginsAtTheSwitch() {
        bench = foundedOn(4);
        var quotas = new Change.SetQuotas("B001", new Quotas(0, 0, Quotas.USUAL_BYTES, 20));
        bench.govern(quotas);
        assertEquals(Quotas.CREDITS_OF_A_GOVERNOR, bench.ledger().roster().creditsOf(0));
        assertEquals(0, bench.ledger().bound().credits());
        bench.switchRules(5);
        assertEquals(7 * Quotas.CREDITS_OF_A_GOVERNOR, bench.ledger().bound().credits());
        bench.execute(List.of());
        long switched = bench.ledger().height();
        reopen();

        assertEquals(switched, window().floor());
        assertEquals(
                ACCEPTANCE_TOO_OLD,
                bench.run(0, sealed(0, 1, 1).checkedBy(new CopyCheck(switched - 1, branch(), Match.HALF))));
        assertEquals(APPLIED, bench.run(0, sealed(0, 2, 1).checkedBy(new CopyCheck(switched, branch(), Match.HALF))));
    }

    @Test
    void theBoundOfAGenesisIsThatOfItsLedger() {
        assertEquals(StateBound.of(bench.genesis()), bench.ledger().bound());
    }

    /// A node that loads a snapshot derives the queue and the index anew.
    @ParameterizedTest
    @CsvSource({"5, 1", "5, 2", "4, 3", "3, 4"})
    void randomCopiesGetTheModelsOutcomesAlsoAfterAnyReload(int foundedOn, long seed) {
        var busy = new BusyLedger(foundedOn, seed);
        if (foundedOn < 5) busy.run(5).switchRules(5).run(5);
        busy.govern(new Change.SetQuotas("B002", new Quotas(1000, 1000, Quotas.USUAL_BYTES, 12)));
        Ledger reloaded = busy.bench.reloaded();
        for (int i = 0; i < 500; i++) {
            ExecutedBlock block = busy.step();
            assertEquals(block.commit(), reloaded.execute(block.block()).commit());
            if (i % 90 < 30 && busy.ledger().isRooted()) reloaded = busy.bench.reloaded();
        }
        assertTrue(busy.outcomesSeen.containsAll(List.of(ALREADY_CREDITED, ACCEPTANCE_TOO_OLD, QUOTA_EXCEEDED)));
    }

    private static Workbench foundedOn(int rules) {
        return new Workbench(
                rules, 1, BusyLedger.BANKS, BusyLedger.BALANCES, Parameters.defaults(), Parallel.ONE_THREAD);
    }

    private void reopen() {
        bench.execute(
                IntStream.range(0, BusyLedger.BANKS).mapToObj(bench::opening).toList());
    }

    private void runFor(long millis) {
        for (long left = millis; left > 0; left -= 50) {
            bench.pass(50);
            bench.execute(List.of());
        }
    }

    private Transfer accepted(int payer, long id, long amount) {
        return sealed(payer, id, amount).checkedBy(new CopyCheck(bench.ledger().height(), branch(), Match.HALF));
    }

    private static Transfer sealed(int payer, long id, long amount) {
        return new Transfer(
                new UUID(0, id),
                new AccountId(payer, 1 + id % 40),
                new AccountId(PAYEE, 1 + payer),
                amount,
                Operation.NO_DEADLINE,
                RandomCredits.SEAL,
                false);
    }

    private long branch() {
        return window().stamp().branch();
    }

    private WindowSummary window() {
        return requireNonNull(bench.ledger().summary().window());
    }
}
