package meridian.client.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Restores a gateway's store when it has no index, and then backs it up again and again. Only the restore waits for
/// the object store: backups have a thread of their own, which nobody waits for.
public final class AutomaticBackups implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(AutomaticBackups.class.getName());
    private static final Duration RESTORE_PATIENCE = Duration.ofSeconds(20);
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

    private final Path data;
    private final BackupOwner owner;
    private final Duration interval;
    private final BackupShelf shelf;
    private final Semaphore dueEarly = new Semaphore(0);
    private volatile Signer key;
    private volatile @Nullable BackupWriter writer;
    private volatile @Nullable String problem;
    private volatile boolean closed;

    /// When there was last nothing to back up, or the start.
    private volatile long emptyMillis;

    private @Nullable Thread thread;

    public AutomaticBackups(BackupSettings settings, Path data, BackupOwner owner, Signer paymentKey) {
        this.data = data;
        this.owner = owner;
        interval = settings.interval();
        key = paymentKey;
        shelf = new BackupShelf(settings.store(), owner, () -> key, InstantSource.system());
        emptyMillis = shelf.nowMillis();
    }

    /// Like [RocksStore#open], but an index that is missing or unreadable comes from the newest backup.
    public RocksStore openStore(RocksResources resources) {
        return RocksStore.open(
                resources,
                data,
                owner.domain().ledger(),
                owner.bank(),
                () -> BackupRestore.into(data, shelf, RESTORE_PATIENCE));
    }

    public synchronized void start(RocksStore store) {
        thread = Thread.ofPlatform().name("backup-" + owner.bank()).daemon().start(() -> run(store));
    }

    /// No backup that the old key signed will be trusted, so the next is made at once.
    public void signWith(Signer paymentKey) {
        key = paymentKey;
        dueEarly.release();
    }

    public BackupStatus status() {
        BackupWriter current = writer;
        Manifest last = current == null ? null : current.last();
        long ageMillis = shelf.nowMillis() - (last == null ? emptyMillis : last.timeMillis());
        return new BackupStatus(
                Duration.ofMillis(Math.max(0, ageMillis)),
                last == null ? 0 : last.summary().marker().height(),
                current == null ? 0 : current.pendingBytes(),
                problem);
    }

    /// Gives up the backup under way. The one before it stays whole.
    @Override
    public synchronized void close() {
        closed = true;
        if (thread == null) return;
        thread.interrupt();
        try {
            var _ = thread.join(CLOSE_PATIENCE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void run(RocksStore store) {
        var backups = new BackupWriter(shelf, store, data);
        writer = backups;
        // The banks of a process start together, and should not all back up together.
        long waitMillis = interval.toMillis() / 4 + ThreadLocalRandom.current().nextLong(interval.toMillis() + 1);
        try {
            for (; !closed; waitMillis = interval.toMillis()) {
                if (dueEarly.tryAcquire(waitMillis, MILLISECONDS)) dueEarly.drainPermits();
                backUp(backups);
            }
        } catch (InterruptedException _) {
            // It has been closed.
        }
    }

    private void backUp(BackupWriter backups) throws InterruptedException {
        try {
            if (!backups.backUp()) emptyMillis = shelf.nowMillis();
            if (problem != null) LOG.log(Level.INFO, data + " is backed up again");
            problem = null;
        } catch (IOException | ObjectStoreException | ExecutionException | RuntimeException e) {
            String why = e instanceof ObjectStoreException ? String.valueOf(e.getMessage()) : e.toString();
            if (problem == null && !closed) LOG.log(Level.WARNING, "cannot back up " + data + ": " + why);
            problem = why;
        }
    }
}
