package meridian.gateway.payee;

import java.util.HashMap;
import java.util.Map;
import meridian.client.core.Gateway;
import meridian.gateway.letter.Room;
import meridian.protocol.flow.Budget;
import org.jspecify.annotations.Nullable;
/// What each payer's offers take of the heap, on all shards together. It belongs to the hub, which holds room for a
/// letter before any shard reads it.

final class OfferRooms {
    private static final long MOST_BYTES_IN_TIME = 256 << 20;
    private static final long MOST_BYTES_OVERDUE = 512 << 20;

    /// About the most that the texts take which are read from an offer.
    private static final int MOST_BYTES_OF_FIELDS = 16 << 10;

    private final Room inTime;
    private final Room overdue;
    private final Map<Integer, Integer> waitingBytes = new HashMap<>();

    OfferRooms(Gateway gateway, Budget.Share heap) {
        inTime = new Room(gateway, MOST_BYTES_IN_TIME, heap);
        overdue = new Room(gateway, MOST_BYTES_OVERDUE, heap);
    }

    /// What an offer takes without its message.
    static int weightOfTerms(int textBytes) {
        return Room.OVERHEAD_BYTES + Math.min(2 * textBytes, MOST_BYTES_OF_FIELDS);
    }

    /// Holds room for a letter until it is [#read], if there is any.
    ///
    /// @param mayWait such offers leave at least as much for their payer's instant ones as they take
    boolean holds(int payer, int textBytes, boolean mayWait, boolean isPolled) {
        int weight = textBytes + weightOfTerms(textBytes);
        int spare = mayWait ? waitingBytes.getOrDefault(payer, 0) : 0;
        boolean fits = inTime.admits(payer, weight + spare, isPolled && !mayWait);
        if (fits) inTime.charge(payer, weight);
        return fits;
    }

    void read(int payer, int textBytes) {
        inTime.charge(payer, -textBytes - weightOfTerms(textBytes));
    }

    boolean keepsAnyOverdue(int payer) {
        return overdue.admits(payer, MOST_BYTES_OF_FIELDS);
    }

    boolean keepsOverdue(Listing offer) {
        return overdue.admits(offer.terms.payer(), weightOfTerms(offer.terms.textBytes()), offer.isKnownToSystem());
    }

    /// @param last null for a new offer
    void moved(OfferTerms offer, @Nullable OfferStage last, OfferStage next) {
        int moreInTime = weightInTime(offer, next) - weightInTime(offer, last);
        int moreOverdue = weightOverdue(offer, next) - weightOverdue(offer, last);
        if (moreInTime != 0) inTime.charge(offer.payer(), moreInTime);
        if (offer.mayWait()) waitingBytes.merge(offer.payer(), moreInTime, Integer::sum);
        if (moreOverdue != 0) overdue.charge(offer.payer(), moreOverdue);
    }

    private static int weightInTime(OfferTerms offer, @Nullable OfferStage stage) {
        if (stage == null || !stage.isInTime()) return 0;
        boolean hasText = stage instanceof OfferStage.Unchecked || stage instanceof OfferStage.Shown;
        return weightOfTerms(offer.textBytes()) + (hasText ? offer.textBytes() : 0);
    }

    private static int weightOverdue(OfferTerms offer, @Nullable OfferStage stage) {
        return stage instanceof OfferStage.Overdue ? weightOfTerms(offer.textBytes()) : 0;
    }
}
