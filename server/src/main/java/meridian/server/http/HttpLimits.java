package meridian.server.http;

import java.time.Duration;
import meridian.protocol.flow.Budget;

/// The bounds on what callers can make a server hold. Each party, such as a bank, has a part that nobody else can take,
/// and may borrow from a common one. Callers without a token count as one more party, which cannot borrow.
///
/// @param bodyBytes the largest request body, which is also each party's own part of the memory
/// @param commonBytes what the parties may borrow, together
/// @param connections of all parties together, of which half are common
/// @param idle how long a connection may stay unused, or leave an answer unread
/// @param patience how long a request may take to arrive, or wait for its turn. A body earns more as it comes
/// @param heap bounds all parties together, by what their requests really take
public record HttpLimits(
        int bodyBytes, long commonBytes, int connections, Duration idle, Duration patience, Budget heap) {
    public HttpLimits(int bodyBytes, long commonBytes, int connections, Duration idle, Duration patience) {
        this(bodyBytes, commonBytes, connections, idle, patience, Budget.unbounded());
    }

    public HttpLimits(int bodyBytes, long commonBytes, int connections, long idleMillis) {
        this(bodyBytes, commonBytes, connections, Duration.ofMillis(idleMillis), Duration.ofSeconds(10));
    }

    public HttpLimits within(Budget budget) {
        return new HttpLimits(bodyBytes, commonBytes, connections, idle, patience, budget);
    }
}
