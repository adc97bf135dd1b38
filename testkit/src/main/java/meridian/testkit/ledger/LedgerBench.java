package meridian.testkit.ledger;

import com.google.auto.service.AutoService;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.function.Function;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.node.hashing.VectorHashing;
import meridian.node.platform.SharedWork;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Limits;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.Snapshot;
import meridian.replica.ledger.StateAssembler;
import meridian.testkit.load.traffic.Shape;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Times the state machine alone, with a node's own threads and hashing, on all the cores that it is given.
@AutoService(Subcommand.class)
@Command(name = "bench-ledger", description = "Times execution, hashing, snapshots and loading, with no cluster.")
public final class LedgerBench implements Subcommand {
    private static final int SMALL_BLOCK = 250;
    private static final int MAX_BLOCK = Limits.BLOCK_BYTES / Operations.TRANSFER_BYTES;
    private static final int MAX_BLOCKS = 6_000;
    /// As many as are not final at 60,000 transfers a second across four sites.
    private static final int BLOCKS_AHEAD = 6;

    private static final int PROOFS = 20_000;
    private static final int UNDOS = 9;
    private static final int OPENING_BLOCKS = 1_200;
    private static final Parallel CORES = ((Parallel) SharedWork::run)
            .helpedBy(Executors.newSingleThreadExecutor(
                    Thread.ofPlatform().name("feeds").daemon().factory()));

    @Option(names = "--accounts", description = "Default: ${DEFAULT-VALUE}.")
    int accounts = 15_000_000;

    @Option(names = "--numbers", description = "dense (the default), sparse, colliding or gapped.")
    Numbering numbering = Numbering.DENSE;

    @Option(names = "--skew", description = "Zipf exponent of accounts; 0 is uniform. Default: ${DEFAULT-VALUE}.")
    double skew = Shape.USUAL.skew();

    @Option(names = "--blocks", split = ",", description = "Transfers in a block. Default: ${DEFAULT-VALUE}.")
    List<Integer> sizes = List.of(SMALL_BLOCK, 6_000, 25_000);

    @Option(names = "--transfers", description = "Transfers for each size of block. Default: ${DEFAULT-VALUE}.")
    int transfers = 6_000_000;

    @Option(names = "--rules", description = "The version of the ledger's rules. Default: ${DEFAULT-VALUE}.")
    int rules = Genesis.LATEST_RULES;

    @Override
    public Integer call() {
        if (accounts < BenchBlocks.BANKS || sizes.stream().anyMatch(size -> size < 1 || size > MAX_BLOCK)) {
            throw new CommandFailure(
                    "give at least " + BenchBlocks.BANKS + " accounts, and blocks of 1 to " + MAX_BLOCK);
        }
        VectorHashing.start();
        var blocks = new BenchBlocks(accounts, numbering, skew);
        Workbench bench = open(blocks.balances());
        Ledger ledger = bench.ledger();
        for (int size : sizes) {
            time("execute", bench, transfers(blocks, bench, size), ledger::execute);
            time("speculate", bench, transfers(blocks, bench, size), block -> {
                ledger.speculate(block);
                return ledger.execute(block);
            });
            timeAhead(bench, blocks.transfers(bench, BLOCKS_AHEAD, size));
        }
        time("open accounts", bench, blocks.opens(bench, OPENING_BLOCKS, SMALL_BLOCK), ledger::execute);
        ledger.snapshot().close();
        long start = System.nanoTime();
        try (Snapshot snapshot = ledger.snapshot()) {
            report("second snapshot: %.2f ms pause", (System.nanoTime() - start) / 1e6);
            time("execute, snapshot unread", bench, transfers(blocks, bench, SMALL_BLOCK), ledger::execute);
            load(snapshot);
        }
        // Last, because the state root that replay is told here is not the true one.
        time("replay", bench, transfers(blocks, bench, SMALL_BLOCK), block -> ledger.replay(block, ledger.commit()));
        return 0;
    }

    private List<List<Batch>> transfers(BenchBlocks blocks, Workbench bench, int size) {
        return blocks.transfers(bench, Math.clamp(transfers / size, 3, MAX_BLOCKS), size);
    }

    private Workbench open(OpeningBalances balances) {
        long heapBefore = heapBytes();
        long start = System.nanoTime();
        // One bank opens all the new accounts.
        var parameters = Parameters.defaults()
                .with(Parameter.NEW_ACCOUNTS, (long) BenchBlocks.BANKS * OPENING_BLOCKS * SMALL_BLOCK);
        var bench = new Workbench(rules, 1, BenchBlocks.BANKS, balances, parameters, CORES);
        report("open from the genesis: %.2f s", (System.nanoTime() - start) / 1e9);
        report("memory: %.0f MB", (heapBytes() - heapBefore) / 1e6);
        return bench;
    }

    /// The first third of the blocks warms up.
    private static void time(
            String name, Workbench bench, List<List<Batch>> blocks, Function<Block, ExecutedBlock> step) {
        int first = blocks.size() / 3;
        for (List<Batch> batches : blocks.subList(0, first)) requireSound(step.apply(next(bench, batches)));
        var nanos = new Histogram(3);
        long operationsBefore = bench.ledger().operationCount();
        long cpuBefore = cpuNanos();
        for (List<Batch> batches : blocks.subList(first, blocks.size())) {
            Block block = next(bench, batches);
            long start = System.nanoTime();
            ExecutedBlock executed = step.apply(block);
            nanos.recordValue(System.nanoTime() - start);
            requireSound(executed);
        }
        double operations = (double) (bench.ledger().operationCount() - operationsBefore);
        double perBlock = operations / nanos.getTotalCount();
        report(
                "%s, blocks of %.0f: p50 %.3f ms, p99 %.3f ms, %,.0f/s, %.2f us of CPU each",
                name,
                perBlock,
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                perBlock * 1e9 / nanos.getMean(),
                (cpuNanos() - cpuBefore) / 1e3 / operations);
    }

    /// Times proofs of the final state while the ledger is ahead of it, and going back there.
    private static void timeAhead(Workbench bench, List<List<Batch>> blocks) {
        Ledger ledger = bench.ledger();
        bench.execute(List.of()); // An empty block has a root.
        var chain = new ArrayList<>(List.of(next(bench, blocks.getFirst())));
        for (List<Batch> batches : blocks.subList(1, blocks.size())) {
            Block parent = chain.getLast();
            long timeMs = next(bench, batches).header().timeMillis();
            chain.add(Block.of(
                    parent.header().epoch(), 1, parent.height() + 1, parent.hash(), timeMs, batches, List.of()));
        }
        double levelMicros = proofMicros(ledger);
        var undoNanos = new Histogram(3);
        for (int i = 0; i < UNDOS; i++) {
            chain.forEach(ledger::speculate);
            long start = System.nanoTime();
            ledger.undoRivalsOf(List.of(bench.block(List.of(), List.of())));
            undoNanos.recordValue(System.nanoTime() - start);
        }
        chain.forEach(ledger::speculate);
        report(
                "%d blocks ahead: a proof takes %.1f us instead of %.1f, and undoing them %.2f ms",
                ledger.speculatedHeight() - ledger.height(),
                proofMicros(ledger),
                levelMicros,
                undoNanos.getValueAtPercentile(50) / 1e6);
        chain.forEach(ledger::execute);
    }

    private static double proofMicros(Ledger ledger) {
        var random = new SplittableRandom(1);
        long numbers = ledger.summary().accounts().leaves();
        var nanos = new Histogram(3);
        for (int i = 0; i < PROOFS; i++) {
            var account = new AccountId(0, random.nextLong(numbers));
            long start = System.nanoTime();
            AccountProof proof = ledger.proveAccount(account);
            nanos.recordValue(System.nanoTime() - start);
            if (!proof.isIn(ledger.commit())) throw new CommandFailure("the proof of " + account + " does not hold");
        }
        return nanos.getValueAtPercentile(50) / 1e3;
    }

    /// Ledger time passes as at 60,000 transfers a second, or for large blocks as near the ledger's limit.
    private static Block next(Workbench bench, List<Batch> batches) {
        bench.pass(Math.clamp(batches.stream().mapToInt(Batch::count).sum() / 60, 1, 16));
        return bench.block(batches, List.of());
    }

    private static void requireSound(ExecutedBlock executed) {
        if (executed.batchResults().isEmpty()) return;
        Outcome outcome = executed.proven().outcomes(0).get(0);
        if (outcome != Outcome.APPLIED && outcome != Outcome.INSUFFICIENT_FUNDS) {
            throw new CommandFailure("an operation was declined: " + outcome);
        }
    }

    private static void load(Snapshot snapshot) {
        long start = System.nanoTime();
        var manifest = snapshot.manifest();
        var assembler = new StateAssembler(manifest);
        SharedWork.run(manifest.chunkCount(), chunk -> assembler.accept(chunk, snapshot.takeChunk(chunk)));
        assembler.finish(CORES);
        report("read, check and load the snapshot: %.2f s", (System.nanoTime() - start) / 1e9);
    }

    private static long cpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    static long heapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void report(String format, Object... values) {
        Terminal.out().println(String.format(Locale.ROOT, format, values));
        Terminal.out().flush();
    }
}
