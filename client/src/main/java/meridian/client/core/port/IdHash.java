package meridian.client.core.port;

/// Spreads ids evenly, however regular they are. The seed keeps anyone from choosing ids that collide.
public final class IdHash {
    private IdHash() {}

    public static long of(long seed, long high, long low) {
        return mix(mix(high ^ seed) + low);
    }

    /// A position below `size`, taken from the high half of a hash.
    public static int within(long hash, int size) {
        return (int) (((hash >>> 32) * size) >>> 32);
    }

    /// The 64-bit finalizer of MurmurHash3.
    private static long mix(long value) {
        value = (value ^ value >>> 33) * 0xff51afd7ed558ccdL;
        value = (value ^ value >>> 33) * 0xc4ceb9fe1a85ec53L;
        return value ^ value >>> 33;
    }
}
