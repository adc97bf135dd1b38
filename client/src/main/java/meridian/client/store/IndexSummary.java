package meridian.client.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import meridian.client.core.port.GatewayStore.Marker;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The one record of an index that is not an id's. It is written in the same atomic batch as the ids that it counts.
///
/// @param salt keys the fingerprints, so that nobody can choose two operations that share one
public record IndexSummary(Hash ledger, int bank, long salt, long ids, Marker marker) implements Writable {
    /// No id has this length.
    static final byte[] KEY = "summary".getBytes(US_ASCII);

    private static final int VERSION = 1;

    IndexSummary with(long idsNow, Marker markerNow) {
        return new IndexSummary(ledger, bank, salt, idsNow, markerNow);
    }

    boolean isEmpty() {
        return ids == 0 && marker.equals(Marker.START);
    }

    /// Whether it knows at least as much of the bank's chain.
    boolean covers(IndexSummary other) {
        return marker.head().sequence() >= other.marker.head().sequence();
    }

    static IndexSummary read(Reader in) {
        MalformedException.require(in.u8() == VERSION, "the index has an unknown version");
        return new IndexSummary(Hash.read(in), in.u16(), in.i64(), in.u64(), Marker.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u8(VERSION).put(ledger).u16(bank).i64(salt).u64(ids).put(marker);
    }
}
