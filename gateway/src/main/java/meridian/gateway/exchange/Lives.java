package meridian.gateway.exchange;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.view.FeedReader;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Seen;
import meridian.gateway.store.StoredCredits;
import meridian.gateway.store.StoredSpool;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.GuardedLoop;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Begins and ends one gateway's [Exchange]s. The first *life* begins when the bank uses messages, or for a while when
/// another bank knocks. A failure ends a life, and so does news of a restart ceremony: nothing in its memory is used
/// again, and the next life takes from the disk only what still holds. Any thread may call it.
public final class Lives {
    /// After a knock, so that no other bank or node can make this one pay for messages for good.
    private static final Duration AWAKE = Duration.ofMinutes(10);

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);

    /// What a life runs on.
    public interface Ground {
        /// The bank's *hub*, which has all that is not shared out among its shards.
        Loop thread();

        List<Loop> shardThreads();

        FeedReader reader();

        StoredSpool spool();

        Exchange exchange(Gateway gateway, Loop loop, Shards shards, CreditIndex credits);

        void failed(RuntimeException cause);
    }

    private final Gateway gateway;
    private final Ground ground;
    private final Duration horizon;
    private volatile @Nullable Life life;
    private boolean isClosed;
    /// By the bank itself.
    private volatile boolean isUsed;

    /// @param horizon for how long the store keeps a credit at least
    public Lives(Gateway gateway, Ground ground, Duration horizon) {
        this.gateway = gateway;
        this.ground = ground;
        this.horizon = horizon;
    }

    /// Call it once at the start. It costs nothing until a knock comes.
    public void awaitKnock() {
        var isHeard = new AtomicBoolean();
        gateway.post().deliverTo((_, message) -> {
            if (message instanceof PostMessage.Knock && gateway.agents().cutOver() != null && !isHeard.getAndSet(true))
                ground.thread().post(this::wake);
        });
    }

    /// It sends no letter before the switch to version 3 of the rules.
    public synchronized Exchange exchange() {
        if (isClosed) throw new UnavailableException("the gateway has stopped");
        isUsed = true;
        return living().exchange;
    }

    /// Whether the bank itself has used messages, and no mere knock has woken them.
    public boolean isUsed() {
        return isUsed;
    }

    /// How far the present life has read the bank's credits.
    public Seen seen() {
        Life present = life;
        return present == null || present.hasEnded ? Seen.NOTHING : present.credits.seen();
    }

    /// Completes once the last life has saved what it has to.
    public synchronized CompletableFuture<?> close() {
        isClosed = true;
        Life last = life;
        return last == null
                ? CompletableFuture.allOf()
                : CompletableFuture.runAsync(last::end, ground.thread()::post).thenCompose(_ -> last.saved);
    }

    private Life living() {
        if (life == null || life.hasEnded) {
            life = new Life();
            life.exchange.start();
        }
        return life;
    }

    private synchronized void wake() {
        if (isClosed) return;
        Life woken = living();
        woken.after(AWAKE, woken::endUnlessNeeded);
    }

    /// One exchange's share of a thread.
    private final class Life extends GuardedLoop {
        final Gateway view = gateway.untilRestart();
        final StoredCredits credits = new StoredCredits(view, ground.reader(), ground.spool(), horizon, this::fail);
        final Shards shards = new Shards(
                ground.shardThreads().stream().<Loop>map(OnShard::new).toList());
        final Exchange exchange = ground.exchange(view, this, shards, credits);
        volatile boolean hasEnded;

        /// A shard or the store has failed, and the hub is yet to end the life.
        volatile boolean isFailing;

        CompletableFuture<?> saved = CompletableFuture.allOf();

        Life() {
            super(ground.thread());
        }

        @Override
        protected void run(Runnable task) {
            if (hasEnded) return;
            try {
                if (view.isOutdated()) {
                    end();
                    wake();
                } else {
                    task.run();
                }
            } catch (RuntimeException e) {
                ground.failed(e);
                shared.after(PAUSE_AFTER_FAILURE, Lives.this::wake);
                end();
            }
        }

        /// The life's share of a shard's thread. Only the hub ends a life, so it tells the hub.
        private final class OnShard extends GuardedLoop {
            OnShard(Loop shared) {
                super(shared);
            }

            @Override
            protected void run(Runnable task) {
                if (hasEnded || isFailing) return;
                try {
                    if (view.isOutdated()) Life.this.post(() -> {});
                    else task.run();
                } catch (RuntimeException e) {
                    fail(e);
                }
            }
        }

        /// From any thread.
        private void fail(RuntimeException cause) {
            isFailing = true;
            post(() -> {
                throw cause;
            });
        }

        void endUnlessNeeded() {
            synchronized (Lives.this) {
                if (isUsed) return;
                if (exchange.hasErrands()) wake();
                else end();
            }
        }

        void end() {
            synchronized (Lives.this) {
                if (hasEnded) return;
                hasEnded = true;
                awaitKnock();
                try {
                    saved = exchange.end();
                } finally {
                    credits.close(isUsed);
                    ground.spool().forgetListeners();
                }
            }
        }
    }
}
