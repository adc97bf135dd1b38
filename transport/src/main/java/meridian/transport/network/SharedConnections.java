package meridian.transport.network;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Lane;
import org.jspecify.annotations.Nullable;

/// The connections that the gateways on one thread share. One of them dials, and the others wait to join it. Confined
/// to that thread.
final class SharedConnections {
    record Route(Hash ledger, Peer.Node callee, InetSocketAddress address, Lane lane) {}

    /// A gateway that waits for another's attempt.
    interface Waiter {
        /// The node answered, so there is a connection to join, or else it is worth dialling.
        void tryAgain();

        void unanswered(String reason);
    }

    private final Map<Route, Connection> open = new HashMap<>();
    private final Map<Route, List<Waiter>> dialling = new HashMap<>();

    @Nullable
    Connection openTo(Route route) {
        open.values().removeIf(connection -> !connection.isOpen());
        return open.get(route);
    }

    /// Whether the caller is the one to dial, and must then report how that ends.
    boolean dialOrWait(Route route, Waiter waiter) {
        List<Waiter> waiting = dialling.putIfAbsent(route, new ArrayList<>());
        if (waiting != null) waiting.add(waiter);
        return waiting == null;
    }

    void opened(Route route, Connection connection) {
        open.put(route, connection);
        refused(route);
    }

    /// The reason may hold only for the gateway that dialled.
    void refused(Route route) {
        release(route, Waiter::tryAgain);
    }

    void unanswered(Route route, String reason) {
        release(route, waiter -> waiter.unanswered(reason));
    }

    private void release(Route route, Consumer<Waiter> tell) {
        List<Waiter> waiting = dialling.remove(route);
        if (waiting != null) waiting.forEach(tell);
    }
}
