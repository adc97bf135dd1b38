package meridian.client;

import java.time.Instant;
import java.util.UUID;

/// Ids that carry their time: UUIDs of version 7 from the year 2020 on. Only these can fall behind a bank's
/// [horizon][ClientSettings#idHorizon], since only of these can a gateway tell that it may have forgotten them.
public final class StampedIds {
    /// Ids that are only numbered, or made of random bits, hardly ever lie between this and the present.
    public static final long EARLIEST_MS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    /// The stamp of an id that has none, which is behind no horizon.
    public static final long NONE = Long.MAX_VALUE;

    private static final int BITS_BELOW_STAMP = 16;
    private static final long SEVEN = 0x7000;
    private static final long VERSION_MASK = 0xF000;

    private StampedIds() {}

    /// A new id, with 74 random bits.
    public static UUID at(Instant time) {
        UUID random = UUID.randomUUID();
        long high = lowestHighAt(time.toEpochMilli()) | SEVEN | (random.getMostSignificantBits() & 0xFFF);
        return new UUID(high, random.getLeastSignificantBits());
    }

    /// In milliseconds since 1970, or [#NONE].
    public static long stampOf(long high, long low) {
        long stampMs = high >>> BITS_BELOW_STAMP;
        return (high & VERSION_MASK) == SEVEN && low >>> 62 == 2 && stampMs >= EARLIEST_MS ? stampMs : NONE;
    }

    /// No id of this time or a later one has a lower high half.
    public static long lowestHighAt(long stampMs) {
        return stampMs << BITS_BELOW_STAMP;
    }
}
