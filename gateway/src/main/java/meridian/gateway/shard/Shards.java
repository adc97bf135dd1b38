package meridian.gateway.shard;

import java.util.List;
import java.util.UUID;
import meridian.protocol.port.Loop;

/// The loops among which one bank's payments are shared out. Other banks use the same threads, so no task may block.
public record Shards(List<Loop> loops) {
    public Shards {
        loops = List.copyOf(loops);
    }

    public int count() {
        return loops.size();
    }

    /// All copies of an id meet in one shard. A bank may choose ids that differ in a few bits only, so all are mixed.
    public int indexOf(UUID id) {
        long mixed = (id.getMostSignificantBits() * 31 + id.getLeastSignificantBits()) * 0x9E3779B97F4A7C15L;
        return (int) (((mixed >>> 32) * count()) >>> 32);
    }
}
