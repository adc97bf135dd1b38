package meridian.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;

/// Which loopback ports this machine has free.
public final class Ports {
    public static final int USUAL_BASE = 9100;

    /// Some systems hand out the ports from here on to outgoing connections.
    private static final int FIRST_EPHEMERAL = 16384;

    private static final int PORTS = 1 << 16;

    private Ports() {}

    public static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    public static void requireFree(int port) {
        if (!isFree(port)) throw new CommandFailure("port " + port + " is in use or not allowed");
    }

    /// The first port of `count` free ones in a row. It stays below the ephemeral ones, unless `from` is among them.
    public static int firstFreeRange(int from, int count) {
        int end = from < FIRST_EPHEMERAL ? FIRST_EPHEMERAL : PORTS;
        return IntStream.iterate(from, base -> base + count <= end, base -> base + count)
                .filter(base -> IntStream.range(base, base + count).allMatch(Ports::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("no " + count + " ports in a row are free; give --base-port"));
    }
}
