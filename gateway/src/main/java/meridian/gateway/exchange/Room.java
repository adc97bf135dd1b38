package meridian.gateway.exchange;

import java.util.HashMap;
import java.util.Map;
import meridian.client.core.Gateway;
import meridian.protocol.flow.SharedRoom;

/// What each other bank's messages take of a [SharedRoom]. Half of it is assured to the banks in equal parts, and no
/// bank gets over a quarter. So those that hold the most are refused first, and nothing that is held gives way.
final class Room {
    /// About what a message's objects take beside its bytes.
    static final int OVERHEAD_BYTES = 2048;

    /// A few ordinary messages.
    private static final int LEAST_ASSURED_BYTES = 16 << 10;

    private final Gateway gateway;
    private final long half;
    private final Map<Integer, Long> bytesByBank = new HashMap<>();
    private long bytes;

    Room(Gateway gateway, long inAll) {
        this.gateway = gateway;
        half = inAll / 2;
    }

    boolean admits(int bank, int weight) {
        long assured = Math.clamp(half / gateway.roster().banks().size(), LEAST_ASSURED_BYTES, half / 2);
        return new SharedRoom(half, assured).admits(weight, bytesByBank.getOrDefault(bank, 0L), bytes);
    }

    /// A negative weight gives room back.
    void charge(int bank, int weight) {
        bytes += weight;
        bytesByBank.merge(bank, (long) weight, Long::sum);
    }
}
