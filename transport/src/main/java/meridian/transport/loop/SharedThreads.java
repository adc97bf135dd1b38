package meridian.transport.loop;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/// The socket threads on which the loops of many parties run, with a watch over them. A loop that hangs keeps the
/// others of its thread waiting for two of the watch's pauses at most.
public final class SharedThreads implements AutoCloseable {
    private final List<SocketThread> threads = new CopyOnWriteArrayList<>();
    private final String name;
    private final int most;
    private final Thread watch;
    private volatile boolean closed;

    public SharedThreads(String name, int most) {
        this.name = name;
        this.most = most;
        watch = Thread.ofPlatform().name(name + "-watch").daemon().unstarted(this::watch);
    }

    /// A new thread, or once there are enough, the one with the fewest loops.
    public synchronized SocketThread next() {
        if (threads.size() == most)
            return threads.stream()
                    .min(Comparator.comparingInt(SocketThread::loopCount))
                    .orElseThrow();
        threads.add(new SocketThread(name + "-" + threads.size(), this::beginToWatch));
        return threads.getLast();
    }

    private void beginToWatch() {
        synchronized (watch) {
            if (watch.getState() == Thread.State.NEW) watch.start();
        }
    }

    private void watch() {
        while (!closed) {
            LockSupport.parkNanos(SocketLoop.LONG_TURN_NANOS);
            threads.forEach(SocketThread::relieveIfHeldUp);
        }
    }

    @Override
    public void close() {
        threads.forEach(SocketThread::close);
        closed = true;
    }
}
