package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.post.Letter;
import meridian.gateway.letter.Ticket;

/// An offer that waits for its verdict. It belongs to [Offers].
final class OpenOffer {
    static final Comparator<OpenOffer> BY_END = (one, other) -> one.endNanos != other.endNanos
            ? Long.compare(one.endNanos, other.endNanos)
            : Long.compare(one.number, other.number);

    sealed interface Stage {}

    /// @param lastMs when half of its time is over. It is then refused, which unlike a rejection leaves its id free
    record Queued(long lastMs) implements Stage {}

    /// @param sentNanos when it was last sent
    record OnOffer(Letter letter, long sentNanos) implements Stage {}

    final Offers.Bid bid;
    final PayeeQueue queue;

    /// Its payment, and any other machine with the same terms, such as that of a flagged resend.
    final List<Consumer<PaymentEvent>> listeners = new ArrayList<>(1);

    Stage stage;

    /// In ledger time.
    long deadlineMs;

    /// The same by the monotonic clock. It changes only while the offer is in no sorted set.
    long endNanos;

    /// An acceptance must have seen this height, so that it knows of all that was paid 2 s before the offer.
    final long leastSeen;

    private final long number;

    OpenOffer(Offers.Bid bid, PayeeQueue queue, Stage stage, long endNanos, long leastSeen, long number) {
        this.bid = bid;
        this.queue = queue;
        this.stage = stage;
        this.endNanos = endNanos;
        this.leastSeen = leastSeen;
        this.number = number;
        deadlineMs = bid.deadlineMs();
        listeners.add(bid.listener());
    }

    Ticket.Ref ref() {
        return bid.terms().ref();
    }

    int payee() {
        return bid.terms().payee();
    }
}
