package meridian.testkit.ledger;

import static meridian.testkit.ledger.LedgerBench.heapBytes;
import static meridian.testkit.ledger.LedgerBench.report;

import com.google.auto.service.AutoService;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.node.hashing.VectorHashing;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.BankState;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// What the window of recent credits costs on one thread, beside the same payments under version 4 of the rules.
@AutoService(Subcommand.class)
@Command(name = "bench-window", description = "Times the window of recent credits and weighs it, with no cluster.")
public final class WindowBench implements Subcommand {
    private static final int GOVERNORS = 30;
    /// The most that a workbench can name.
    private static final int BANKS = 999;

    private static final int ACCOUNTS_PER_BANK = 1000;
    private static final int BLOCK_MILLIS = 6;
    private static final int WARMING_BLOCKS = 20_000 / BLOCK_MILLIS;
    private static final int LARGEST_BATCH = 2000;

    @Option(names = "--rate", description = "Credits a second, up to 450000. Default: ${DEFAULT-VALUE}.")
    int rate = 60_000;

    private final SplittableRandom random = new SplittableRandom();

    @Override
    public Integer call() {
        if (rate < 5000 || rate > 450_000) throw new CommandFailure("give a rate from 5000 to 450000");
        VectorHashing.start();
        for (int rules : List.of(FourthRules.VERSION, FifthRules.VERSION)) time(rules);
        weigh();
        return 0;
    }

    private void time(int rules) {
        Workbench bench = open(rules, GOVERNORS);
        Ledger ledger = bench.ledger();
        int perBatch = rate * BLOCK_MILLIS / 1000 / GOVERNORS;
        var nanos = new Histogram(3);
        for (int i = 0; i < 2 * WARMING_BLOCKS; i++) {
            bench.pass(BLOCK_MILLIS);
            List<Batch> batches = IntStream.range(0, GOVERNORS)
                    .mapToObj(bank -> batch(bench, bank, 1 + random.nextInt(2 * perBatch - 1)))
                    .toList();
            Block block = bench.block(batches, List.of());
            long start = System.nanoTime();
            ledger.speculate(block);
            ExecutedBlock executed = ledger.execute(block);
            if (i >= WARMING_BLOCKS) nanos.recordValue(System.nanoTime() - start);
            requireApplied(executed);
        }
        report(
                "version %d at %,d/s: a block takes p50 %.3f ms, p99 %.3f ms; %.1f%% of a core, %,d credits listed",
                rules,
                rate,
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getMean() / BLOCK_MILLIS / 1e4,
                listed(ledger));
    }

    /// Fills every bank's quota while ledger time stands still.
    private void weigh() {
        Workbench bench = open(FifthRules.VERSION, BANKS);
        Ledger ledger = bench.ledger();
        long before = heapBytes();
        for (int bank = 0; bank < BANKS; bank++) {
            for (long left = ledger.roster().creditsOf(bank); left > 0; left -= LARGEST_BATCH)
                requireApplied(bench.execute(List.of(batch(bench, bank, (int) Math.min(left, LARGEST_BATCH)))));
        }
        long bytes = heapBytes() - before;
        report(
                "%d governors and %d participants at their quotas: %,d credits in %d MiB, %.1f bytes each",
                GOVERNORS, BANKS - GOVERNORS, listed(ledger), bytes >> 20, (double) bytes / listed(ledger));
        report(
                "a node needs %d MiB, and under version 4 %d",
                ledger.bound().heapMebibytes(),
                open(FourthRules.VERSION, BANKS).ledger().bound().heapMebibytes());
    }

    private static Workbench open(int rules, int banks) {
        List<Charter> charters = IntStream.range(0, banks)
                .mapToObj(bank -> Charter.asked(bank < GOVERNORS, null))
                .toList();
        var balances = OpeningBalances.generated(banks, (long) banks * ACCOUNTS_PER_BANK, 1_000_000_000);
        return new Workbench(rules, 1, charters, balances, Parameters.defaults(), Parallel.ONE_THREAD);
    }

    private Batch batch(Workbench bench, int bank, int count) {
        Ledger ledger = bench.ledger();
        var check = ledger.membership().hasFifthRules()
                ? new CopyCheck(ledger.height(), ledger.membership().branch(), CopyCheck.Match.HALF)
                : null;
        var transfers = new ArrayList<Operation>();
        for (int i = 0; i < count; i++) {
            var id = new UUID(random.nextLong(), random.nextLong());
            transfers.add(new Operation.Transfer(
                    id,
                    account(bank),
                    account(random.nextInt(GOVERNORS)),
                    1,
                    Operation.NO_DEADLINE,
                    RandomCredits.SEAL,
                    false,
                    check));
        }
        return bench.batch(bank, transfers);
    }

    private AccountId account(int bank) {
        return new AccountId(bank, 1 + random.nextInt(ACCOUNTS_PER_BANK));
    }

    private static long listed(Ledger ledger) {
        return ledger.banks().stream().mapToLong(BankState::credits).sum();
    }

    private static void requireApplied(ExecutedBlock executed) {
        for (var batch : executed.results().batches()) {
            for (byte code : batch.outcomes().codes().array()) {
                if (code != Outcome.APPLIED.code()) throw new CommandFailure("a transfer got " + Outcome.of(code));
            }
        }
    }
}
