package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.FEED_WHOLE;
import static meridian.testkit.chaos.history.Promise.STATEMENTS_WHOLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.testkit.chaos.history.Event;

/// Works out from the replay what each recorded statement and each page of a feed should have held.
final class Listings {
    private final List<Event.Listing> recorded = new ArrayList<>();

    /// The banks' digests for each stretch of heights, by its first height. Every listing covers whole stretches.
    private final TreeMap<Long, long[]> stretches = new TreeMap<>();

    private final int banks;

    Listings(int banks) {
        this.banks = banks;
    }

    void learn(Event event) {
        if (!(event instanceof Event.Listing listing)) return;
        recorded.add(listing);
        stretches.putIfAbsent(listing.firstHeight(), new long[banks]);
        stretches.putIfAbsent(listing.lastHeight() + 1, new long[banks]);
    }

    void enter(long place, UUID id, long account, long other, long change, long balance) {
        Map.Entry<Long, long[]> stretch = stretches.floorEntry(Place.height(place));
        if (stretch == null) return;
        stretch.getValue()[AccountId.bankOf(account)] +=
                Event.digestOf(Place.height(place), Place.index(place), id, account, other, change, balance);
    }

    void check(Findings findings) {
        for (Event.Listing listing : recorded) {
            long end = Math.max(listing.firstHeight(), listing.lastHeight() + 1);
            long expected = stretches.subMap(listing.firstHeight(), end).values().stream()
                    .mapToLong(digests -> digests[listing.bank()])
                    .sum();
            findings.require(
                    listing instanceof Event.FeedPage ? FEED_WHOLE : STATEMENTS_WHOLE,
                    listing.digest() == expected,
                    () -> listing + " differs from the ledger");
        }
    }
}
