package meridian.transport.loop;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.transport.io.IoThreads;

/// A socket thread that also runs loops. They send and receive on its connections without waking another thread, which
/// in a virtual machine can take milliseconds, and what they send at one moment leaves together.
///
/// The price is that each waits for the others' tasks. So while they keep the thread busy, the heaviest run on threads
/// of their own: see [Lodging].
public final class SocketThread implements AutoCloseable {
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(100);

    private final IoThreads owner;
    private final EventLoop thread;
    private final List<SocketLoop> loops = new CopyOnWriteArrayList<>();
    private final boolean keepsLoopsApart;
    private boolean reviewing;
    private long reviewedNanos = System.nanoTime();

    public SocketThread(String name) {
        this(name, false);
    }

    /// @param keepsLoopsApart only a lone loop runs on it, so that one which hangs holds up no other
    public SocketThread(String name, boolean keepsLoopsApart) {
        this.keepsLoopsApart = keepsLoopsApart;
        owner = new IoThreads(name, 1);
        thread = owner.next();
    }

    public EventLoop eventLoop() {
        return thread;
    }

    /// The loop ends at its first uncaught exception, and hands that to `onFailure`.
    public synchronized SocketLoop newLoop(String name, Consumer<Throwable> onFailure) {
        var loop = new SocketLoop(name, thread, onFailure);
        loops.add(loop);
        if (keepsLoopsApart) {
            if (loops.size() > 1) loops.forEach(each -> each.setAway(true));
        } else if (!reviewing && loops.size() > 1) {
            reviewing = true;
            long nanos = REVIEW_INTERVAL.toNanos();
            var _ = thread.scheduleWithFixedDelay(this::review, nanos, nanos, TimeUnit.NANOSECONDS);
        }
        return loop;
    }

    /// How many of its loops have not ended.
    public int loopCount() {
        loops.removeIf(SocketLoop::hasEnded);
        return loops.size();
    }

    private void review() {
        long spanNanos = System.nanoTime() - reviewedNanos;
        reviewedNanos += spanNanos;
        List<SocketLoop> live = loops.stream().filter(loop -> !loop.hasEnded()).toList();
        List<Lodging.Lodger> lodgers = live.stream()
                .map(loop -> new Lodging.Lodger((double) loop.takeRecentBusyNanos() / spanNanos, loop.isAway()))
                .toList();
        List<Boolean> away = Lodging.whoIsAway(lodgers);
        for (int i = 0; i < live.size(); i++) live.get(i).setAway(away.get(i));
    }

    /// Closes its loops and its connections.
    @Override
    public void close() {
        loops.forEach(SocketLoop::close);
        owner.close();
    }
}
