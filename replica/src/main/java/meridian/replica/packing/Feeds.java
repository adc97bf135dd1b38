package meridian.replica.packing;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.BankOperations;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedEntries;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Codes what blocks add to the banks' feeds. A feed's head is written once in a frame, and the reader computes the
/// later ones from the entries.
final class Feeds {
    private static final int HEAD_BYTES = Long.BYTES + Hash.BYTES;
    private static final Bytes NO_BALANCES = new Bytes(new byte[0]);

    private final Balances balances;
    private final Changes otherEffects = new Changes();
    private final BitSet written = new BitSet();
    private final Map<Integer, FeedHead> heads = new HashMap<>();
    private final List<MessageDigest> digests = new ArrayList<>();

    /// @param tree that of the new heads
    record Read(FeedResults results, TreeRoot tree) {}

    Feeds(int recordBytes) {
        balances = new Balances(recordBytes);
    }

    void write(BitWriter out, List<? extends BankOperations> batches, BlockResults results) {
        Effects effects = results.feeds().effects();
        otherEffects.write(out, encodedWithoutBalances(effects));
        balances.write(out, effects.balances().array(), batches, results.batches());
        for (FeedResults.Extended feed : results.feeds().extended()) {
            if (!written.get(feed.bank())) out.raw(feed.before().encoded());
            written.set(feed.bank());
        }
    }

    Read read(
            BitReader in,
            long height,
            List<? extends BankOperations> batches,
            List<BlockResults.OfBatch> results,
            int banks) {
        byte[] others = otherEffects.read(in);
        Effects effects = decodedWith(balances.read(in, batches, results), others);
        var touched = new BitSet();
        FeedEntries.list(batches, results, effects, banks, (bank, entry, length) -> {
            while (digests.size() <= bank) digests.add(Sha256.newDigest());
            digests.get(bank).update(entry, 0, length);
            touched.set(bank);
        });
        var extended = new ArrayList<FeedResults.Extended>();
        var leaves = new ArrayList<Hash>();
        for (int bank = touched.nextSetBit(0); bank >= 0; bank = touched.nextSetBit(bank + 1)) {
            FeedHead before = heads.computeIfAbsent(bank, _ -> Reader.decode(in.raw(HEAD_BYTES), FeedHead::read));
            FeedHead after =
                    before.after(bank, height, Hash.of(digests.get(bank).digest()));
            heads.put(bank, after);
            extended.add(new FeedResults.Extended(bank, before));
            leaves.add(after.hash());
        }
        return new Read(
                new FeedResults(effects, extended),
                new TreeRoot(leaves.size(), Merkle.of(leaves).root()));
    }

    private static byte[] encodedWithoutBalances(Effects effects) {
        return new Effects(
                        NO_BALANCES, effects.expired(), effects.closedDay(), effects.holdReferences(), effects.timeMs())
                .encoded();
    }

    /// The balances come first in the encoding, and bound what may follow them.
    private static Effects decodedWith(byte[] balances, byte[] others) {
        var whole = new Writer(balances.length + others.length).bytes(balances);
        whole.raw(others, Integer.BYTES, others.length - Integer.BYTES);
        return new Reader(whole.view()).whole(Effects::read);
    }
}
