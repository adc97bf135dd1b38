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

    public static Batch opening(SigningDomain domain, Signer signer, int bank, Hash previousOpening, Hash nonce) {
        var header = BatchHeader.opening(bank, signer.key(), previousOpening, nonce);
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

    /// The root does not travel: the reader has to compute it anyway, and the signature then vouches for it.
    public static Batch read(Reader in) {
        int bank = in.u16();
        var key = PublicKey.read(in);
        long sequence = in.u64();
        var predecessor = Hash.read(in);
        int count = in.count(Limits.BATCH_OPERATIONS);
        byte[] operations = count == 0 ? new byte[0] : in.bytes(Limits.BATCH_BYTES);
        var root = count == 0 ? Hash.read(in) : Operations.root(operations, count);
        return new Batch(
                new BatchHeader(bank, key, sequence, predecessor, count, root), Signature.read(in), operations);
    }

    /// Passes over a batch without copying or hashing it, and returns its bank.
    public static int skip(Reader in) {
        int bank = in.u16();
        in.skip((skipToOperations(in) ? in.count(Limits.BATCH_BYTES) : Hash.BYTES) + Signature.BYTES);
        return bank;
    }

    /// Reads only a batch's bank and operations.
    public static BankOperations readUnhashed(Reader in) {
        int bank = in.u16();
        boolean hasOperations = skipToOperations(in);
        byte[] operations = hasOperations ? in.bytes(Limits.BATCH_BYTES) : new byte[0];
        in.skip((hasOperations ? 0 : Hash.BYTES) + Signature.BYTES);
        return new BankOperations.Unhashed(bank, operations);
    }

    /// From just after the bank. Says whether there are any: an opening has its nonce in their place.
    private static boolean skipToOperations(Reader in) {
        in.skip(PublicKey.BYTES + Long.BYTES + Hash.BYTES);
        return in.count(Limits.BATCH_OPERATIONS) > 0;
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
