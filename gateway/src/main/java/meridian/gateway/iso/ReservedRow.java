package meridian.gateway.iso;

import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.gateway.json.Invalid;
import meridian.protocol.crypto.Sha256;

/// A row of ids that no caller may use. A bank's gateways fill its places in their order, from 1, each with a cancel.
/// An id takes one operation, so of two gateways that write the next place one wins, and the other knows that it has
/// lost.
///
/// @param subject 32 bits that say what the row is about
public record ReservedRow(long subject, int day) {
    public static final int LAST_PLACE = (1 << 24) - 1;

    private static final long PREFIX = 0x6d61726b7321fe00L;
    private static final int PROBES = 64;

    /// The row with this name for a day, counted from 1970.
    public static ReservedRow named(String name, int day) {
        return new ReservedRow(
                Sha256.of("reserved-row/1", out -> out.text(name)).a() >>> 32, day);
    }

    /// A caller may cancel any other reserved id, since an early release may have let it pay under one.
    public static void requireOutside(UUID id) {
        if ((id.getMostSignificantBits() & ~0xffL) == PREFIX)
            throw new Invalid("invalid_id", "ids that begin with 6d61726b-7321-fe are the gateway's own");
    }

    public UUID idAt(int place) {
        return new UUID(PREFIX | (subject >>> 24), (subject << 40) | ((long) (day & 0xffff) << 24) | place);
    }

    /// The last place that is used, or 0.
    ///
    /// @param used a place that is known to be, or 0
    /// @param look gives the positions of those ids that are
    public CompletableFuture<Integer> end(int used, Function<List<UUID>, CompletableFuture<BitSet>> look) {
        return between(used, LAST_PLACE + 1, look);
    }

    private CompletableFuture<Integer> between(
            int used, int unused, Function<List<UUID>, CompletableFuture<BitSet>> look) {
        if (unused - used <= 1) return CompletableFuture.completedFuture(used);
        var chosen = new TreeSet<Integer>();
        for (int step = 1; step < unused - used; step *= 2) chosen.add(used + step);
        int stride = Math.ceilDiv(unused - used, PROBES);
        for (int place = used + stride; unused <= LAST_PLACE && place < unused; place += stride) chosen.add(place);
        List<Integer> places = List.copyOf(chosen);
        return look.apply(places.stream().map(this::idAt).toList()).thenCompose(found -> {
            int first = found.nextClearBit(0);
            return between(
                    first == 0 ? used : places.get(first - 1),
                    first == places.size() ? unused : places.get(first),
                    look);
        });
    }
}
