package meridian.protocol.crypto;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The JDK's SHA-256, which is the fastest on short input.
public final class Sha256 {
    /// Only the optimising compiler uses the processor's SHA instructions. The launcher sets this for a JVM that has
    /// none, which then hashes several times faster. Any other would be slower: see `journal/cheap-start.md`.
    private static final boolean IS_NATIVE = Boolean.getBoolean("meridian.nativeDigest");

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::newDigest);

    private static volatile ThreadLocal<BulkHasher> bulk = ThreadLocal.withInitial(BulkHasher.OneByOne::new);

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /// One thread's buffers. A payment by message hashes dozens of short values.
    private static final class Scratch {
        private static final int MOST_KEPT_BYTES = 1024;

        private final MessageDigest digest = digest();
        private final byte[] result = new byte[Hash.BYTES];

        /// Null while it is in use, since a value may hash another as it is written.
        private @Nullable Writer spare;

        Hash hash(String purpose, Writable value) {
            Writer out = spare == null ? new Writer() : spare.clear();
            spare = null;
            out.text(purpose).put(value).addTo(digest);
            if (out.size() <= MOST_KEPT_BYTES) spare = out;
            return finish(digest);
        }

        Hash finish(MessageDigest any) {
            finishInto(any, result, 0);
            return Hash.at(result, 0);
        }
    }

    private Sha256() {}

    /// Hashes a value under a purpose, so that values of different types never share a hash.
    public static Hash of(String purpose, Writable value) {
        return SCRATCH.get().hash(purpose, value);
    }

    /// Hashes what has been written, which must begin with its purpose.
    public static Hash of(Writer whole) {
        Scratch scratch = SCRATCH.get();
        whole.addTo(scratch.digest);
        return scratch.finish(scratch.digest);
    }

    /// This thread's digest, for hot loops. Finish it before calling other code that hashes.
    public static MessageDigest digest() {
        return DIGEST.get();
    }

    /// This thread's hasher for many messages.
    public static BulkHasher bulk() {
        return bulk.get();
    }

    /// Chooses what [#bulk] gives from now on, in the whole process. That changes no hash, only its cost.
    public static void hashInBulkWith(ThreadLocal<BulkHasher> hashers) {
        bulk = hashers;
    }

    public static Hash finish(MessageDigest digest) {
        return SCRATCH.get().finish(digest);
    }

    /// Finishes a digest without allocating.
    public static void finishInto(MessageDigest digest, byte[] target, int offset) {
        try {
            digest.digest(target, offset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalArgumentException(e);
        }
    }

    public static MessageDigest newDigest() {
        try {
            return IS_NATIVE
                    ? MessageDigest.getInstance("SHA-256", NativeCrypto.provider())
                    : MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
