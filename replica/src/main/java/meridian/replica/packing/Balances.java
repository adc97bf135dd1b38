package meridian.replica.packing;

import java.util.List;
import meridian.protocol.chain.Limits;
import meridian.protocol.operation.BankOperations;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.wire.BigEndian;

/// Codes the balances that blocks leave behind. Where the account's last balance is remembered, the next one is
/// usually that plus or minus the amount, and takes one bit.
final class Balances {
    private static final int SLOT_BITS = 16;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    /// Each slot has an account's key and its balance. A newcomer takes the slot from whoever had it.
    private final long[] slots;

    private final int slotBits;
    private final Column counts = new Column();
    private final Column values = new Column();

    /// One balance, at its offset among the block's. `guess` means nothing unless the account `isKnown`.
    private interface Step {
        void balance(int at, boolean isKnown, long guess);
    }

    /// @param recordBytes the size of the frame's records, so that a small frame gets a small memory
    Balances(int recordBytes) {
        slotBits = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(recordBytes / 32), 1, SLOT_BITS);
        slots = new long[2 << slotBits];
    }

    void write(
            BitWriter out,
            byte[] balances,
            List<? extends BankOperations> batches,
            List<BlockResults.OfBatch> results) {
        counts.write(out, balances.length / Long.BYTES);
        walk(balances, batches, results, (at, isKnown, guess) -> {
            long balance = BigEndian.getLong(balances, at);
            if (!isKnown || !out.flag(balance == guess)) values.write(out, balance);
        });
    }

    byte[] read(BitReader in, List<? extends BankOperations> batches, List<BlockResults.OfBatch> results) {
        var balances = new byte[counts.readCount(in, Limits.BLOCK_BYTES / Long.BYTES) * Long.BYTES];
        walk(
                balances,
                batches,
                results,
                (at, isKnown, guess) ->
                        BigEndian.putLong(balances, at, isKnown && in.flag() ? guess : values.read(in)));
        return balances;
    }

    /// Pairs balances with accounts in the order of the feeds. A wrong pairing would cost space, and lose nothing.
    private void walk(
            byte[] balances, List<? extends BankOperations> batches, List<BlockResults.OfBatch> results, Step step) {
        int at = 0;
        for (int i = 0; i < batches.size(); i++) {
            var operation =
                    new OperationCursor(batches.get(i).bank(), batches.get(i).operations());
            for (byte outcome : results.get(i).outcomes().codes().array()) {
                if (!operation.next() || outcome != Outcome.APPLIED.code()) continue;
                long own = operation.accountKey();
                long other = operation.counterpartyKey();
                long amount = operation.amount();
                switch (operation.kind()) {
                    case TRANSFER, HOLD -> {
                        at = visit(balances, at, own, -amount, step);
                        at = visit(balances, at, other, amount, step);
                    }
                    case POST_HOLD, VOID_HOLD -> {
                        at = visit(balances, at, other, -amount, step);
                        at = visit(balances, at, own, amount, step);
                    }
                    case ISSUE, REDEEM -> at = visit(balances, at, own, amount, step);
                    default -> {}
                }
            }
        }
        for (; at < balances.length; at += Long.BYTES) step.balance(at, false, 0);
    }

    private int visit(byte[] balances, int at, long account, long change, Step step) {
        if (at == balances.length) return at;
        int slot = (int) ((account * SPREAD) >>> (Long.SIZE - slotBits)) * 2;
        step.balance(at, slots[slot] == account, slots[slot + 1] + change);
        slots[slot] = account;
        slots[slot + 1] = BigEndian.getLong(balances, at);
        return at + Long.BYTES;
    }
}
