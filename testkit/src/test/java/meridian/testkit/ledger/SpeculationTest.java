package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.BankState;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.Bytes;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A ledger that speculates, wrongly half of the time, beside one that executes only final blocks.
class SpeculationTest {
    private static final int BANKS = 7;
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(1, 1);
    private static final Parallel CORES =
            (parts, part) -> IntStream.range(0, parts).parallel().forEach(part);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyKindOfOperationIsUndoneWithoutATraceAndNeverShows(boolean keeps) {
        var undone = EnumSet.noneOf(Kind.class);
        int daysUndone = 0;
        for (long seed = 1; seed <= 6; seed++) {
            var busy = seed % 3 == 0
                    ? new BusyLedger(1, seed).run(80).switchRules().run(80)
                    : new BusyLedger(seed).run(160);
            var pair = new Pair(busy.bench, BusyLedger.BALANCES, BusyLedger.ACCOUNTS_PER_BANK, seed, keeps);
            pair.run(busy.blocks.stream().map(ExecutedBlock::block).toList(), 30);
            undone.addAll(pair.kindsUndone);
            daysUndone += pair.daysUndone;
        }
        assertEquals(EnumSet.allOf(Kind.class), undone);
        assertTrue(daysUndone > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreCreditsThatJoinTheWindowOrLeaveIt(boolean keeps) {
        for (long seed = 1; seed <= 4; seed++) {
            var busy = seed % 2 == 0
                    ? new BusyLedger(5, seed)
                    : new BusyLedger(4, seed).run(10).switchRules(5);
            busy.run(250);
            new Pair(busy.bench, BusyLedger.BALANCES, BusyLedger.ACCOUNTS_PER_BANK, seed, keeps)
                    .run(busy.blocks.stream().map(ExecutedBlock::block).toList(), 30);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeBlocksThatShareRootsAreUndoneAndReadOnManyThreads(boolean keeps) {
        var balances = OpeningBalances.generated(BANKS, BANKS * 5_000, 1000);
        var bench = new Workbench(4, BANKS, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        var random = new SplittableRandom(4);
        var traffic = new RandomOperations(random, BANKS, 5_000, 200, () -> 1, bench::signed);
        var chain = new ArrayList<>(List.of(bench.openings().block()));
        int unrooted = 0;
        while (chain.size() < 30) {
            bench.pass(random.nextInt(20));
            var batches = IntStream.range(0, BANKS)
                    .mapToObj(bank -> bench.batch(bank, draw(traffic, bank, 250, bench.timeMs())))
                    .toList();
            chain.add(bench.execute(batches).block());
            if (!bench.ledger().isRooted()) unrooted++;
        }
        assertTrue(unrooted > 10);
        new Pair(bench, balances, 5_000, 4, keeps).run(chain, 400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRebuildingOfTheHeldAmountsIsUndoneAndHiddenToo(boolean keeps) {
        int accounts = 10_000;
        var balances = OpeningBalances.generated(BANKS, (long) BANKS * accounts, 1000);
        var bench = new Workbench(5, BANKS, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        var pair = new Pair(bench, balances, accounts, 5, keeps);
        pair.settle(bench.openings().block());
        var lasting = new Operation.Hold(new UUID(1, 1), ALICE, BOB, 5, bench.timeMs() + 1000, Reference.NONE);
        pair.settle(bench.execute(List.of(bench.batch(0, List.of(lasting)))).block());
        for (int bank = 0; bank < BANKS; bank++) {
            int payer = bank;
            var holds = LongStream.rangeClosed(1, accounts)
                    .mapToObj(number -> new Operation.Hold(
                            new UUID(0, number), new AccountId(payer, number), BOB, 1, bench.timeMs(), Reference.NONE))
                    .toList();
            for (int from = 0; from < accounts; from += 2000)
                pair.settle(bench.execute(List.of(bench.batch(bank, holds.subList(from, from + 2000))))
                        .block());
        }
        bench.pass(1);
        var expiries = new ArrayList<Block>();
        int leaves = bench.ledger().summary().held().leaves();
        while (bench.ledger().summary().held().leaves() == leaves)
            expiries.add(bench.execute(List.of()).block());
        expiries.add(bench.execute(List.of()).block());
        List<Block> around = expiries.subList(expiries.size() - 3, expiries.size());
        expiries.subList(0, expiries.size() - 3).forEach(pair::settle);

        around.forEach(block -> assertNotNull(pair.eager.speculate(block)));
        pair.compare();
        assertEquals(3, pair.eager.undoRivalsOf(List.of(emptyAfter(pair.eager))));
        pair.compare();
        around.forEach(block -> assertNotNull(pair.eager.speculate(block)));
        for (Block block : around) {
            pair.settle(block);
            pair.compare();
            assertEquals(pair.plain.proveAccount(ALICE), pair.eager.proveAccount(ALICE));
        }
    }

    @Test
    void aBlockWithAnActAndAllAboveItWaitUntilItIsFinal() {
        Workbench bench = small();
        Ledger ledger = bench.reloaded();
        Block acts = bench.admitBank().block();
        Block above = bench.execute(List.of()).block();

        assertNull(ledger.speculate(acts));
        assertNull(ledger.speculate(above));
        ledger.execute(acts);
        assertNotNull(ledger.speculate(above));
        assertNull(ledger.speculate(bench.block(List.of(), List.of(new Bytes(new byte[1])))));
    }

    @Test
    void speculationStopsAtItsLimitsAndGoesOnAsBlocksBecomeFinal() {
        Workbench bench = small();
        var payment = new Operation.Transfer(new UUID(0, 1), ALICE, BOB, 1);
        List<Batch> mebibyte = Collections.nCopies(27, bench.batch(0, Collections.nCopies(1000, payment)));
        for (List<Batch> batches : List.of(List.<Batch>of(), mebibyte)) {
            Ledger ledger = bench.reloaded();
            int fitting = batches.isEmpty() ? Ledger.MAX_BLOCKS_AHEAD : 7;
            List<Block> chain = IntStream.rangeClosed(0, fitting)
                    .mapToObj(_ -> bench.execute(batches).block())
                    .toList();
            chain.subList(0, fitting).forEach(block -> assertNotNull(ledger.speculate(block)));

            assertNull(ledger.speculate(chain.getLast()));
            ledger.execute(chain.getFirst());
            assertNotNull(ledger.speculate(chain.getLast()));
        }
    }

    private static Workbench small() {
        return new Workbench(1, BANKS, BusyLedger.BALANCES, Parameters.defaults(), Parallel.ONE_THREAD);
    }

    private static Block emptyAfter(Ledger ledger) {
        var commit = ledger.commit();
        return Block.of(
                commit.epoch(), 2, commit.height() + 1, commit.block(), commit.timeMillis(), List.of(), List.of());
    }

    private static List<Operation> draw(RandomOperations traffic, int bank, int count, long timeMs) {
        var operations = new ArrayList<Operation>();
        while (operations.size() < count) operations.addAll(traffic.next(bank, timeMs));
        return operations;
    }

    private static final class Pair {
        private record Frozen(Snapshot plain, Snapshot eager) {}

        final Ledger plain;
        final Ledger eager;
        final EnumSet<Kind> kindsUndone = EnumSet.noneOf(Kind.class);
        int daysUndone;

        private final Workbench bench;
        private final int accountsPerBank;
        /// Whether `eager` keeps its last few final states, of which these are the true proofs.
        private final boolean keeps;

        private final Map<Long, List<Object>> earlier = new HashMap<>();
        private final SplittableRandom random;
        private final RandomOperations rivalTraffic;
        /// What `eager` has executed above its final height.
        private final List<ExecutedBlock> ahead = new ArrayList<>();
        private final List<Frozen> frozen = new ArrayList<>();
        private final PatchedCopy patched;
        private int comparisons;

        Pair(Workbench bench, OpeningBalances balances, int accountsPerBank, long seed, boolean keeps) {
            this.keeps = keeps;
            this.bench = bench;
            this.accountsPerBank = accountsPerBank;
            plain = Ledger.open(bench.genesis(), Workbench.SCHEME, balances, Parallel.ONE_THREAD);
            eager = Ledger.open(bench.genesis(), Workbench.SCHEME, balances, CORES);
            patched = new PatchedCopy(eager);
            random = new SplittableRandom(-seed);
            rivalTraffic = new RandomOperations(
                    random, BANKS, accountsPerBank, 200, () -> plain.summary().day(), bench::signed);
        }

        /// Makes the chain final block by block. In between it speculates on the chain itself and on rivals of it.
        void run(List<Block> chain, int rivalOperations) {
            settle(chain.getFirst());
            while (plain.height() < chain.size()) {
                int from = (int) plain.height();
                List<Block> coming = chain.subList(from, Math.min(chain.size(), from + 1 + random.nextInt(6)));
                if (random.nextBoolean()) speculateOn(coming);
                if (!ahead.isEmpty() && random.nextInt(3) == 0) undoFrom(random.nextInt(ahead.size()));
                for (int i = random.nextInt(-1, 3); i > 0; i--) speculate(rival(rivalOperations));
                compare();
                if (random.nextInt(4) == 0) frozen.add(new Frozen(plain.snapshot(1), eager.snapshot(1)));
                settle(coming.getFirst());
                compare();
                if (frozen.size() > 2) compareSnapshots(frozen.removeFirst());
            }
            frozen.forEach(Pair::compareSnapshots);
        }

        void settle(Block block) {
            if (keeps) earlier.put(plain.height(), proofsOf(plain));
            ExecutedBlock expected = plain.execute(block);
            if (!ahead.isEmpty() && !ahead.getFirst().block().hash().equals(block.hash())) forgetFrom(0);
            if (!ahead.isEmpty())
                assertEquals(expected.results(), ahead.removeFirst().results());
            ExecutedBlock actual = keeps
                    ? eager.executeAndKeep(block)
                    : random.nextBoolean() ? eager.execute(block) : eager.replay(block, expected.commit());
            if (keeps) eager.forgetBelow(block.height() - 1 - random.nextInt(6));
            if (keeps && block.header().acts().isEmpty() && !expected.commit().endsEpoch() && block.height() > 1)
                assertTrue(eager.keeps(block.height() - 1));
            assertEquals(expected.results(), actual.results());
            assertEquals(expected.bound(), actual.bound());
            assertEquals(expected.supply(), actual.supply());
            assertEquals(expected.fundings(), actual.fundings());
        }

        void compare() {
            if (++comparisons % 4 != 0) patched.follow(eager, plain);
            assertEquals(plain.commit(), eager.commit());
            assertEquals(plain.summary(), eager.summary());
            assertEquals(plain.banks(), eager.banks());
            assertEquals(plain.bound(), eager.bound());
            for (long height = eager.height() - 1; eager.keeps(height); height--) {
                List<Object> expected = earlier.get(height);
                assertTrue(eager.lookBack(height, () -> proofsOf(eager).equals(expected)));
            }
            int bank = random.nextInt(BANKS);
            assertArrayEquals(
                    plain.proveBank(bank).encoded(), eager.proveBank(bank).encoded());
            for (int i = 0; plain.isRooted() && i < 40; i++) {
                var account = new AccountId(random.nextInt(BANKS + 1), random.nextInt(3 * accountsPerBank));
                assertEquals(plain.proveAccount(account), eager.proveAccount(account));
            }
        }

        private static List<Object> proofsOf(Ledger ledger) {
            var proofs = new ArrayList<Object>(
                    List.of(ledger.commit(), new Bytes(ledger.proveBank(0).encoded())));
            for (int i = 0; ledger.isRooted() && i < 3 * BANKS; i++)
                proofs.add(ledger.proveAccount(new AccountId(i % BANKS, 1 + i / BANKS)));
            return proofs;
        }

        private static void compareSnapshots(Frozen both) {
            try (Snapshot expected = both.plain();
                    Snapshot actual = both.eager()) {
                var manifest = expected.manifest();
                if (manifest.summary().accounts().hash().equals(Hash.ZERO))
                    assertEquals(manifest.summary(), actual.manifest().summary());
                else assertArrayEquals(manifest.encoded(), actual.manifest().encoded());
                for (int i = 0; i < manifest.chunkCount(); i++)
                    assertArrayEquals(expected.takeChunk(i), actual.takeChunk(i));
            }
        }

        private void speculateOn(List<Block> blocks) {
            forgetFrom(ahead.size() - eager.undoRivalsOf(blocks));
            blocks.stream().skip(ahead.size()).forEach(this::speculate);
        }

        private void speculate(Block block) {
            ExecutedBlock executed = eager.speculate(block);
            if (executed != null) ahead.add(executed);
        }

        private void undoFrom(int position) {
            var other = new ArrayList<>(ahead.subList(0, position).stream()
                    .map(ExecutedBlock::block)
                    .toList());
            other.add(emptyAfter(plain));
            assertEquals(ahead.size() - position, eager.undoRivalsOf(other));
            forgetFrom(position);
        }

        private void forgetFrom(int position) {
            List<ExecutedBlock> undone = ahead.subList(position, ahead.size());
            for (ExecutedBlock block : undone) {
                if (block.results().feeds().effects().closedDay() != 0) daysUndone++;
                for (int i = 0; i < block.block().batches().size(); i++) {
                    Batch batch = block.block().batches().get(i);
                    var operations = Operations.unpack(batch.bank(), batch.operations());
                    var outcomes = block.proven().outcomes(i);
                    for (int at = 0; at < outcomes.size(); at++) {
                        if (outcomes.get(at) == Outcome.APPLIED || outcomes.get(at) == Outcome.CANCELLED)
                            kindsUndone.add(operations.get(at).kind());
                    }
                }
            }
            undone.clear();
        }

        /// A block that will never be final, on top of all that is executed. One of its batches is skipped.
        private Block rival(int operations) {
            var parent = ahead.isEmpty() ? plain.commit() : ahead.getLast().commit();
            List<BankState> banks =
                    ahead.isEmpty() ? plain.banks() : ahead.getLast().banks();
            long timeMs = parent.timeMillis() + (random.nextInt(10) == 0 ? 8 * 24 * 3_600_000L : random.nextInt(30));
            var batches = new ArrayList<Batch>();
            for (int bank = 0; bank < BANKS; bank++) {
                var drawn = draw(rivalTraffic, bank, 1 + random.nextInt(operations), timeMs);
                batches.add(Batch.after(
                        banks.get(bank).head(),
                        bench.domain(),
                        bench.payer(bank),
                        bank,
                        Operations.pack(bank, drawn),
                        drawn.size()));
            }
            batches.add(batches.getFirst());
            return Block.of(parent.epoch(), 3, parent.height() + 1, parent.block(), timeMs, batches, List.of());
        }
    }
}
