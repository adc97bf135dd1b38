package meridian.gateway.iso;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Eight bytes of a long seal for each of its transaction's [Meaning]s. They stand as its last names, to which earlier
/// releases give no meaning. Three bytes repeat the seal's hash and so tell them from a name, two check the outline,
/// and three check the whole. Those five take the bank's secret, so nobody else can test a guess with them.
final class MeaningCheck {
    private static final int HASH_AT = Short.BYTES + Integer.BYTES;
    private static final long MARK = 0xFFFF_FF00_0000_0000L;
    private static final long OUTLINE = 0x0000_00FF_FF00_0000L;
    private static final long WHOLE = 0x0000_0000_00FF_FFFFL;

    /// What a stored seal shows of a transaction whose content it does not bind.
    enum Finding {
        SAME,
        /// A library may have dropped their zones or fractions, or guessed them.
        SAME_BUT_FOR_TIMES,
        /// The seal has no check, and its hash cannot show which empty elements its text had.
        NOTHING,
        ANOTHER
    }

    private MeaningCheck() {}

    /// They are left out unless all fit.
    static Seal.Names addedTo(Seal.Names names, List<Meaning> meanings, Seal seal) {
        if (names.all().size() + meanings.size() > SealNames.MOST) return names;
        var all = new ArrayList<Long>(names.all().size() + meanings.size());
        all.addAll(names.all());
        for (Meaning each : meanings) all.add(checkOf(each, seal.reference(), seal.checkKey()));
        return new Seal.Names(all, names.isAliasFirst());
    }

    /// @param key see [Seal#checkKey]
    static Finding compare(Reference stored, List<Meaning> meanings, long key) {
        if (meanings.isEmpty()) return Finding.ANOTHER;
        Finding found = Finding.NOTHING;
        var bytes = ByteBuffer.wrap(stored.bytes());
        for (int at = SealNames.NAMES_AT; at < bytes.limit(); at += Long.BYTES) {
            for (Meaning each : meanings) {
                long differing = bytes.getLong(at) ^ checkOf(each, stored, key);
                if (differing == 0) return Finding.SAME;
                if ((differing & ~WHOLE) == 0) found = Finding.SAME_BUT_FOR_TIMES;
                else if ((differing & MARK) == 0 && found == Finding.NOTHING) found = Finding.ANOTHER;
            }
        }
        return found;
    }

    private static long checkOf(Meaning meaning, Reference seal, long key) {
        long mark = ByteBuffer.wrap(seal.bytes()).getLong(HASH_AT);
        return (mark & MARK)
                | (hashOf(key, mark, meaning.outline(), 0) & OUTLINE)
                | (hashOf(key, mark, meaning.outline(), meaning.times()) & WHOLE);
    }

    private static long hashOf(long key, long mark, long outline, long times) {
        return Sha256.of(
                        "meaning-check/1",
                        out -> out.i64(key).i64(mark).i64(outline).i64(times))
                .a();
    }
}
