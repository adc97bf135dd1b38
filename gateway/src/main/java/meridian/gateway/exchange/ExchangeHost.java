package meridian.gateway.exchange;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Translator;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.Loop;
import meridian.transport.loop.ThreadLoop;
import org.jspecify.annotations.Nullable;

/// Runs one bank's [Exchange] on real threads and files, from its first use. Until then the bank has no thread,
/// connection or file for it, except for a while after another bank has knocked. A failure ends only the exchange, and
/// the next call begins another.
public final class ExchangeHost implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ExchangeHost.class.getName());
    private static final Duration CLOSING = Duration.ofSeconds(2);

    /// After a knock, so that no other bank or node can make this one pay for messages for good.
    private static final Duration AWAKE = Duration.ofMinutes(10);

    /// Shared by all the banks of a process, and each made when one first needs it.
    private static final Map<Integer, Loop> THREADS = new ConcurrentHashMap<>();

    private static final int MAX_THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 8);

    /// Banks take the threads in turn, since those of one process may all have numbers that are alike.
    private static final AtomicInteger BEGUN = new AtomicInteger();

    private static final Executor HELPERS = Executors.newFixedThreadPool(
            Math.ceilDiv(MAX_THREADS, 2),
            Thread.ofPlatform().name("offers-", 0).daemon().factory());

    private final Gateway gateway;
    private final Path folder;
    private final Spool spool;
    private final SaltKeys keys;
    private final Supplier<Translator> translator;
    private @Nullable Life life;
    private boolean isClosed;
    /// By the bank itself.
    private boolean isUsed;

    /// For the gateway with this data folder.
    public ExchangeHost(Gateway gateway, Path data, SaltKeys keys, Supplier<Translator> translator) {
        this.gateway = gateway;
        this.keys = keys;
        this.translator = translator;
        String whose = gateway.genesis().hash() + "-" + gateway.bank();
        folder = data.resolve("credits.1-" + whose);
        spool = new FolderSpool(data.resolve("letters.1-" + whose));
    }

    /// Begins at once if an earlier process had, so that the index of credits keeps up and waiting messages go out.
    public void resume() {
        awaitKnock();
        if (Files.exists(folder)
                || !spool.items(Spool.Side.PAID).isEmpty()
                || !spool.items(Spool.Side.TO).isEmpty()) {
            var _ = exchange();
        }
    }

    /// Call it only after the switch to version 3 of the rules.
    public synchronized Exchange exchange() {
        if (isClosed) throw new UnavailableException("the gateway has stopped");
        isUsed = true;
        return living().exchange;
    }

    private Loop thread() {
        return THREADS.computeIfAbsent(
                BEGUN.getAndIncrement() % MAX_THREADS, number -> new ThreadLoop("messages-" + number));
    }

    private Life living() {
        if (life == null || life.hasEnded) {
            life = new Life();
            life.exchange.start();
        }
        return life;
    }

    private void awaitKnock() {
        var isHeard = new AtomicBoolean();
        gateway.post().deliverTo((_, message) -> {
            if (message instanceof PostMessage.Knock && gateway.hasNewForms() && !isHeard.getAndSet(true))
                thread().post(this::wake);
        });
    }

    private synchronized void wake() {
        if (isClosed) return;
        Life woken = living();
        woken.after(AWAKE, woken::endUnlessUsed);
    }

    @Override
    public void close() {
        Life last;
        synchronized (this) {
            isClosed = true;
            last = life;
        }
        if (last == null) return;
        CompletableFuture.runAsync(last::end, last.thread::post)
                .completeOnTimeout(null, CLOSING.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /// One exchange's share of a thread.
    private final class Life implements Loop {
        final Loop thread = thread();
        final RocksFates store = new RocksFates(folder);
        final Exchange exchange =
                new Exchange(gateway, this, HELPERS, new SecureRandom(), store, spool, keys, translator);
        volatile boolean hasEnded;

        @Override
        public void post(Runnable task) {
            thread.post(() -> run(task));
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            thread.after(delayNanos, () -> run(task));
        }

        @Override
        public long nanoTime() {
            return thread.nanoTime();
        }

        @Override
        public long wallMillis() {
            return thread.wallMillis();
        }

        private void run(Runnable task) {
            try {
                if (!hasEnded) task.run();
            } catch (RuntimeException e) {
                LOG.log(
                        Level.ERROR,
                        "the messages of " + gateway.roster().nameOfBank(gateway.bank()) + " have stopped: " + e,
                        e);
                end();
            }
        }

        void endUnlessUsed() {
            synchronized (ExchangeHost.this) {
                if (!isUsed) end();
            }
        }

        void end() {
            synchronized (ExchangeHost.this) {
                if (hasEnded) return;
                hasEnded = true;
                awaitKnock();
                try (store) {
                    if (!isUsed) store.clear();
                }
            }
        }
    }
}
