package meridian.gateway.store;

import java.util.List;
/// The credits of one page of the feed, in its order.

public record CreditPage(List<Credit> credits, Seen seen) {
    /// It was accepted if its reference says that this bank was asked.
    public record Credit(Fate fate, boolean wasAccepted) {}
}
