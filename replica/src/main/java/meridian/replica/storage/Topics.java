package meridian.replica.storage;

import java.util.BitSet;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The banks' chains and feeds that some blocks add to. The index keeps this for each extent, so finding the next
/// batch of a bank that was idle for a month reads nothing of that month. Never changed once made.
public record Topics(BitSet bits) implements Writable {
    public static final Topics NONE = new Topics(new BitSet());

    private static final int MAX_BYTES = feedOf(AccountId.MAX_BANK) / Byte.SIZE + 1;

    public static int chainOf(int bank) {
        return 2 * bank;
    }

    public static int feedOf(int bank) {
        return 2 * bank + 1;
    }

    static Topics of(StoredBlock stored) {
        var bits = new BitSet();
        for (int i = 0; i < stored.block().batches().size(); i++) {
            boolean applied = stored.results().batches().get(i).verdict() == BatchResult.Verdict.APPLIED;
            if (applied) bits.set(chainOf(stored.block().batches().get(i).bank()));
        }
        stored.results().feeds().extended().forEach(feed -> bits.set(feedOf(feed.bank())));
        return new Topics(bits);
    }

    public boolean contains(int topic) {
        return bits.get(topic);
    }

    /// The banks whose chains are among them.
    public int[] chains() {
        return bits.stream()
                .filter(topic -> topic % 2 == 0)
                .map(topic -> topic / 2)
                .toArray();
    }

    public Topics with(Topics more) {
        var union = (BitSet) bits.clone();
        union.or(more.bits);
        return new Topics(union);
    }

    public static Topics read(Reader in) {
        return new Topics(BitSet.valueOf(in.bytes(MAX_BYTES)));
    }

    @Override
    public void write(Writer out) {
        out.bytes(bits.toByteArray());
    }
}
