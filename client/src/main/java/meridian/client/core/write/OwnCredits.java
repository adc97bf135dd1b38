package meridian.client.core.write;

import java.util.ArrayDeque;
import meridian.client.WindowFacts;

/// Counts the sealed transfers of one life that no proof of the window has counted yet, ordered or not.
final class OwnCredits {
    private record Landed(long sequence, int credits) {}

    private final ArrayDeque<Landed> landed = new ArrayDeque<>();
    private long uncounted;
    private long openingSequence = Long.MAX_VALUE;

    void opened(long sequence) {
        openingSequence = sequence;
    }

    void queued() {
        uncounted++;
    }

    void shed(Parcel parcel) {
        uncounted -= parcel.credits();
    }

    void landed(long sequence, Parcel parcel) {
        if (parcel.credits() > 0) landed.add(new Landed(sequence, parcel.credits()));
    }

    /// A proof has shown the bank's chain with this length.
    void countedThrough(long sequence) {
        while (!landed.isEmpty() && landed.getFirst().sequence <= sequence) uncounted -= landed.removeFirst().credits;
    }

    /// Whether these count all that earlier writers have paid.
    boolean beginsBy(WindowFacts facts) {
        return facts.batches() >= openingSequence;
    }

    /// Whether the window has room for one more, whenever that is ordered.
    boolean hasRoomBy(WindowFacts facts) {
        return beginsBy(facts) && facts.credits() + uncounted < facts.quota();
    }
}
