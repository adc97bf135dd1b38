package meridian.protocol.chain;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.BankOperations;
import meridian.protocol.operation.Operations;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A bank's signed operations. They always match the header's root; the signature is checked by [#isSigned].
public final class Batch implements Writable, BankOperations {
    private static final int OVERHEAD_BYTES = 146;

    /// The largest [#sizeBytes].
    public static final int MAX_SIZE_BYTES = OVERHEAD_BYTES + Limits.BATCH_BYTES;

    private final BatchHeader header;
    private final Signature signature;
    private final byte[] operations;
    private final Hash hash;

    private Batch(BatchHeader header, Signature signature, byte[] operations) {
        this.header = header;
        this.signature = signature;
        this.operations = operations;
        this.hash = header.hashWith(signature);
    }

    /// An opening of this release: see [BatchHeader#opensBeside].
    public static Batch opening(
            SigningDomain domain, Signer signer, int bank, Hash previousOpening, Hash nonce, long branch) {
        var header = BatchHeader.opening(bank, signer.key(), previousOpening, BatchHeader.marked(nonce, branch));
        return new Batch(header, domain.sign(signer, header), new byte[0]);
    }

    /// Signs packed operations as the batch that follows `head`.
    public static Batch after(
            ChainHead head, SigningDomain domain, Signer signer, int bank, byte[] operations, int count) {
        MalformedException.require(
                count <= Limits.BATCH_OPERATIONS && operations.length <= Limits.BATCH_BYTES, "the batch is too large");
        var header = new BatchHeader(
                bank, signer.key(), head.sequence() + 1, head.batch(), count, Operations.root(operations, count));
        return new Batch(header, domain.sign(signer, header), operations);
    }

    /// Whether the key that the batch names signed it. Execution decides whether that key is in force.
    public boolean isSigned(SigningDomain domain) {
        return domain.verify(header.key(), header, signature);
    }

    public BatchHeader header() {
        return header;
    }

    public Signature signature() {
        return signature;
    }

    /// The packed operations, which the caller must not change.
    @Override
    public byte[] operations() {
        return operations;
    }

    public Hash hash() {
        return hash;
    }

    @Override
    public int bank() {
        return header.bank();
    }

    public int count() {
        return header.count();
    }

    /// The size of the encoding, give or take an opening's nonce. The formula is a rule of the ledger: it decides
    /// which blocks are valid, and which commits carry the accounts' root.
    public int sizeBytes() {
        return OVERHEAD_BYTES + operations.length;
    }

    /// A batch as it travels, which costs no hashing to read.
    ///
    /// @param content the packed operations, or an opening's nonce
    public record Fields(
            int bank, PublicKey key, long sequence, Hash predecessor, int count, byte[] content, Signature signature)
            implements BankOperations {
        public static Fields read(Reader in) {
            int bank = in.u16();
            var key = PublicKey.read(in);
            long sequence = in.u64();
            var predecessor = Hash.read(in);
            int count = in.count(Limits.BATCH_OPERATIONS);
            byte[] content = count == 0 ? in.raw(Hash.BYTES) : in.bytes(Limits.BATCH_BYTES);
            return new Fields(bank, key, sequence, predecessor, count, content, Signature.read(in));
        }

        @Override
        public byte[] operations() {
            return count == 0 ? new byte[0] : content;
        }

        /// The root does not travel: the reader has to compute it anyway, and the signature then vouches for it.
        public Batch hashed() {
            var root = count == 0 ? Hash.of(content) : Operations.root(content, count);
            return new Batch(new BatchHeader(bank, key, sequence, predecessor, count, root), signature, operations());
        }
    }

    public static Batch read(Reader in) {
        return Fields.read(in).hashed();
    }

    /// Passes over a batch without copying or hashing it, and returns its bank.
    public static int skip(Reader in) {
        int bank = in.u16();
        in.skip(PublicKey.BYTES + Long.BYTES + Hash.BYTES);
        boolean isOpening = in.count(Limits.BATCH_OPERATIONS) == 0;
        in.skip((isOpening ? Hash.BYTES : in.count(Limits.BATCH_BYTES)) + Signature.BYTES);
        return bank;
    }

    @Override
    public void write(Writer out) {
        out.u16(bank())
                .put(header.key())
                .u64(header.sequence())
                .put(header.predecessor())
                .u32(count());
        if (header.isOpening()) out.put(header.operationsRoot());
        else out.bytes(operations);
        out.put(signature);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Batch that && hash.equals(that.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }

    @Override
    public String toString() {
        return "batch " + header.sequence() + " of bank " + bank();
    }
}
