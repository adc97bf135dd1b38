package meridian.gateway.store;

import java.util.List;

/// The credits in one page of the feed, in its order, that are the first use of their payer's id.
public record CreditPage(List<Fate> credits, Seen seen) {}
