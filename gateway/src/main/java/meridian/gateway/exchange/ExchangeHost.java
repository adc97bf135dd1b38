package meridian.gateway.exchange;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.host.BankStore;
import meridian.client.host.HostedGateway;
import meridian.client.view.FeedReader;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.limit.Spenders;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.mirror.SealedVault;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.presence.SignOffs;
import meridian.gateway.queue.PaymentQueue;
import meridian.gateway.queue.QueuePage;
import meridian.gateway.queue.QueueSize;
import meridian.gateway.queue.QueueStore;
import meridian.gateway.record.MirroredFacts;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.record.PaymentRecord;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.InboxProgress;
import meridian.gateway.store.KeptRows;
import meridian.gateway.store.Seen;
import meridian.gateway.store.StoreKeeper;
import meridian.gateway.store.StoredSpool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.port.Loop;
import meridian.transport.loop.Crew;
import meridian.transport.loop.PoolLoop;
import org.jspecify.annotations.Nullable;

/// Runs the [Lives] of one bank's [Exchange] on real threads and files. Until the first, the bank has no thread,
/// connection or file for it.
public final class ExchangeHost implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ExchangeHost.class.getName());
    private static final Duration CLOSING = Duration.ofSeconds(2);

    /// Between two looks at whether a bank that uses no messages here has signed off.
    private static final Duration UNLISTENING = Duration.ofSeconds(5);

    private static final List<Loop> SHARDS = Stream.<Loop>generate(() -> new PoolLoop(Crew.OF_PROCESS))
            .limit(Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 4))
            .toList();

    private static final FinalAnswers FINAL_ANSWERS = new FinalAnswers();

    private final Gateway gateway;
    private final FeedReader reader;
    private final StoreKeeper keeper;
    private final BankPayer.Means means;
    private final Supplier<Translator> translator;
    private final Machine machine = new Machine();
    private final SignOffs signOffs;
    private final Lives lives;
    private final PaymentRecord record;
    private final long recordLifeMs;
    private final PoolLoop mirrorLoop = new PoolLoop(Crew.OF_PROCESS);
    private final Mirror mirror;
    private final PoolLoop queueLoop = new PoolLoop(Crew.OF_PROCESS);
    private final QueueStore queued;
    private @Nullable BankPayer unasked;

    public ExchangeHost(
            HostedGateway hosted,
            Path paymentKey,
            SaltKeys keys,
            IsoSettings settings,
            MessageTally tally,
            Spenders spenders,
            Supplier<Translator> translator) {
        gateway = hosted.gateway();
        reader = hosted.bankStore().reader();
        this.translator = translator;
        lives = new Lives(gateway, machine, settings.messageHorizon());
        signOffs = new SignOffs(gateway, System::nanoTime);
        keeper = new StoreKeeper(hosted, paymentKey, keys, machine);
        mirror = new Mirror(footingOfMirror(hosted, keys));
        recordLifeMs = Duration.ofDays(settings.recordDays()).toMillis();
        record = new PaymentRecord(new PaymentRecord.Ground(
                gateway,
                reader,
                new PoolLoop(Crew.OF_PROCESS),
                new MirroredFacts(mirror),
                PaymentRecord.placeOf(hosted.dataFolder()),
                settings.recordDays(),
                keys,
                ticket -> exchange().outcomeOf(ticket).thenApply(found -> found.map(Delivery.Ended::fate)),
                text -> exchange().endLost(text)));
        means = new BankPayer.Means(keys, FINAL_ANSWERS, settings.stampZone(), tally, record.log());
        queued = new QueueStore(queueLoop, hosted.bankStore().tables(), mirror, spenders, QueueStore.CAPACITY);
        hosted.alsoBacksUp(keeper::backupStatus);
    }

    private Mirror.Footing footingOfMirror(HostedGateway hosted, SaltKeys keys) {
        BankStore store = hosted.bankStore();
        return new Mirror.Footing(
                mirrorLoop,
                store.tables(),
                store.tables()::mayExist,
                KeptRows.ownerOf(gateway.genesis().hash(), gateway.bank()),
                keeper,
                new SealedVault(hosted.backupSettings().store(), store.whose(), keys, keeper::isBackupASecondDisk),
                () -> Math.min(gateway.agents().timeMillis(), System.currentTimeMillis()),
                new SecureRandom()::nextLong);
    }

    public Mirror mirror() {
        return mirror;
    }

    /// Begins soon if an earlier process had, so that the index of credits keeps up and waiting messages go out.
    public void resume() {
        lives.awaitKnock();
        keeper.start();
        mirror.start(machine::use);
        signOffs.awaitSignOff(
                CompletableFuture.delayedExecutor(UNLISTENING.toSeconds(), TimeUnit.SECONDS), this::useSoon);
    }

    public SignOffs signOffs() {
        return signOffs;
    }

    /// Before version 5 of the rules nothing is queued, and a look begins no life.
    public CompletableFuture<QueuePage> listQueue(PaymentQueue.Query query) {
        if (gateway.agents().fifth() != null || mirror.hasQueue())
            return exchange().listQueue(query);
        return CompletableFuture.completedFuture(
                new QueuePage(queued.size(), gateway.hasProvenRoster(), List.of(), null));
    }

    public QueueSize queueSize() {
        return queued.size();
    }

    public InboxProgress progress() {
        return keeper.progress();
    }

    /// It sends no letter before the switch to version 3 of the rules.
    public Exchange exchange() {
        record.start();
        mirror.rememberTwinsFor(recordLifeMs);
        return lives.exchange();
    }

    /// Unlike [#record], it begins nothing.
    public boolean keepsRecord() {
        return record.isStarted();
    }

    /// Twins share its texts only while they use messages, so this begins a life.
    public PaymentRecord record() {
        if (gateway.agents().cutOver() != null) machine.use();
        return record;
    }

    /// See [PaymentRecord#noteUnasked]. No gateway can know whether a twin's record is read, so this begins its own.
    public CompletionStage<Settled> noteUnasked(
            Gateway view, List<Payment> payments, Settled settled, Executor thread) {
        useSoon();
        return record.noteUnasked(view, payments, settled, thread);
    }

    /// Likewise, but the feed has all that there is to know of those that are paid.
    public CompletionStage<Settled> noteRejections(
            Gateway view, List<Instruction> sent, Settled settled, Executor thread) {
        if (!PaymentLog.hasRejection(settled.settlements())) return CompletableFuture.completedFuture(settled);
        useSoon();
        return record.noteRejections(view, sent, settled, thread);
    }

    /// A life signs its card as it begins, which no shard may wait for.
    private void useSoon() {
        if (lives.isUsed()) return;
        var _ = CompletableFuture.runAsync(machine::use);
    }

    /// For what is paid with no word to its payee. That waits for no life, unless an earlier release may have paid it.
    public synchronized BankPayer payerOfUnasked() {
        if (unasked == null) {
            var shards = new Shards(SHARDS);
            unasked = new BankPayer(gateway, shards, means, this::earlierPayments);
        }
        return unasked;
    }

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

    /// How many payments the feed has shown from two banks since the start.
    public long secondCredits() {
        return keeper.secondCredits();
    }

    @Override
    public void close() {
        record.close();
        lives.close()
                .whenComplete((_, _) -> machine.stop())
                .copy()
                .completeOnTimeout(null, CLOSING.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        queueLoop.stop();
        mirrorLoop.stop();
        keeper.close();
    }

    private final class Machine implements Lives.Ground, StoreKeeper.User {
        /// The bank's own.
        private @Nullable PoolLoop hub;

        @Override
        public synchronized Loop thread() {
            if (hub == null) {
                hub = new PoolLoop(Crew.OF_PROCESS);
                signOffs.follow(hub);
            }
            return hub;
        }

        @Override
        public List<Loop> shardThreads() {
            return SHARDS;
        }

        synchronized void stop() {
            if (hub != null) hub.stop();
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
                var _ = ExchangeHost.this.exchange();
            } catch (UnavailableException _) {
                // The gateway has stopped.
            }
        }

        @Override
        public void rowsCame() {
            mirror.reread();
        }

        @Override
        public Seen seen() {
            return lives.seen();
        }

        @Override
        public Exchange exchange(Gateway view, Loop loop, Shards shards, CreditIndex credits) {
            return new Exchange(
                    view,
                    loop,
                    shards,
                    new SecureRandom(),
                    credits,
                    spool(),
                    queued,
                    means,
                    translator,
                    signOffs::presence);
        }

        @Override
        public void failed(RuntimeException cause) {
            String bank = Unreadable.nameOf(gateway, gateway.bank());
            LOG.log(Level.ERROR, "the messages of " + bank + " have stopped: " + cause, cause);
        }
    }
}
