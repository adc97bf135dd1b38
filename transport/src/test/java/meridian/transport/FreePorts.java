package meridian.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.protocol.roster.Address;

/// Loopback addresses that nothing is listening on. They lie below the ports that the kernel hands out, so that neither
/// an outgoing connection nor the next call takes one before its test listens there.
public final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int COUNT = 2700;

    /// Processes begin far apart.
    private static final AtomicInteger NEXT =
            new AtomicInteger((int) (ProcessHandle.current().pid() * 337 % COUNT));

    private FreePorts() {}

    public static Address next() {
        for (int tried = 0; tried < COUNT; tried++) {
            int port = FIRST + NEXT.getAndIncrement() % COUNT;
            try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return new Address(socket.getInetAddress().getHostAddress(), port);
            } catch (IOException _) {
                // It is in use.
            }
        }
        throw new IllegalStateException("no port is free");
    }
}
