package meridian.transport.io;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// A socket thread that leaves its sockets and tasks to a [BeatPool] while that is on the beat. They are then looked at
/// once a beat and after each task, and neither wakes a thread.
class PoolEventLoop extends SingleThreadIoEventLoop {
    /// As Netty's own.
    private static final long TASKS_NANOS = 1_000_000_000;

    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    final BeatPool pool;

    /// The thread that has the sockets just now.
    volatile @Nullable Thread holder;

    private volatile @Nullable Stay stay;

    PoolEventLoop(@Nullable IoEventLoopGroup group, Executor thread, IoHandlerFactory handlers, BeatPool pool) {
        super(group, thread, handlers);
        this.pool = pool;
    }

    @Override
    public final boolean inEventLoop(Thread thread) {
        return thread.equals(holder);
    }

    @Override
    public final void execute(Runnable task) {
        super.execute(task);
        Stay present = stay;
        if (present != null && !inEventLoop()) present.plan();
    }

    @Override
    protected void run() {
        holder = Thread.currentThread();
        super.run();
    }

    @Override
    protected final int runIo() {
        if (belongsToPool()) new Stay().last();
        return isShuttingDown() ? ioHandler().run(WITHOUT_WAITING) : super.runIo();
    }

    final boolean isWithPool() {
        return stay != null;
    }

    /// Comes after the sockets and the tasks, in each round that the pool makes.
    void endRoundWithPool() {}

    private boolean belongsToPool() {
        return pool.isOnTheBeat() && !isShuttingDown();
    }

    private final class Stay {
        private final CompletableFuture<Void> end = new CompletableFuture<>();
        private final Runnable job = ThreadExecutorMap.apply((Runnable) this::serve, PoolEventLoop.this);

        /// Whoever raises it from zero gives the pool the job. It never returns there once the stay has ended.
        private final AtomicInteger wishes = new AtomicInteger();

        /// Returns when the sockets are the calling thread's again.
        void last() {
            Runnable look = this::plan;
            holder = null;
            stay = this;
            pool.atEachBeat(look);
            plan();
            try {
                end.join();
            } finally {
                pool.noLongerAtEachBeat(look);
                stay = null;
                holder = Thread.currentThread();
            }
        }

        void plan() {
            if (wishes.getAndIncrement() == 0) pool.execute(job);
        }

        private void serve() {
            try {
                for (int served = wishes.get(); servesAll(); served = wishes.get()) {
                    if (wishes.compareAndSet(served, 0)) return;
                }
                end.complete(null);
            } catch (RuntimeException | Error failure) {
                end.completeExceptionally(failure);
            }
        }

        /// Says whether the stay goes on.
        private boolean servesAll() {
            holder = Thread.currentThread();
            try {
                while (belongsToPool()) {
                    boolean hadSockets = ioHandler().run(WITHOUT_WAITING) > 0;
                    runAllTasks(TASKS_NANOS);
                    endRoundWithPool();
                    if (!hadSockets && !hasTasks()) return true;
                }
                return false;
            } finally {
                holder = null;
            }
        }
    }
}
