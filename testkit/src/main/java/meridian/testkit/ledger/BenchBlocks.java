package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import meridian.replica.ledger.OpeningBalances;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.RateSchedule;
import meridian.testkit.load.traffic.Shape;
import meridian.testkit.load.traffic.SyntheticTraffic;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;

/// The accounts that [LedgerBench] opens, and the batches of its blocks. The transfers are those of `bench`.
final class BenchBlocks {
    static final int BANKS = 30;
    private static final long BALANCE = 1_000_000_000;

    private final SplittableRandom random = new SplittableRandom();
    private final Numbering numbering;
    private final int perBank;
    private final Shape shape;
    private final AccountDirectory directory;

    BenchBlocks(int accounts, Numbering numbering, double skew) {
        this.numbering = numbering;
        this.perBank = accounts / BANKS;
        this.shape = new Shape(Shape.USUAL.banks(), skew, Shape.USUAL.declineShare(), 0, 0, 0, 0);
        var keys = new long[perBank * BANKS];
        Arrays.setAll(keys, i -> AccountId.key(i / perBank, numbering.number(1 + i % perBank)));
        Arrays.sort(keys);
        this.directory = new AccountDirectory(keys, BANKS);
    }

    OpeningBalances balances() {
        if (numbering == Numbering.DENSE) return OpeningBalances.generated(BANKS, directory.size(), BALANCE);
        var builder = new OpeningBalances.Builder();
        for (int slot = 0; slot < directory.size(); slot++)
            builder.add(AccountId.ofKey(directory.keyAt(slot)), BALANCE);
        return builder.build();
    }

    List<List<Batch>> transfers(Workbench bench, int blocks, int size) {
        var schedule = new RateSchedule(List.of(new RateSchedule.Step(size, blocks)));
        var traffic = new SyntheticTraffic(directory, schedule, shape, random.nextLong(), random.nextLong());
        var all = new ArrayList<List<Batch>>();
        for (long block = 0; block < blocks; block++) {
            var batches = new ArrayList<Batch>();
            for (int bank = 0; bank < BANKS; bank++) {
                int end = (int) (traffic.count(bank) * (block + 1) / blocks);
                for (int from = (int) (traffic.count(bank) * block / blocks);
                        from < end;
                        from += Limits.BATCH_OPERATIONS) {
                    batches.add(batch(bench, traffic, bank, from, Math.min(end - from, Limits.BATCH_OPERATIONS)));
                }
            }
            all.add(batches);
        }
        return all;
    }

    /// New accounts of the first bank, in descending order, which is the worst for a sorted structure.
    List<List<Batch>> opens(Workbench bench, int blocks, int size) {
        var all = new ArrayList<List<Batch>>();
        for (long block = blocks; block > 0; block--) {
            List<Operation.AccountChange> opens = Stream.iterate(perBank + block * size, ordinal -> ordinal - 1)
                    .limit(size)
                    .map(ordinal -> new AccountId(0, numbering.number(ordinal)))
                    .map(account -> new Operation.AccountChange(Kind.OPEN, new UUID(1, account.number()), account))
                    .toList();
            all.add(List.of(bench.batch(0, opens)));
        }
        return all;
    }

    private static Batch batch(Workbench bench, Traffic traffic, int bank, int from, int count) {
        var builder = new OperationsBuilder(bank, count);
        var next = new TransferFields();
        for (int sequence = from; sequence < from + count; sequence++) {
            traffic.describe(bank, sequence, next);
            builder.transfer(next.idHigh, next.idLow, AccountId.numberOf(next.from), next.to, next.amount);
        }
        return bench.batch(bank, builder.bytes(), count);
    }
}
