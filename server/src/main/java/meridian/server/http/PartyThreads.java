package meridian.server.http;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import meridian.transport.loop.SpareThreads;
import org.jspecify.annotations.Nullable;

/// Runs a party's tasks on a bounded number of threads, which it has and names only meanwhile. So a server's threads
/// follow its work, and not the number of its parties.
final class PartyThreads implements Executor {
    /// For work that is bounded in another way.
    static final Executor SPARE = SpareThreads.named("http-spare");

    private final String name;
    private final int mostThreads;
    private final int mostWaiting;

    // Guarded by this.
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int threads;

    PartyThreads(String name, int mostThreads, int mostWaiting) {
        this.name = name;
        this.mostThreads = mostThreads;
        this.mostWaiting = mostWaiting;
    }

    @Override
    public synchronized void execute(Runnable task) {
        if (threads < mostThreads) {
            SPARE.execute(() -> work(task));
            threads++;
        } else if (waiting.size() < mostWaiting) {
            waiting.add(task);
        } else {
            throw new RejectedExecutionException("too many tasks wait for " + name);
        }
    }

    private void work(Runnable first) {
        Thread thread = Thread.currentThread();
        String spareName = thread.getName();
        thread.setName(name + "-" + thread.threadId());
        for (Runnable task = first; task != null; task = next()) {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
            }
        }
        thread.setName(spareName);
    }

    private synchronized @Nullable Runnable next() {
        if (waiting.isEmpty()) threads--;
        return waiting.poll();
    }
}
