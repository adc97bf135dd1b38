package meridian.replica.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainHead;

/// Every bank's chain head after some block.
public record Heads(List<ChainHead> byBank) {
    public ChainHead of(int bank) {
        return bank < byBank.size() ? byBank.get(bank) : ChainHead.EMPTY;
    }

    /// Whether a bank has the same head in both. Most are one object, which is then not read.
    @SuppressWarnings("ReferenceEquality")
    public boolean agreeOn(int bank, Heads others) {
        ChainHead own = of(bank);
        ChainHead other = others.of(bank);
        return own == other
                || (own.sequence() == other.sequence()
                        && own.batch().equals(other.batch())
                        && own.opening().equals(other.opening()));
    }

    public boolean agreeWith(Heads others) {
        if (byBank.size() != others.byBank.size()) return false;
        for (int bank = 0; bank < byBank.size(); bank++) {
            if (!agreeOn(bank, others)) return false;
        }
        return true;
    }

    /// What execution will make of the heads, unless an act changes a key first.
    ///
    /// @param skipped hears of each batch that it will pass over
    public Heads after(Block block, Predicate<Batch> keyInForce, Consumer<Batch> skipped) {
        if (block.batches().isEmpty()) return this;
        var next = new ArrayList<>(byBank);
        for (Batch batch : block.batches()) {
            boolean mayPay = batch.bank() < next.size() && keyInForce.test(batch);
            ChainHead head = mayPay ? next.get(batch.bank()).after(batch) : null;
            if (head != null) next.set(batch.bank(), head);
            else skipped.accept(batch);
        }
        return new Heads(next);
    }
}
