package meridian.protocol.act;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signable;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// What banks approve. The ledger remembers an executed proposal until it expires, so it takes effect once.
///
/// @param nonce tells it from an earlier proposal of the same change
/// @param expiresMillis in ledger time
/// @param needsOwnNames marks the admission or readmission of a bank, so that it holds only in a block that checks the
///     bank's names. Earlier releases made no such mark and cannot read one
public record Proposal(long nonce, long expiresMillis, Change change, boolean needsOwnNames) implements Signable {
    public static final Duration MAX_LIFE = Duration.ofDays(30);
    /// Shorter for a bank's own acts, which nobody else can limit and everyone must remember.
    public static final Duration MAX_LIFE_OF_OWN_ACT = Duration.ofDays(1);

    /// Stands where a change has its tag, and is the tag of none.
    private static final int OWN_NAMES_MARK = 0;

    public Proposal {
        require(!needsOwnNames || change instanceof Change.OfDescription, "only a bank's description has names");
    }

    public Proposal(long nonce, long expiresMillis, Change change) {
        this(nonce, expiresMillis, change, change instanceof Change.OfDescription);
    }

    public Hash hash() {
        return Sha256.of(purpose(), this);
    }

    @Override
    public String purpose() {
        return "proposal/1";
    }

    public static Proposal read(Reader in) {
        long nonce = in.i64();
        long expiresMillis = in.u64();
        int tag = in.u8();
        boolean isMarked = tag == OWN_NAMES_MARK;
        return new Proposal(nonce, expiresMillis, Change.VARIANTS.read(isMarked ? in.u8() : tag, in), isMarked);
    }

    @Override
    public void write(Writer out) {
        out.i64(nonce).u64(expiresMillis);
        if (needsOwnNames) out.u8(OWN_NAMES_MARK);
        Change.VARIANTS.write(out, change);
    }
}
