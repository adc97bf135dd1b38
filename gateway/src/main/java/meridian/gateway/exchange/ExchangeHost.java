package meridian.gateway.exchange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.host.HostedGateway;
import meridian.client.store.BackupSettings;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.FateStore;
import meridian.gateway.store.FolderSpool;
import meridian.gateway.store.LetterShelf;
import meridian.gateway.store.OwnDisk;
import meridian.gateway.store.RocksFates;
import meridian.gateway.store.Spool;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.transport.loop.ThreadLoop;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Runs the [Lives] of one bank's [Exchange] on real threads and files. Until the first, the bank has no thread,
/// connection or file for it.
public final class ExchangeHost implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ExchangeHost.class.getName());
    private static final Duration CLOSING = Duration.ofSeconds(2);
    private static final Executor IN_A_MOMENT =
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS, LetterShelf.CALLERS);
    private static final Executor IN_A_MINUTE =
            CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES, LetterShelf.CALLERS);

    /// The banks that this process has served.
    private static final Set<Integer> HOSTED = ConcurrentHashMap.newKeySet();

    private final Gateway gateway;
    private final Path folder;
    /// The index of release 4.0.0, which lacks entries of today's.
    private final Path formerFolder;

    private final FolderSpool spool;
    private final SaltKeys keys;
    private final Supplier<Translator> translator;
    private final Machine machine = new Machine();
    private final Lives lives;
    private final AtomicLong sentRunOut = new AtomicLong();
    private final AtomicLong receivedRunOut = new AtomicLong();
    private final AtomicBoolean isRestorePlanned = new AtomicBoolean();
    private volatile boolean isClosed;

    public ExchangeHost(HostedGateway hosted, Path paymentKey, SaltKeys keys, Supplier<Translator> translator) {
        gateway = hosted.gateway();
        Path data = hosted.dataFolder();
        this.keys = keys;
        this.translator = translator;
        String whose = gateway.genesis().hash() + "-" + gateway.bank();
        folder = data.resolve("credits.2-" + whose);
        formerFolder = data.resolve("credits.1-" + whose);

        BackupSettings backups = hosted.backupSettings();
        var disk = new OwnDisk(
                data,
                paymentKey,
                gateway.genesis().hash(),
                () -> gateway.roster().nodes(Role.CORE).stream().map(Node::name).toList());
        var shelf = new LetterShelf(
                backups.store(), "letters/" + whose, keys, () -> disk.holdsLedger() || !backups.sharesDiskWith(data));
        spool = new FolderSpool(
                data.resolve("letters.1-" + whose),
                data.resolve("inbox-mark.1-" + whose),
                shelf,
                side -> (side == Spool.Side.FROM ? receivedRunOut : sentRunOut).incrementAndGet(),
                bank -> bank != gateway.bank() && HOSTED.contains(bank),
                disk);
        HOSTED.add(gateway.bank());
        lives = new Lives(gateway, machine);
    }

    /// Begins at once if an earlier process had, so that the index of credits keeps up and waiting messages go out.
    public void resume() {
        spool.onNeedToRestore(() -> planRestore(IN_A_MOMENT));
        lives.awaitKnock();
        boolean isUpgraded = Files.exists(formerFolder);
        if (isUpgraded) retire(formerFolder, spool);
        if (isUpgraded || !Files.notExists(folder) || mayHaveErrands()) {
            var _ = exchange();
        }
        planRestore(LetterShelf.CALLERS);
        IN_A_MINUTE.execute(this::keepMarkShelved);
    }

    private void keepMarkShelved() {
        if (isClosed) return;
        spool.shelveMark();
        IN_A_MINUTE.execute(this::keepMarkShelved);
    }

    private boolean mayHaveErrands() {
        try {
            return !spool.items(Spool.Side.PAID).isEmpty()
                    || !spool.items(Spool.Side.TO).isEmpty();
        } catch (UncheckedIOException _) {
            return true;
        }
    }

    private void planRestore(Executor when) {
        if (!isRestorePlanned.getAndSet(true)) when.execute(this::restore);
    }

    private void restore() {
        isRestorePlanned.set(false);
        if (isClosed) return;
        boolean isDone = spool.restore(() -> {
            if (!isClosed) exchange().takeUpRestored();
        });
        if (!isDone) planRestore(IN_A_MINUTE);
    }

    /// Its position was that of the oldest credit that the bank's system had yet to take. If none has reached
    /// the disk, every credit may be owed.
    public static void retire(Path formerFolder, Spool spool) {
        try {
            if (spool.mark() != null || spool.putMark(markOf(formerFolder)).join())
                DurableFiles.deleteTree(formerFolder);
        } catch (IOException | UncheckedIOException e) {
            LOG.log(Level.WARNING, "cannot take over " + formerFolder + ": " + e.getMessage());
        }
    }

    private static Spool.Mark markOf(Path formerFolder) {
        try (var former = new RocksFates(formerFolder)) {
            FateStore.Position owed = former.position();
            return new Spool.Mark(owed.height(), 0, Math.max(0, owed.restarts()));
        } catch (UnavailableException _) {
            return Spool.Mark.ALL_OWED;
        }
    }

    /// It sends no letter before the switch to version 3 of the rules.
    public Exchange exchange() {
        return lives.exchange();
    }

    /// How many of this bank's messages have run out unacknowledged since the start.
    public long sentRunOut() {
        return sentRunOut.get();
    }

    /// The same of those to it.
    public long receivedRunOut() {
        return receivedRunOut.get();
    }

    @Override
    public void close() {
        isClosed = true;
        lives.close()
                .whenComplete((_, _) -> machine.stop())
                .copy()
                .completeOnTimeout(null, CLOSING.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /// They start with the process's first life.
    private static final class ShardThreads {
        private static final int COUNT =
                Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 4);

        static final List<Loop> OF_PROCESS = IntStream.range(0, COUNT)
                .<Loop>mapToObj(index -> new ThreadLoop("shard-" + index))
                .toList();

        private ShardThreads() {}
    }

    private final class Machine implements Lives.Ground {
        /// The bank's own, since it waits for the bank's disk.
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
        public FateStore store() {
            return new RocksFates(folder);
        }

        @Override
        public Exchange exchange(Gateway view, Loop loop, Shards shards, FateStore store) {
            return new Exchange(view, loop, shards, new SecureRandom(), store, spool, keys, translator);
        }

        @Override
        public void failed(RuntimeException cause) {
            String bank = Unreadable.nameOf(gateway, gateway.bank());
            LOG.log(Level.ERROR, "the messages of " + bank + " have stopped: " + cause, cause);
        }
    }
}
