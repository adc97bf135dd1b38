package meridian.gateway.letter;

import meridian.protocol.flow.Budget;

/// The heap of what a gateway can do without, or read again. It takes only of the first quarter of the process's room
/// for letters, and so keeps no [Room]'s message out.
public final class SpareRoom {
    /// What it may take whatever the others do.
    private static final long ASSURED_BYTES = 256 << 10;

    private final Budget.Claim heap;
    private long bytes;

    public SpareRoom(Budget.Share heap) {
        this.heap = heap.newClaim();
    }

    public boolean isFull() {
        return bytes >= ASSURED_BYTES && heap.share().freeBytes() < heap.share().totalBytes() / 4 * 3;
    }

    /// A negative weight gives room back.
    public void charge(int weight) {
        bytes += weight;
        heap.resize(bytes);
    }
}
