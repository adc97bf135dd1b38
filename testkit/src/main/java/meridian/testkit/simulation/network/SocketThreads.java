package meridian.testkit.simulation.network;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.transport.network.NetworkThreads;

/// Which loop reads and writes each connection of one node, as `NetworkThreads` has it on eight cores.
final class SocketThreads {
    private static final int WIDTH = 2;

    private final Map<Peer, Integer> nodes = new HashMap<>();
    private final Map<Peer, Integer> gateways = new HashMap<>();

    String of(Peer peer, Lane lane) {
        Map<Peer, Integer> alike = peer instanceof Peer.Gateway ? gateways : nodes;
        alike.putIfAbsent(peer, alike.size());
        int number = alike.get(peer);
        return switch (lane) {
            case VOTES ->
                switch (peer) {
                    case Peer.Node _ -> "ordering";
                    case Peer.Gateway gateway ->
                        NetworkThreads.isHandedOff(gateway) ? "io-results-" + number % (2 * WIDTH) : "results";
                };
            case DATA -> "io-data-" + number % (2 * WIDTH);
            case BULK -> "io-bulk";
            case QUERIES -> "io-queries-" + number % WIDTH;
        };
    }
}
