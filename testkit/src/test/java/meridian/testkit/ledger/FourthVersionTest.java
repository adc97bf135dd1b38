package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Quotas;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

/// What version 4 of the rules executes otherwise. Version 3 replays as it ran.
class FourthVersionTest {
    private static final int BANKS = 7;
    private static final int QUOTA = 10;

    private Workbench bench = under(4);
    private long ids;

    @Test
    void aSuspendedBanksHoldIsNotPostedUntilItIsReinstated() {
        Operation.Hold hold = holdOfSuspendedBank();

        assertEquals(Outcome.PAYER_BANK_SUSPENDED, bench.run(1, decision(Kind.POST_HOLD, hold)));

        suspendFirstBank(false);
        assertEquals(Outcome.APPLIED, bench.run(1, decision(Kind.POST_HOLD, hold)));
    }

    @Test
    void aSuspendedBanksHoldCanStillBeVoided() {
        Operation.Hold hold = holdOfSuspendedBank();

        assertEquals(Outcome.APPLIED, bench.run(1, decision(Kind.VOID_HOLD, hold)));
    }

    @Test
    void underVersion3TheHoldIsPostedAsItWasThen() {
        bench = under(3);
        Operation.Hold hold = holdOfSuspendedBank();

        assertEquals(Outcome.APPLIED, bench.run(1, decision(Kind.POST_HOLD, hold)));
    }

    @Test
    void aBankAboveItsLoweredQuotaTakesNothingFromTheOthers() {
        var founding = bench.ledger().bound();
        fillAndLowerTheFirstBanksQuotas();

        for (int bank = 0; bank < BANKS; bank++) {
            assertEquals(bank == 0 ? 0 : QUOTA, applied(bank, 2 * QUOTA, this::opening));
            assertEquals(bank == 0 ? 0 : QUOTA, applied(bank, 2 * QUOTA, this::hold));
        }
        assertEquals(founding.accounts() + 100 - QUOTA, bench.reloaded().bound().accounts());
        assertEquals(founding.holds() + 100 - QUOTA, bench.reloaded().bound().holds());
    }

    @Test
    void underVersion3ItTakesTheirRoomAsItDidThen() {
        bench = under(3);
        fillAndLowerTheFirstBanksQuotas();

        assertEquals(0, applied(1, 1, this::opening) + applied(1, 1, this::hold));
    }

    private void fillAndLowerTheFirstBanksQuotas() {
        String name = bench.ledger().roster().nameOfBank(0);
        bench.govern(new Change.SetQuotas(name, new Quotas(100, 100, Quotas.USUAL_BYTES)));
        assertEquals(200, applied(0, 100, this::opening) + applied(0, 100, this::hold));
        bench.govern(new Change.SetQuotas(name, new Quotas(0, 0, Quotas.USUAL_BYTES)));
    }

    private int applied(int bank, int count, IntFunction<Operation> operation) {
        List<Operation> operations =
                Stream.generate(() -> operation.apply(bank)).limit(count).toList();
        return Collections.frequency(bench.run(bank, operations), Outcome.APPLIED);
    }

    private Operation.Hold holdOfSuspendedBank() {
        Operation.Hold hold = hold(0);
        assertEquals(Outcome.APPLIED, bench.run(0, hold));
        suspendFirstBank(true);
        return hold;
    }

    private void suspendFirstBank(boolean isSuspended) {
        bench.govern(new Change.SuspendBank(bench.ledger().roster().nameOfBank(0), isSuspended));
    }

    private Operation.Hold hold(int bank) {
        return new Operation.Hold(
                id(), new AccountId(bank, 1), new AccountId(1, 1), 1, bench.timeMs() + 3_600_000, Reference.NONE);
    }

    private Operation opening(int bank) {
        return new Operation.AccountChange(Kind.OPEN, id(), new AccountId(bank, 1000 + ids));
    }

    private Operation decision(Kind kind, Operation.Hold hold) {
        return new Operation.HoldDecision(kind, id(), hold.id(), hold.from(), hold.to(), hold.amount(), Reference.NONE);
    }

    private UUID id() {
        return new UUID(1, ++ids);
    }

    private static Workbench under(int rules) {
        Parameters parameters = Parameters.defaults()
                .with(Parameter.NEW_ACCOUNTS, BANKS * QUOTA)
                .with(Parameter.OPEN_HOLDS, BANKS * QUOTA);
        return new Workbench(
                rules, 1, BANKS, OpeningBalances.generated(BANKS, 70, 1000), parameters, Parallel.ONE_THREAD);
    }
}
