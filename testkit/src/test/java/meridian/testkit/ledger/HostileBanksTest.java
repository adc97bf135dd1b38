package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.rules.StateBound;
import org.junit.jupiter.api.Test;

/// Banks that send only valid operations, chosen to take the most memory.
class HostileBanksTest {
    private static final int BANKS = 7;
    private static final int NEW_ACCOUNTS = 98_000;
    private static final int OPEN_HOLDS = 700;
    private static final int AT_ONCE = 1000;

    private Workbench bench = benchOf(Genesis.LATEST_RULES);

    private static Workbench benchOf(int rulesVersion) {
        return new Workbench(
                rulesVersion,
                1,
                BANKS,
                OpeningBalances.generated(BANKS, 400, 100_000),
                Parameters.defaults().with(Parameter.NEW_ACCOUNTS, NEW_ACCOUNTS).with(Parameter.OPEN_HOLDS, OPEN_HOLDS),
                Parallel.ONE_THREAD);
    }

    /// Descending numbers split every leaf in the middle, and a cent that passes through each account with a hold gives
    /// it a held amount.
    @Test
    void banksWithinTheirQuotaStayWithinTheBoundThatHeapsAreSizedBy() {
        var standing = new Operation.Hold(
                UUID.randomUUID(), new AccountId(0, 2), new AccountId(1, 2), 7, bench.timeMs(), Reference.NONE);
        bench.run(0, standing);
        Ledger restarted = bench.reloaded();
        int mostHeldLeaves = 0;
        for (int bank = 0; bank < BANKS; bank++) {
            for (int opened = 0; opened < NEW_ACCOUNTS / BANKS; opened += AT_ONCE) {
                ExecutedBlock block = bench.execute(List.of(bench.batch(bank, churn(bank, (1L << 40) - opened))));
                assertEquals(Outcome.APPLIED, block.proven().outcomes(0).get(4 * AT_ONCE - 1));
                assertEquals(block.commit(), restarted.execute(block.block()).commit());
                mostHeldLeaves =
                        Math.max(mostHeldLeaves, bench.ledger().summary().held().leaves());
            }
            assertEquals(Outcome.QUOTA_EXCEEDED, bench.run(bank, open(bank, 999)));
            restarted = bench.reloaded();
        }

        StateBound bound = StateBound.of(bench.genesis());
        assertEquals(bound, bench.ledger().bound());
        StateSummary state = bench.ledger().summary();
        assertTrue(state.accounts().leaves() <= bound.accountLeaves(), state::toString);
        assertTrue(mostHeldLeaves <= bound.heldLeaves(), "leaves of held amounts: " + mostHeldLeaves);
        assertEquals(
                7,
                bench.ledger()
                        .proveAccount(standing.from())
                        .state()
                        .orElseThrow()
                        .held());
    }

    @Test
    void aBankFillsOnlyItsOwnShareOfHoldsAndUnderTheSecondRulesANewBankAddsNothingToTheBound() {
        bench = benchOf(2);
        admitOnceAllHoldsAreTaken();
        var account = new AccountId(BANKS, 1);

        assertEquals(Outcome.QUOTA_EXCEEDED, bench.run(BANKS, hold(account, account)));
        assertEquals(StateBound.of(bench.genesis()), bench.ledger().bound());
    }

    @Test
    void aNewBankFillsOnlyItsOwnQuotaOfHoldsAndTheBoundGrowsByJustThat() {
        admitOnceAllHoldsAreTaken();

        assertEquals(OPEN_HOLDS / BANKS, holdsPlacedBy(BANKS));
        assertEquals(0, holdsPlacedBy(0));
        assertEquals(
                StateBound.of(bench.genesis()).holds() + OPEN_HOLDS / BANKS,
                bench.ledger().bound().holds());
    }

    private int holdsPlacedBy(int bank) {
        var account = new AccountId(bank, 1);
        List<Outcome> outcomes = bench.run(
                bank,
                IntStream.range(0, OPEN_HOLDS)
                        .mapToObj(_ -> hold(account, account))
                        .toList());
        return Collections.frequency(outcomes, Outcome.APPLIED);
    }

    private void admitOnceAllHoldsAreTaken() {
        for (int bank = 0; bank < BANKS; bank++) assertEquals(OPEN_HOLDS / BANKS, holdsPlacedBy(bank));
        bench.admitBank();
        bench.execute(List.of(bench.opening(BANKS)));
        var account = new AccountId(BANKS, 1);
        bench.run(BANKS, open(BANKS, 1));
        bench.run(0, new Operation.Transfer(UUID.randomUUID(), new AccountId(0, 2), account, OPEN_HOLDS));
    }

    private List<Operation> churn(int bank, long highest) {
        var purse = new AccountId(bank, 1);
        var operations = new ArrayList<Operation>();
        for (long number = highest; number > highest - AT_ONCE; number--) {
            var account = new AccountId(bank, number);
            Operation.Hold hold = hold(account, purse);
            operations.add(open(bank, number));
            operations.add(new Operation.Transfer(hold.id(), purse, account, 1));
            operations.add(hold);
            operations.add(new Operation.HoldDecision(Kind.POST_HOLD, hold.id(), hold.id(), account, purse, 1));
        }
        return operations;
    }

    private Operation.Hold hold(AccountId from, AccountId to) {
        return new Operation.Hold(UUID.randomUUID(), from, to, 1, bench.timeMs(), Reference.NONE);
    }

    private static Operation open(int bank, long number) {
        return new Operation.AccountChange(Kind.OPEN, new UUID(bank, number), new AccountId(bank, number));
    }
}
