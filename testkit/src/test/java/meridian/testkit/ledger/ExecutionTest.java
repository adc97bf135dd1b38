package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.BatchResult.Verdict;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.Effects;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

class ExecutionTest {
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(1, 1);

    private final Workbench bench =
            new Workbench(1, 7, OpeningBalances.generated(7, 70, 10_000), Parameters.defaults(), Parallel.ONE_THREAD);

    @Test
    void everyOutcomeAndProvenBalanceAgreesWithThePlainModel() {
        var seen = EnumSet.noneOf(Outcome.class);
        for (long seed = 1; seed <= 12; seed++) {
            var busy = seed % 3 == 0
                    ? new BusyLedger(1, seed).run(100).switchRules().run(100)
                    : new BusyLedger(seed).run(200);
            if (seed % 2 == 0) busy.suspendLastBank().run(40);
            seen.addAll(busy.outcomesSeen);
            for (int bank = 0; bank <= BusyLedger.BANKS; bank++) {
                for (long number = -2; number < 6 * BusyLedger.ACCOUNTS_PER_BANK; number++) {
                    var account = new AccountId(bank, AccountId.numberOf(number));
                    AccountProof proof = busy.ledger().proveAccount(account);
                    assertTrue(proof.isIn(busy.ledger().commit()), "seed " + seed + ", " + account);
                    assertEquals(busy.model.state(account), proof.state(), "seed " + seed + ", " + account);
                }
            }
        }
        seen.addAll(new BusyLedger(FifthRules.VERSION, 1).run(200).outcomesSeen);
        // The traffic never repeats an id, and all its banks govern. The simulator's plot `participants`
        // compares the refusal of a participant's vote with the model.
        assertEquals(
                EnumSet.complementOf(EnumSet.of(Outcome.HOLD_EXISTS, Outcome.NOT_A_GOVERNOR, Outcome.DAY_IS_SCHEDULED)),
                seen);
    }

    @Test
    void underVersion2ASuspendedBankIsStillCreditedAsItWasThen() {
        var busy = new BusyLedger(2, 1).suspendLastBank().run(100);

        assertFalse(busy.outcomesSeen.contains(Outcome.PAYEE_BANK_SUSPENDED));
    }

    @Test
    void aReplayedBatchPaysNothing() {
        Batch batch = bench.batch(0, List.of(pay(100)));

        assertEquals(List.of(Verdict.APPLIED, Verdict.NOT_AT_HEAD), verdicts(bench.execute(List.of(batch, batch))));
        assertEquals(List.of(Verdict.NOT_AT_HEAD), verdicts(bench.execute(List.of(batch))));
        assertEquals(9_900, state(ALICE).balance());
    }

    @Test
    void aBatchUnderAnotherBanksKeyOrOfNoBankPaysNothing() {
        byte[] packed = Operations.pack(0, List.of(pay(100)));
        Batch stolen =
                Batch.after(bench.ledger().banks().getFirst().head(), bench.domain(), bench.payer(1), 0, packed, 1);
        Batch nobodys =
                Batch.after(bench.ledger().banks().getFirst().head(), bench.domain(), bench.payer(0), 9999, packed, 1);

        ExecutedBlock executed = bench.execute(List.of(stolen, nobodys));

        assertEquals(List.of(Verdict.KEY_NOT_IN_FORCE, Verdict.KEY_NOT_IN_FORCE), verdicts(executed));
        assertEquals(10_000, state(ALICE).balance());
    }

    @Test
    void anotherBanksBytesDebitOnlyTheBankThatSignsThem() {
        bench.execute(List.of(bench.batch(2, Operations.pack(0, List.of(pay(100))), 1)));

        assertEquals(10_000, state(ALICE).balance());
        assertEquals(9_900, state(new AccountId(2, ALICE.number())).balance());
    }

    @Test
    void aPayeeAtNoBankIsDeclined() {
        List<Operation> transfers = IntStream.of(7, 0x7fff, 0x8000, 0xffff)
                .<Operation>mapToObj(bank -> new Operation.Transfer(id(bank), ALICE, new AccountId(bank, 1), 1))
                .toList();

        var outcomes =
                bench.execute(List.of(bench.batch(0, transfers))).proven().outcomes(0);

        for (int i = 0; i < transfers.size(); i++) assertEquals(Outcome.UNKNOWN_PAYEE, outcomes.get(i));
    }

    @Test
    void aHoldLastsThroughItsLastMillisecondAndItsIdCountsOnce() {
        var hold = new Operation.Hold(id(1), ALICE, BOB, 6_000, bench.timeMs() + 10, Reference.NONE);
        var again = new Operation.Hold(id(1), ALICE, BOB, 1, bench.timeMs() + 10, Reference.NONE);
        var placed = bench.execute(List.of(bench.batch(0, List.of(hold, again, pay(4_001)))))
                .proven()
                .outcomes(0);
        assertEquals(Outcome.HOLD_EXISTS, placed.get(1));
        assertEquals(Outcome.INSUFFICIENT_FUNDS, placed.get(2));

        bench.pass(10);
        bench.execute(List.of());
        assertEquals(new AccountState(AccountState.Status.OPEN, 10_000, 6_000), state(ALICE));

        bench.pass(1);
        var post = new Operation.HoldDecision(Kind.POST_HOLD, id(2), hold.id(), ALICE, BOB, 6_000);
        assertEquals(
                Outcome.UNKNOWN_HOLD,
                bench.execute(List.of(bench.batch(1, List.of(post))))
                        .proven()
                        .outcomes(0)
                        .get(0));
        assertEquals(new AccountState(AccountState.Status.OPEN, 10_000, 0), state(ALICE));
    }

    @Test
    void aFloodOfExpiriesIsSpreadOverBlocks() {
        var holds = IntStream.range(0, Effects.MAX_EXPIRED + 5)
                .mapToObj(i -> new Operation.Hold(id(i), ALICE, BOB, 1, bench.timeMs(), Reference.NONE))
                .toList();
        bench.execute(List.of(bench.batch(0, holds)));
        bench.pass(1);

        bench.execute(List.of());
        assertEquals(5, state(ALICE).held());
        bench.execute(List.of());
        assertEquals(0, state(ALICE).held());
    }

    @Test
    void oneBankCannotApproveItsOwnMoneyByRepeatingItself() {
        var reference = new Reference("01");
        var operations = IntStream.range(0, 6)
                .mapToObj(
                        i -> new Operation.Funding(i < 5 ? Kind.APPROVE_ISSUE : Kind.ISSUE, id(i), ALICE, 5, reference))
                .toList();

        assertEquals(
                Outcome.NOT_APPROVED,
                bench.execute(List.of(bench.batch(0, operations)))
                        .proven()
                        .outcomes(0)
                        .get(5));
    }

    @Test
    void theNumberOfThreadsChangesNoCommit() {
        var balances = OpeningBalances.generated(7, 700_000, 1000);
        var one = new Workbench(2, 7, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        Parallel cores = (parts, part) -> IntStream.range(0, parts).parallel().forEach(part);
        Ledger many = Ledger.open(one.genesis(), Workbench.SCHEME, balances, cores.helpedBy(ForkJoinPool.commonPool()));
        many.execute(one.openings().block());
        var random = new SplittableRandom(2);
        for (int size : new int[] {1, 40, 300, 3000, 3000, 3000, 3000}) {
            var block = one.execute(IntStream.range(0, 7)
                    .mapToObj(bank -> {
                        var builder = new OperationsBuilder(bank);
                        for (int i = 0; i < size; i++) {
                            builder.transfer(
                                    size, i, random.nextInt(100_000), AccountId.key(i % 7, random.nextInt(100_000)), 7);
                        }
                        return one.batch(bank, builder.bytes(), size);
                    })
                    .toList());
            assertEquals(block.commit(), many.execute(block.block()).commit());
            BlockFeeds.of(block.block(), block.results());
        }
        many.execute(one.execute(List.of()).block());
        try (var snapshot = many.snapshot()) {
            for (int i = 0; i < snapshot.balanceChunks(); i++)
                assertTrue(snapshot.manifest().isChunk(i, snapshot.takeChunk(i)));
        }
    }

    @Test
    void largeBlocksOfEveryKindOfOperationGiveTheSameResultsOnManyThreads() {
        var balances = OpeningBalances.generated(7, 140_000, 1000);
        Parallel cores = (parts, part) -> IntStream.range(0, parts).parallel().forEach(part);
        var busy = new Workbench(3, 7, balances, Parameters.defaults(), cores.helpedBy(ForkJoinPool.commonPool()));
        Ledger replayed = Ledger.open(busy.genesis(), Workbench.SCHEME, balances, Parallel.ONE_THREAD);
        replayed.execute(busy.openings().block());
        var random = new SplittableRandom(3);
        var traffic = new RandomOperations(random, 7, 20_000, 200, () -> 1, busy::signed);
        int unrooted = 0;
        for (int height = 2; height <= 40; height++) {
            busy.pass(random.nextInt(20));
            var batches = new ArrayList<Batch>();
            for (int bank = 0; bank < 7; bank++) {
                var operations = new ArrayList<Operation>();
                while (operations.size() < 400) operations.addAll(traffic.next(bank, busy.timeMs()));
                batches.add(busy.batch(bank, operations));
            }
            ExecutedBlock block = busy.execute(batches);
            assertEquals(
                    block.results(),
                    replayed.replay(block.block(), block.commit()).results());
            assertTrue(replayed.checkStateRoot(), "height " + height);
            if (!replayed.isRooted()) unrooted++;
        }
        assertTrue(unrooted > 20);
    }

    @Test
    void onlyLargeBlocksShareARootAndNeverForLong() {
        assertEquals(1, mostHeightsBetweenRoots(1_200, 0));
        assertEquals(5, mostHeightsBetweenRoots(1_300, 10));
        assertEquals(8, mostHeightsBetweenRoots(1_300, 0));
    }

    private long mostHeightsBetweenRoots(int transfers, int millisApart) {
        // It is at its chain's head only once, but counts towards every block's size.
        List<Batch> batches = List.of(bench.batch(0, Collections.nCopies(transfers, pay(1))));
        long most = 0;
        for (int block = 0, since = 1; block < 20; block++, since++) {
            bench.pass(millisApart);
            bench.execute(batches);
            most = Math.max(most, since);
            if (bench.ledger().isRooted()) since = 0;
        }
        return most;
    }

    @Test
    void replayGivesTheSameResultsAndNoticesAWrongStateRoot() {
        var busy = new BusyLedger(3).run(100);
        Ledger replayed = Ledger.open(busy.bench.genesis(), Workbench.SCHEME, BusyLedger.BALANCES, Parallel.ONE_THREAD);
        for (ExecutedBlock block : busy.blocks) {
            assertEquals(
                    block.results(),
                    replayed.replay(block.block(), block.commit()).results());
        }
        assertTrue(replayed.checkStateRoot());

        ExecutedBlock next = busy.bench.execute(List.of(busy.bench.opening(0)));
        replayed.replay(next.block(), replayed.commit());
        assertFalse(replayed.checkStateRoot());
        assertThrows(IllegalStateException.class, () -> replayed.proveAccount(ALICE));
    }

    @Test
    void aBlockOutOfOrderOrOfAnotherEpochIsNotExecuted() {
        var last = bench.ledger().commit();
        for (var block : List.of(
                Block.of(1, 1, 1, last.block(), 0, List.of(), List.of()),
                Block.of(1, 1, 3, last.block(), 0, List.of(), List.of()),
                Block.of(2, 1, 2, last.block(), 0, List.of(), List.of()))) {
            assertThrows(IllegalArgumentException.class, () -> bench.ledger().execute(block));
        }
        assertEquals(last, bench.ledger().commit());
    }

    @Test
    void onlyTheGenesisOwnBalancesOpenIt() {
        var richer = OpeningBalances.generated(7, 70, 10_001);

        assertThrows(
                MalformedException.class,
                () -> Ledger.open(bench.genesis(), Workbench.SCHEME, richer, Parallel.ONE_THREAD));
    }

    private AccountState state(AccountId account) {
        return bench.ledger().proveAccount(account).state().orElseThrow();
    }

    private static Operation pay(long amount) {
        return new Operation.Transfer(id(amount), ALICE, BOB, amount);
    }

    private static UUID id(long number) {
        return new UUID(0, number);
    }

    private static List<Verdict> verdicts(ExecutedBlock block) {
        return block.batchResults().stream().map(BatchResult::verdict).toList();
    }
}
