package meridian.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.host.BankStore;
import meridian.client.host.HostedGateway;
import meridian.client.store.BackupSeries;
import meridian.client.store.BackupSettings;
import meridian.client.store.BackupStatus;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.InboxProgress.Stage;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import org.jspecify.annotations.Nullable;

/// The [StoreUpkeep] on real files: it migrates, backs up and restores what messages keep in a bank's store.
public final class StoreKeeper implements StoreUpkeep {
    private static final System.Logger LOG = System.getLogger(StoreKeeper.class.getName());

    /// For the mark from the backup store, and for the parties in files that were given up. Both go on afterwards.
    private static final Duration MOMENT = Duration.ofSeconds(5);

    /// Between two looks at whether the store is ready for the rows of backups that were not restored.
    private static final Duration STRAYS_PAUSE = Duration.ofSeconds(5);

    private static final Duration LEAVING = Duration.ofSeconds(1);
    private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(20);

    /// The feed gives fewer in less time than a silent backup store would be waited for.
    private static final long HEIGHTS_WORTH_ALL_PATIENCE = 1_000_000;

    /// The banks that this process has served.
    private static final Set<Integer> HOSTED = ConcurrentHashMap.newKeySet();

    /// The exchange, as far as its store has to do with it.
    public interface User {
        /// Whether the bank itself has used messages here, and no mere knock has woken it.
        boolean isUsed();

        /// Begins a life, unless there is one.
        void use();

        /// How far the present life is.
        Seen seen();

        /// Rows may have come into the store from files that it had given up.
        void rowsCame();
    }

    private final Gateway gateway;
    private final User user;
    private final Path data;
    private final BackupSettings settings;
    private final BankStore store;
    private final TableFolder tables;
    private final OwnDisk disk;
    private final StoredSpool spool;
    private final FormerLetters formerLetters;
    private final FormerCredits formerCredits;
    private final KeptBackups kept;
    private final SealedBackups tableSeries;
    private final TableBackups tableBackups;
    private final BackupRound storing;

    /// Each life waits for it, so it calls the backup store only with a limit on its patience.
    private final BackupRound preparing;

    private final BackupRound gathering;
    private final AtomicLong sentRunOut = new AtomicLong();
    private final AtomicLong receivedRunOut = new AtomicLong();
    private final AtomicLong secondCredits = new AtomicLong();
    private volatile boolean hasRestored;
    private volatile boolean hasPrepared;

    public StoreKeeper(HostedGateway hosted, Path paymentKey, SaltKeys keys, User user) {
        gateway = hosted.gateway();
        this.user = user;
        data = hosted.dataFolder();
        settings = hosted.backupSettings();
        store = hosted.bankStore();
        tables = store.tables();
        long owner = KeptRows.ownerOf(gateway.genesis().hash(), gateway.bank());
        disk = new OwnDisk(
                data,
                paymentKey,
                gateway.genesis().hash(),
                () -> gateway.roster().nodes(Role.CORE).stream().map(Node::name).toList());
        spool = new StoredSpool(store.reader().loop(), tables, owner, this);
        formerLetters = new FormerLetters(
                data.resolve("letters.1-" + store.whose()),
                settings.store(),
                "letters/" + store.whose(),
                keys,
                new StoredNotices(gateway.bank())::isSound);
        formerCredits = new FormerCredits(data, store.whose(), tables, owner);
        Supplier<List<Hash>> secrets = backupSecretsOf(keys);
        kept = new KeptBackups(
                hosted.sealedBackups(BackupSeries.KEPT, secrets),
                formerLetters,
                spool::rows,
                tables::mayExist,
                data.resolve("backing-up-kept"),
                this::lettersCame,
                System::nanoTime);
        tableSeries = hosted.sealedBackups(BackupSeries.TABLES, secrets);
        tableBackups = new TableBackups(tableSeries, tables, System::nanoTime);
        storing = new BackupRound("the credits of " + data);
        preparing = new BackupRound("the credits of " + data);
        gathering = new BackupRound("the parties of " + data);
        store.beforeAStop(this::leaveFormerFiles);
        HOSTED.add(gateway.bank());
    }

    static Supplier<List<Hash>> backupSecretsOf(SaltKeys keys) {
        return () -> keys.keysOfCopy("backups");
    }

    public StoredSpool spool() {
        return spool;
    }

    /// Has the exchange begin if an earlier process had, so that the credits keep up and waiting messages go out.
    public void start() {
        tables.onLateRows(() -> {
            kept.changed();
            user.rowsCame();
            var _ = preparing.soon(this::lettersCame);
        });
        if (formerCredits.mayExist()) user.use();
        preparing.execute(this::resume);
        preparing.repeat(settings.interval(), this::restoreWhatIsMissing);
        gathering.repeat(Collections.min(List.of(settings.interval(), STRAYS_PAUSE)), () -> {
            if (user.isUsed() ? user.seen().hasCaughtUp() : tables.mayExist()) tableBackups.takeInStrays();
        });
        storing.repeat(settings.interval(), () -> {
            // Credits in a backup show that the bank uses messages, and a knock may have had them read for a while.
            boolean isDue = user.isUsed() ? user.seen().height() > 0 : tables.mayExist() && tableBackups.reach() == 0;
            if (isDue) tableBackups.backUp();
        });
    }

    public InboxProgress progress() {
        Seen seen = user.seen();
        FormerCredits.Progress migrated = formerCredits.progress();
        SealedBackups.Progress restored = tableSeries.progress();
        if (seen.hasCaughtUp()) return new InboxProgress(Stage.READY);
        if (migrated != null) return new InboxProgress(Stage.MIGRATING, migrated.rows(), migrated.ofRows());
        if (restored != null) return new InboxProgress(Stage.RESTORING, restored.bytes(), restored.ofBytes());
        if (seen.height() == 0) return new InboxProgress(user.isUsed() ? Stage.OPENING : Stage.UNUSED);
        return new InboxProgress(
                Stage.READING,
                seen.height(),
                Math.max(seen.height(), gateway.status().height()));
    }

    /// The worse of both series. It has no height.
    public BackupStatus backupStatus() {
        String problem = Stream.of(storing.problem(), kept.problem(), gathering.problem(), tableBackups.problem())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return new BackupStatus(
                Collections.max(List.of(storing.age(), kept.round().age())), 0, tableSeries.pendingBytes(), problem);
    }

    /// How many of this bank's messages have run out unacknowledged since the start.
    public long sentRunOut() {
        return sentRunOut.get();
    }

    /// The same of those to it.
    public long receivedRunOut() {
        return receivedRunOut.get();
    }

    /// How many payments the feed has shown from two banks since the start.
    public long secondCredits() {
        return secondCredits.get();
    }

    @Override
    public void creditedTwice() {
        secondCredits.incrementAndGet();
    }

    /// Call it once the last life has ended.
    public void close() {
        tableSeries.close();
        kept.close();
        storing.close();
        preparing.close();
        gathering.close();
        leaveFormerFiles();
    }

    /// So that the gateway can go back to release 5.0.0.
    private synchronized void leaveFormerFiles() {
        try {
            if (hasPrepared) leaveMark(true);
            if (tables.mayExist()) formerLetters.leaveFiles(spool.rows(), LEAVING);
        } catch (IOException | UnavailableException e) {
            LOG.log(Level.WARNING, "cannot leave the inbox's mark and the messages for an earlier release: " + e);
        }
    }

    @Override
    public CompletableFuture<?> prepareCredits() {
        return CompletableFuture.runAsync(this::prepare, preparing);
    }

    @Override
    public boolean hasRestoredCredits() {
        return hasRestored;
    }

    @Override
    public CompletableFuture<Boolean> backUpLetters() {
        return kept.backUpNow(this::isBackupASecondDisk);
    }

    /// It may wait for the disk.
    public boolean isBackupASecondDisk() {
        return disk.holdsLedger() || !settings.sharesDiskWith(data);
    }

    @Override
    public void keptChanged() {
        kept.changed();
    }

    @Override
    public void letterEnded() {
        kept.letterEnded();
    }

    @Override
    public void discardLetter(Runnable deletion) {
        kept.discard(deletion);
    }

    @Override
    public void setAside(Item item, byte[] letter) throws IOException {
        (item.side() == Side.FROM ? receivedRunOut : sentRunOut).incrementAndGet();
        formerLetters.setAside(item, letter, spool.rows(), System.currentTimeMillis());
    }

    @Override
    public boolean isSharedWith(int bank) {
        return bank != gateway.bank() && HOSTED.contains(bank);
    }

    @Override
    public long name() {
        return disk.name();
    }

    @Override
    public boolean mayBe(long named) {
        return disk.mayBe(named);
    }

    private void resume() {
        boolean isEmpty = !tables.mayExist();
        try {
            if (!isEmpty) takeOverStore();
            moveFormerLetters();
            if (tables.mayExist() && (tableBackups.reach() > 0 || hasErrands())) user.use();
        } catch (IOException | UnavailableException _) {
            // A life tries again until it can.
            user.use();
        }
        kept.start(settings.interval());
        var _ = storing.soon(() -> {
            if (user.isUsed()) return;
            List<Stored> own = tableSeries.newest().stream()
                    .filter(each -> each.maker().isSelf())
                    .toList();
            if (own.stream().anyMatch(each -> each.reach() > 0)) user.use();
            else if (isEmpty && !own.isEmpty())
                preparing.soon(this::restoreOtherViews).join();
        });
    }

    /// For a bank that has reports or holds, and no messages.
    private void restoreOtherViews() throws IOException, ObjectStoreException, InterruptedException {
        if (hasPrepared || !tableBackups.restore(each -> each.maker().isSelf(), LONGEST_PATIENCE)) return;
        store.resumeViews();
        user.rowsCame();
        LOG.log(Level.INFO, "restored the days and holds into " + data);
    }

    private void takeOverStore() {
        if (settings.gateway().isEmpty() || !spool.rows().passTo(settings.gateway(), System.currentTimeMillis()))
            return;
        kept.changed();
        LOG.log(Level.WARNING, data + " was a gateway's of another name, so its inbox tells of every credit again");
    }

    private void prepare() {
        try {
            moveFormerLetters();
            formerCredits.migrate(System.currentTimeMillis());
            takeOverStore();
            if (tableBackups.reach() == 0) preparing.attempt(() -> restore(0));
            CompletableFuture<?> restoring = kept.restore();
            if (spool.rows().mark() == null) awaitAMoment(restoring);
            awaitAMoment(tables.salvaged());
            leaveMark(false);
            hasPrepared = true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// The backup store may have been out of reach at first.
    private void restoreWhatIsMissing() throws IOException, ObjectStoreException, InterruptedException {
        Seen seen = user.seen();
        if (seen.hasCaughtUp()) tableBackups.endRestore();
        else if (seen.height() > 0 && 2 * seen.height() < gateway.status().height()) restore(2 * seen.height());
    }

    private void restore(long beyond) throws IOException, ObjectStoreException, InterruptedException {
        long share = Math.clamp(
                HEIGHTS_WORTH_ALL_PATIENCE / Math.max(1, gateway.status().height()), 1, 10);
        if (!tableBackups.restore(beyond, LONGEST_PATIENCE.dividedBy(share))) return;
        hasRestored = true;
        LOG.log(Level.INFO, "restored the credits through height " + (tableBackups.reach() - 1) + " into " + data);
    }

    private void moveFormerLetters() throws IOException {
        if (!formerLetters.moveFilesInto(spool::rows, System.currentTimeMillis())) return;
        kept.changed();
        lettersCame();
    }

    private void lettersCame() {
        spool.listAgain();
        if (hasErrands()) user.use();
    }

    private boolean hasErrands() {
        return spool.rows().items().stream().anyMatch(item -> item.side() != Side.FROM);
    }

    private void leaveMark(boolean replaces) throws IOException {
        KeptRows.@Nullable NumberedMark last = spool.rows().mark();
        formerCredits.leaveMark(last == null ? Spool.Mark.ALL_OWED : last.mark(), replaces);
    }

    private static void awaitAMoment(CompletableFuture<?> step) {
        step.copy()
                .completeOnTimeout(null, MOMENT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
