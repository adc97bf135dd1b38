package meridian.gateway.exchange;

import java.util.HashMap;
import java.util.Map;

/// Bounds the memory that messages take, for each other bank and in all.
final class Room {
    /// About what a message's objects take beside its bytes.
    static final int OVERHEAD_BYTES = 2048;

    private final long ofABank;
    private final long inAll;
    private final Map<Integer, Long> bytesByBank = new HashMap<>();
    private long bytes;

    Room(long ofABank, long inAll) {
        this.ofABank = ofABank;
        this.inAll = inAll;
    }

    boolean isFull(int bank) {
        return bytes >= inAll || bytesByBank.getOrDefault(bank, 0L) >= ofABank;
    }

    /// A negative weight gives room back.
    void charge(int bank, int weight) {
        bytes += weight;
        bytesByBank.merge(bank, (long) weight, Long::sum);
    }
}
