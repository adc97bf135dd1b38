package meridian.client.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import meridian.client.core.port.GatewayStore.Marker;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// The one record of an index that is not an id's. It is written in the same atomic batch as the ids that it counts.
///
/// @param salt keys the fingerprints, so that nobody can choose two operations that share one
/// @param ids all that it has ever taken
public record IndexSummary(Hash ledger, int bank, long salt, long ids, Marker marker, Forgotten forgotten)
        implements BackupSummary {
    /// No id has this length.
    static final byte[] KEY = "summary".getBytes(US_ASCII);

    private static final int VERSION = 1;

    /// A release that knows no floor must not take such an index for complete.
    private static final int VERSION_WITH_FLOOR = 2;

    /// What an index with a horizon no longer holds.
    ///
    /// @param floorMs it may lack any id that is stamped earlier
    /// @param ids how many it has dropped
    public record Forgotten(long floorMs, long ids) {
        static final Forgotten NOTHING = new Forgotten(0, 0);
    }

    IndexSummary(Hash ledger, int bank, long salt, long ids, Marker marker) {
        this(ledger, bank, salt, ids, marker, Forgotten.NOTHING);
    }

    IndexSummary with(Forgotten forgottenNow) {
        return new IndexSummary(ledger, bank, salt, ids, marker, forgottenNow);
    }

    long heldIds() {
        return ids - forgotten.ids;
    }

    IndexSummary with(long idsNow, Marker markerNow) {
        return new IndexSummary(ledger, bank, salt, idsNow, markerNow, forgotten);
    }

    boolean isEmpty() {
        return ids == 0 && marker.equals(Marker.START);
    }

    /// Whether it knows at least as much of the bank's chain.
    boolean covers(IndexSummary other) {
        return chainLength() >= other.chainLength();
    }

    long chainLength() {
        return marker.head().sequence();
    }

    static IndexSummary read(Reader in) {
        int version = in.u8();
        MalformedException.require(
                version == VERSION || version == VERSION_WITH_FLOOR, "the index has an unknown version");
        var summary = new IndexSummary(Hash.read(in), in.u16(), in.i64(), in.u64(), Marker.read(in));
        return version == VERSION ? summary : summary.with(new Forgotten(in.u64(), in.u64()));
    }

    @Override
    public void write(Writer out) {
        boolean hasFloor = !forgotten.equals(Forgotten.NOTHING);
        out.u8(hasFloor ? VERSION_WITH_FLOOR : VERSION);
        out.put(ledger).u16(bank).i64(salt).u64(ids).put(marker);
        if (hasFloor) out.u64(forgotten.floorMs).u64(forgotten.ids);
    }
}
