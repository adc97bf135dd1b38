package meridian.client.host;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import meridian.client.store.MinuteFiles;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.witness.WitnessPool;
import meridian.transport.loop.SocketLoop;
import meridian.transport.loop.ThreadLoop;

/// The thread of a process's [WitnessPool]. If it fails, so do the gateways that used it, and those that are opened
/// later get a new one. Thread-safe.
final class EvidenceThread implements AutoCloseable {
    private final SignatureScheme scheme;
    private final Set<SocketLoop> users = new HashSet<>();
    private volatile ThreadLoop loop = newLoop();
    private final ThreadLoop minutes = new ThreadLoop("minutes");
    private final ThreadLoop minuteSyncs = new ThreadLoop("minutes-sync");
    private WitnessPool pool;

    EvidenceThread(SignatureScheme scheme) {
        this.scheme = scheme;
        pool = new WitnessPool(loop, scheme);
    }

    synchronized WitnessPool poolFor(SocketLoop gateway) {
        users.removeIf(SocketLoop::hasEnded);
        users.add(gateway);
        return pool;
    }

    MinuteFiles minutesIn(Path data) {
        return new MinuteFiles(data, minutes, minuteSyncs);
    }

    private ThreadLoop newLoop() {
        return new ThreadLoop("evidence", (_, cause) -> failed(cause));
    }

    private synchronized void failed(Throwable cause) {
        for (SocketLoop gateway : users) {
            gateway.post(() -> {
                throw new IllegalStateException("the thread that keeps its evidence has failed", cause);
            });
        }
        users.clear();
        loop = newLoop();
        pool = new WitnessPool(loop, scheme);
    }

    @Override
    public void close() {
        loop.close();
        minutes.stop();
        minuteSyncs.stop();
    }
}
