package meridian.protocol.roster;

import meridian.protocol.crypto.PublicKey;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A flag and an optional key that share a byte: 1 for the flag, plus 2 if the key follows. With no key these are the
/// bytes of the flag alone, so a bank that has no treasury key keeps its encoding and its hash. The higher
/// bits are the charter's, whose quotas follow the key.
public record FlaggedKey(boolean flag, @Nullable PublicKey key, Charter charter) implements Writable {
    public static FlaggedKey read(Reader in) {
        int bits = in.u8();

        return new FlaggedKey((bits & 1) != 0, (bits & 2) == 0 ? null : PublicKey.read(in), Charter.read(bits, in));
    }

    @Override
    public void write(Writer out) {
        out.u8((flag ? 1 : 0) | (key == null ? 0 : 2) | charter.flags());
        if (key != null) out.put(key);
        Quotas quotas = charter.quotas();
        if (quotas != null) out.put(quotas);
    }
}
