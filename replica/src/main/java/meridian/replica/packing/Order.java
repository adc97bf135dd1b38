package meridian.replica.packing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Limits;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.BatchResult.Verdict;

/// Codes the [Slot]s of each block.
final class Order {
    private static final Verdict[] VERDICTS = Verdict.values();

    private final Column sizes = new Column();
    private final Column banks = new Column();
    private final Column verdicts = new Column();
    private final Map<Integer, Column> countsByBank = new HashMap<>();

    void write(BitWriter out, List<Slot> slots) {
        sizes.write(out, slots.size());
        for (Slot slot : slots) {
            banks.write(out, slot.bank());
            countsOf(slot.bank()).write(out, slot.count());
            verdicts.write(out, slot.verdict().ordinal());
        }
    }

    List<Slot> read(BitReader in) {
        int size = sizes.readCount(in, Limits.BLOCK_BATCHES);
        var slots = new ArrayList<Slot>(size);
        while (slots.size() < size) {
            int bank = banks.readCount(in, AccountId.MAX_BANK);
            int count = countsOf(bank).readCount(in, Limits.BATCH_OPERATIONS);
            slots.add(new Slot(bank, count, VERDICTS[verdicts.readCount(in, VERDICTS.length - 1)]));
        }
        return slots;
    }

    private Column countsOf(int bank) {
        return countsByBank.computeIfAbsent(bank, _ -> new Column());
    }
}
