package meridian.gateway.letter;

import java.util.HashMap;
import java.util.Map;
import meridian.client.core.Gateway;
import meridian.protocol.flow.Budget;
import meridian.protocol.flow.SharedRoom;

/// What each other bank's messages take of a [SharedRoom]. Half of it is assured to the banks in equal parts, and no
/// bank gets over a quarter. So those that hold the most are refused first, and nothing that is held gives way.
public final class Room {
    /// About what a message's objects take beside its bytes.
    public static final int OVERHEAD_BYTES = 2048;

    /// A few ordinary messages.
    private static final int LEAST_ASSURED_BYTES = 16 << 10;

    private final Gateway gateway;
    private final long inAll;
    private final Budget.Claim heap;
    private final Map<Integer, Long> bytesByBank = new HashMap<>();
    private long bytes;

    /// On disk.
    public Room(Gateway gateway, long inAll) {
        this(gateway, inAll, Budget.unbounded().newShare());
    }

    /// On the heap, where it is no larger than what the other rooms of the process leave.
    public Room(Gateway gateway, long inAll, Budget.Share heap) {
        this.gateway = gateway;
        this.inAll = inAll;
        this.heap = heap.newClaim();
    }

    public boolean admits(int bank, int weight) {
        return admits(bank, weight, false);
    }

    /// Only an offer to a system that polls passes soon. All else can wait for days, and so leaves half of the
    /// process's room to those.
    ///     of the process's room to those
    public boolean admits(int bank, int weight, boolean passesSoon) {
        long free = heap.share().freeBytes() - (passesSoon ? 0 : heap.share().totalBytes() / 2);
        long half = Math.clamp(bytes + free, 4L * LEAST_ASSURED_BYTES, inAll) / 2;
        long assured = Math.clamp(half / gateway.roster().banks().size(), LEAST_ASSURED_BYTES, half / 2);
        return new SharedRoom(half, assured).admits(weight, bytesByBank.getOrDefault(bank, 0L), bytes);
    }

    /// A negative weight gives room back.
    public void charge(int bank, int weight) {
        bytes += weight;
        heap.resize(bytes);
        bytesByBank.merge(bank, (long) weight, Long::sum);
    }
}
