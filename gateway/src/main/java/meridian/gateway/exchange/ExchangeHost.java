package meridian.gateway.exchange;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.host.HostedGateway;
import meridian.client.view.FeedReader;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.InboxProgress;
import meridian.gateway.store.Seen;
import meridian.gateway.store.StoreKeeper;
import meridian.gateway.store.StoredSpool;
import meridian.protocol.port.Loop;
import meridian.transport.loop.ThreadLoop;
import org.jspecify.annotations.Nullable;

/// Runs the [Lives] of one bank's [Exchange] on real threads and files. Until the first, the bank has no thread,
/// connection or file for it.
public final class ExchangeHost implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ExchangeHost.class.getName());
    private static final Duration CLOSING = Duration.ofSeconds(2);

    private static final FinalAnswers FINAL_ANSWERS = new FinalAnswers();

    private final Gateway gateway;
    private final FeedReader reader;
    private final StoreKeeper keeper;
    private final BankPayer.Means means;
    private final Supplier<Translator> translator;
    private final Machine machine = new Machine();
    private final Lives lives;
    private @Nullable BankPayer unasked;

    public ExchangeHost(
            HostedGateway hosted,
            Path paymentKey,
            SaltKeys keys,
            @Nullable ZoneId zone,
            Supplier<Translator> translator) {
        gateway = hosted.gateway();
        reader = hosted.bankStore().reader();
        means = new BankPayer.Means(keys, FINAL_ANSWERS, zone);
        this.translator = translator;
        lives = new Lives(gateway, machine);
        keeper = new StoreKeeper(hosted, paymentKey, keys, machine);
        hosted.alsoBacksUp(keeper::backupStatus);
    }

    /// Begins soon if an earlier process had, so that the index of credits keeps up and waiting messages go out.
    public void resume() {
        lives.awaitKnock();
        keeper.start();
    }

    public InboxProgress progress() {
        return keeper.progress();
    }

    /// It sends no letter before the switch to version 3 of the rules.
    public Exchange exchange() {
        return lives.exchange();
    }

    /// For what is paid with no word to its payee. That begins no life, unless an earlier release may have paid it.
    public synchronized BankPayer payerOfUnasked() {
        if (unasked == null) {
            var shards = new Shards(ShardThreads.OF_PROCESS);
            unasked = new BankPayer(gateway, shards, means, this::earlierPayments);
        }
        return unasked;
    }

    /// A life signs its card as it begins, which no shard may wait for.
    private CompletableFuture<Map<UUID, UUID>> earlierPayments(List<UUID> wanted, Duration timeout) {
        return CompletableFuture.supplyAsync(this::exchange)
                .thenCompose(living -> living.earlierPayments(wanted, timeout));
    }

    /// How many of this bank's messages have run out unacknowledged since the start.
    public long sentRunOut() {
        return keeper.sentRunOut();
    }

    /// The same of those to it.
    public long receivedRunOut() {
        return keeper.receivedRunOut();
    }

    @Override
    public void close() {
        lives.close()
                .whenComplete((_, _) -> machine.stop())
                .copy()
                .completeOnTimeout(null, CLOSING.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        keeper.close();
    }

    /// They start with the process's first life or pacs.008.
    private static final class ShardThreads {
        private static final int COUNT =
                Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 4);

        static final List<Loop> OF_PROCESS = IntStream.range(0, COUNT)
                .<Loop>mapToObj(index -> new ThreadLoop("shard-" + index))
                .toList();

        private ShardThreads() {}
    }

    private final class Machine implements Lives.Ground, StoreKeeper.User {
        /// The bank's own.
        private @Nullable ThreadLoop thread;

        @Override
        public synchronized Loop thread() {
            if (thread == null) thread = new ThreadLoop("messages-" + gateway.bank());
            return thread;
        }

        @Override
        public List<Loop> shardThreads() {
            return ShardThreads.OF_PROCESS;
        }

        synchronized void stop() {
            if (thread != null) thread.stop();
        }

        @Override
        public FeedReader reader() {
            return reader;
        }

        @Override
        public StoredSpool spool() {
            return keeper.spool();
        }

        @Override
        public boolean isUsed() {
            return lives.isUsed();
        }

        @Override
        public void use() {
            try {
                var _ = lives.exchange();
            } catch (UnavailableException _) {
                // The gateway has stopped.
            }
        }

        @Override
        public Seen seen() {
            return lives.seen();
        }

        @Override
        public Exchange exchange(Gateway view, Loop loop, Shards shards, CreditIndex credits) {
            return new Exchange(view, loop, shards, new SecureRandom(), credits, spool(), means, translator);
        }

        @Override
        public void failed(RuntimeException cause) {
            String bank = Unreadable.nameOf(gateway, gateway.bank());
            LOG.log(Level.ERROR, "the messages of " + bank + " have stopped: " + cause, cause);
        }
    }
}
