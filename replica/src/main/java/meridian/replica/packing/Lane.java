package meridian.replica.packing;

import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.BatchResult.Verdict;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;

/// Codes one bank's batches in a frame, with their results. It needs no other bank's, so a bank's chain can be read
/// without them. An applied batch names its predecessor and the previous result by hashes that the reader has just
/// computed, so only the first one's are written.
final class Lane {
    private final int bank;
    private final OperationColumns operations = new OperationColumns();
    private final Changes keys = new Changes();
    private final Column sequences = new Column();
    /// That of the last applied batch, or negative before the first.
    private long sequence = -1;

    /// Only a reader computes these hashes of that batch and its result.
    private Hash lastBatch = Hash.ZERO;

    private Hash lastResult = Hash.ZERO;

    /// A batch as it was read, with the hash of its result.
    record Read(Link link, Hash resultHash) {}

    Lane(int bank) {
        this.bank = bank;
    }

    void write(BitWriter out, Batch.Fields batch, BlockResults.OfBatch result) {
        boolean isApplied = result.verdict() == Verdict.APPLIED;
        keys.write(out, batch.key().encoded());
        if (!out.flag(isApplied && sequence >= 0 && batch.sequence() == sequence + 1)) {
            sequences.write(out, batch.sequence());
            out.raw(batch.predecessor().encoded());
        }
        if (!out.flag(result.sequence() == batch.sequence())) sequences.write(out, result.sequence());
        if (sequence < 0) out.raw(result.previous().encoded());
        if (batch.count() == 0) out.raw(batch.content());
        else operations.write(out, batch.content());
        out.raw(batch.signature().encoded());
        for (byte code : result.outcomes().codes().array()) {
            if (!out.flag(code == Outcome.APPLIED.code())) out.bits(code, Byte.SIZE);
        }
        if (isApplied) sequence = batch.sequence();
    }

    Read read(BitReader in, Slot slot, long height, int firstIndex) {
        var key = Reader.decode(keys.read(in), PublicKey::read);
        boolean follows = in.flag();
        long own = follows ? sequence + 1 : sequences.read(in);
        Hash predecessor = follows ? lastBatch : Hash.of(in.raw(Hash.BYTES));
        long head = in.flag() ? own : sequences.read(in);
        Hash previous = sequence < 0 ? Hash.of(in.raw(Hash.BYTES)) : lastResult;
        byte[] content = slot.count() == 0 ? in.raw(Hash.BYTES) : operations.read(in, slot.count());
        var signature = Signature.of(in.raw(Signature.BYTES));
        Batch batch = new Batch.Fields(bank, key, own, predecessor, slot.count(), content, signature).hashed();
        var result = new BlockResults.OfBatch(slot.verdict(), head, previous, readOutcomes(in, slot.outcomeCount()));
        var link = new Link(batch, result.resultOf(batch, height, firstIndex), result.outcomes());
        Hash resultHash = link.result().hash();
        if (link.result().isApplied()) {
            sequence = own;
            lastBatch = batch.hash();
            lastResult = resultHash;
        }
        return new Read(link, resultHash);
    }

    private static Outcomes readOutcomes(BitReader in, int count) {
        var codes = new byte[count];
        for (int i = 0; i < count; i++) codes[i] = (byte) (in.flag() ? Outcome.APPLIED.code() : in.bits(Byte.SIZE));
        return new Outcomes(new Bytes(codes));
    }
}
