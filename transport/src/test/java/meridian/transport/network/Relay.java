package meridian.transport.network;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/// Stands at a watcher's port on loopback, and holds no key. It passes one handshake on to another node as a call on
/// the votes lane, keeps that end open, and hangs up on the caller, who dials again.
final class Relay implements AutoCloseable {
    private static final int MAX_HELD = 400;
    private static final int LANE_POSITION = 4;

    private final ServerSocket listener = new ServerSocket();
    private final Queue<Socket> held = new ConcurrentLinkedQueue<>();
    private final AtomicInteger calls = new AtomicInteger();

    Relay(int port, int targetPort) throws IOException {
        listener.setReuseAddress(true);
        listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    calls.incrementAndGet();
                    Thread.startVirtualThread(() -> pass(caller, targetPort));
                }
            } catch (IOException _) {
                // Closed by its owner.
            }
        });
    }

    int calls() {
        return calls.get();
    }

    private void pass(Socket caller, int port) {
        try (caller) {
            var far = new Socket(InetAddress.getLoopbackAddress(), port);
            held.add(far);
            if (held.size() > MAX_HELD) held.remove().close();
            far.setTcpNoDelay(true);
            caller.setTcpNoDelay(true);
            byte[] preamble = caller.getInputStream().readNBytes(Preamble.BYTES);
            if (preamble.length < Preamble.BYTES) return;
            preamble[LANE_POSITION] = 0;
            far.getOutputStream().write(preamble);
            var answered = new AtomicBoolean();
            var finished = new AtomicBoolean();
            Thread.startVirtualThread(() -> passBack(far, caller, answered, finished));
            var buffer = new byte[16 << 10];
            for (int read; (read = caller.getInputStream().read(buffer)) > 0; ) {
                if (answered.get() && !finished.getAndSet(true)) caller.setSoTimeout(20);
                far.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // The caller has said all that it will.
        }
    }

    private static void passBack(Socket far, Socket caller, AtomicBoolean answered, AtomicBoolean finished) {
        var buffer = new byte[16 << 10];
        try {
            for (int read; (read = far.getInputStream().read(buffer)) > 0 && !finished.get(); ) {
                answered.set(true);
                caller.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // One end has gone.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket far : held) far.close();
    }
}
