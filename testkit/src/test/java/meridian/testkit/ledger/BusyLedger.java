package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.membership.MembershipState;

/// A small ledger under random traffic, which compares every outcome and expiry with the reference model.
final class BusyLedger {
    static final int BANKS = 7;
    static final int ACCOUNTS_PER_BANK = 40;
    static final OpeningBalances BALANCES = OpeningBalances.generated(BANKS, BANKS * ACCOUNTS_PER_BANK, 1000);

    private static final int QUOTA = 60;

    final Workbench bench;
    final ReferenceLedger model;
    /// The block of height `h` is at `h - 1`.
    final List<ExecutedBlock> blocks = new ArrayList<>();

    final Set<Outcome> outcomesSeen = EnumSet.noneOf(Outcome.class);

    private final long seed;
    private final SplittableRandom random;
    private final RandomOperations traffic;
    private final RandomCredits credits;
    private int payingBanks = BANKS;

    BusyLedger(long seed) {
        this(Genesis.LATEST_RULES, seed);
    }

    BusyLedger(int rulesVersion, long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        // One approval is too few for seven members, so f+1 must take its place.
        var parameters =
                Parameters.defaults().with(Parameter.ACCOUNTS_PER_BANK, QUOTA).with(Parameter.FUNDING_APPROVALS, 1);
        bench = new Workbench(rulesVersion, seed, BANKS, BALANCES, parameters, Parallel.ONE_THREAD);
        var opening = new TreeMap<AccountId, Long>();
        for (int bank = 0; bank < BANKS; bank++) {
            for (int number = 1; number <= ACCOUNTS_PER_BANK; number++) opening.put(new AccountId(bank, number), 1000L);
        }
        model = new ReferenceLedger(opening, ledger().roster(), rulesVersion, bench.domain());
        traffic = new RandomOperations(random, BANKS, ACCOUNTS_PER_BANK, 200, model::day, bench::signed);
        credits = new RandomCredits(random, BANKS, ACCOUNTS_PER_BANK);
        blocks.add(bench.openings());
    }

    Ledger ledger() {
        return bench.ledger();
    }

    ExecutedBlock at(long height) {
        return blocks.get((int) height - 1);
    }

    BusyLedger run(int blockCount) {
        for (int i = 0; i < blockCount; i++) {
            if (step().commit().endsEpoch()) reopen();
        }
        return this;
    }

    /// The switch to version 3 has closed every chain.
    private void reopen() {
        blocks.add(
                bench.execute(IntStream.range(0, BANKS).mapToObj(bench::opening).toList()));
        model.endBlock(bench.timeMs());
    }

    /// Has the banks switch to the latest rules a few blocks from now.
    BusyLedger switchRules() {
        return switchRules(Genesis.LATEST_RULES);
    }

    BusyLedger switchRules(int version) {
        return govern(new Change.SwitchRules(version, ledger().height() + 3));
    }

    BusyLedger govern(Change change) {
        blocks.add(bench.govern(change));
        model.endBlock(bench.timeMs());
        return this;
    }

    /// The last bank sends nothing from now on, and the others go on naming its accounts. It leaves a hold open.
    BusyLedger suspendLastBank() {
        int bank = --payingBanks;
        var hold = new Operation.Hold(
                new UUID(-1, 1), fundedAccountOf(bank), fundedAccountOf(0), 1, bench.timeMs() + 60_000, Reference.NONE);
        compare(List.of(bench.batch(bank, List.of(hold))));
        blocks.add(bench.govern(new Change.SuspendBank(ledger().roster().nameOfBank(bank), true)));
        model.endBlock(bench.timeMs());
        var post = new Operation.HoldDecision(Kind.POST_HOLD, new UUID(-1, 2), hold.id(), hold.from(), hold.to(), 1);
        compare(List.of(bench.batch(0, List.of(post))));
        return this;
    }

    /// Its first account, if none can pay.
    private AccountId fundedAccountOf(int bank) {
        return model.balances().keySet().stream()
                .filter(account -> account.bank() == bank
                        && model.state(account)
                                .filter(state ->
                                        state.status() == AccountState.Status.OPEN && state.balance() > state.held())
                                .isPresent())
                .findFirst()
                .orElse(new AccountId(bank, 1));
    }

    ExecutedBlock step() {
        bench.pass(random.nextInt(50) == 0 ? 4 * 24 * 3_600_000L : random.nextInt(300));
        return compare(
                IntStream.range(0, random.nextInt(6)).mapToObj(_ -> batch()).toList());
    }

    private ExecutedBlock compare(List<Batch> batches) {
        model.govern(ledger().membership(), ledger().height() + 1);
        ExecutedBlock executed = bench.execute(batches);
        blocks.add(executed);
        String where = "seed " + seed + ", height " + executed.height();
        for (int i = 0; i < batches.size(); i++) {
            Batch batch = batches.get(i);
            var expected =
                    model.apply(batch.bank(), Operations.unpack(batch.bank(), batch.operations()), bench.timeMs());
            Outcomes actual = executed.proven().outcomes(i);
            assertEquals(
                    expected,
                    IntStream.range(0, actual.size()).mapToObj(actual::get).toList(),
                    where);
            outcomesSeen.addAll(expected);
        }
        var expired = model.endBlock(bench.timeMs()).stream()
                .map(hold -> new Effects.ExpiredHold(
                        hold.id(), hold.from().key(), hold.to().key(), hold.amount()))
                .toList();
        assertEquals(
                new HashSet<>(expired),
                new HashSet<>(executed.results().feeds().effects().expired()),
                where);
        assertEquals(model.supply(), ledger().summary().supply(), where);
        assertTrue(model.window().agreesWith(ledger()), where);
        assertEquals(model.day(), ledger().summary().day(), where);
        return executed;
    }

    private Batch batch() {
        int bank = random.nextInt(payingBanks);
        if (random.nextInt(30) == 0) return bench.opening(bank);
        var operations = new ArrayList<Operation>();
        int size = 1 + random.nextInt(random.nextInt(10) == 0 ? 120 : 12);
        while (operations.size() < size) operations.addAll(traffic.next(bank, bench.timeMs()));
        MembershipState state = ledger().membership();
        for (int left = FifthRules.holdUnder(state.rules().version()) ? size / 2 : 0; left > 0; left--)
            operations.addAll(credits.next(bank, ledger().height(), state.branch()));
        return bench.batch(bank, operations);
    }
}
