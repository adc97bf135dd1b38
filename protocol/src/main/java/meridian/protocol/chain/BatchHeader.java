package meridian.protocol.chain;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// What a bank signs. Sequence 0 marks an opening batch: its predecessor is the bank's previous opening, it has no
/// operations, and a fresh nonce stands in place of their root.
public record BatchHeader(int bank, PublicKey key, long sequence, Hash predecessor, int count, Hash operationsRoot)
        implements Signable {
    /// The letters `meridian` and `opening4`.
    private static final long MARK_HIGH = 0x6d6572696469616eL;

    private static final long MARK_LOW = 0x6f70656e696e6734L;

    /// The letters `rules4`, which an opening names for its branch before version 5 of the rules.
    public static final long NO_BRANCH = 0x72756c657334L;

    /// The letters `win5`, which take the first half of the random bytes in an opening that names a branch.
    private static final long KEEPS_THE_WINDOW = 0x77696e35L;

    public BatchHeader {
        MalformedException.require((sequence == 0) == (count == 0), "only an opening batch has no operations");
    }

    public static BatchHeader opening(int bank, PublicKey key, Hash previousOpening, Hash nonce) {
        return new BatchHeader(bank, key, 0, previousOpening, 0, nonce);
    }

    public boolean isOpening() {
        return sequence == 0;
    }

    /// Whether a release before 4.0.0 made this opening. Its nonce was all random, and now ends in a mark that those
    /// releases take for random too. Version 3 of the rules applies no opening without it.
    public boolean isEarlierOpening() {
        return isOpening() && (operationsRoot.c() != MARK_HIGH || operationsRoot.d() != MARK_LOW);
    }

    /// Whether this is an opening that does not name the branch. From version 4 of the rules none such applies, which
    /// shuts out earlier releases, and from version 5 the openings that a ceremony has voided.
    public boolean opensBeside(long branch) {
        return isEarlierOpening() || (isOpening() && operationsRoot.b() != branch);
    }

    /// Whether this is an opening of a gateway that names a branch of version 5 and still pays as under version 4, as
    /// the preview of 6.0.0 does. Execution cannot refuse it, since that release's nodes execute version 5 and
    /// would then sign other results than ours. So members do not vote for it.
    public boolean opensWithoutTheWindow() {
        return isOpening()
                && !isEarlierOpening()
                && operationsRoot.b() != NO_BRANCH
                && operationsRoot.a() >>> Integer.SIZE != KEEPS_THE_WINDOW;
    }

    static Hash marked(Hash nonce, long branch) {
        long random = nonce.a() ^ nonce.b() ^ nonce.c() ^ nonce.d();
        if (branch != NO_BRANCH)
            random = KEEPS_THE_WINDOW << Integer.SIZE | Integer.toUnsignedLong(Long.hashCode(random));
        return new Hash(random, branch, MARK_HIGH, MARK_LOW);
    }

    /// The hash that names the batch. It covers the signature, so that no relay can spoil one unnoticed.
    public Hash hashWith(Signature signature) {
        return Sha256.of(purpose(), out -> out.put(this).put(signature));
    }

    @Override
    public String purpose() {
        return "batch/1";
    }

    public static BatchHeader read(Reader in) {
        return new BatchHeader(
                in.u16(),
                PublicKey.read(in),
                in.u64(),
                Hash.read(in),
                in.count(Limits.BATCH_OPERATIONS),
                Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u16(bank).put(key).u64(sequence).put(predecessor).u32(count).put(operationsRoot);
    }
}
