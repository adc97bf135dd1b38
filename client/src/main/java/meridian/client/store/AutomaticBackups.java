package meridian.client.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Restores a gateway's store when it has no whole index, and backs it up again and again. Only the restore waits for
/// the object store: backups run on another thread, which nobody waits for.
public final class AutomaticBackups implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(AutomaticBackups.class.getName());
    private static final Duration RESTORE_PATIENCE = Duration.ofSeconds(20);
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

    private final Path data;
    private final BackupOwner owner;
    private final Duration interval;
    private final BackupShelf shelf;
    private final Restores restores;
    private final Chores chores = new Chores();
    private volatile Signer key;
    private volatile @Nullable BackupWriter writer;
    private volatile @Nullable String problem;
    private volatile boolean closed;

    /// When there was last nothing to back up, or the start.
    private volatile long emptyMillis;

    /// Held during a backup.
    private final ReentrantLock working = new ReentrantLock();

    /// The one that makes a backup just now. Guarded by this.
    private @Nullable Thread thread;

    private @Nullable Future<?> timer;

    public AutomaticBackups(BackupSettings settings, Path data, BackupOwner owner, Signer paymentKey) {
        this(settings, data, owner, paymentKey, InstantSource.system(), System::nanoTime);
    }

    /// @param nanos the running time
    public AutomaticBackups(
            BackupSettings settings,
            Path data,
            BackupOwner owner,
            Signer paymentKey,
            InstantSource clock,
            LongSupplier nanos) {
        this.data = data;
        this.owner = owner;
        interval = settings.interval();
        key = paymentKey;
        shelf = new BackupShelf(settings.store(), BackupSeries.IDS, owner, () -> key, BackupSecrets.NONE, clock, nanos);
        restores = new Restores(data, shelf, RESTORE_PATIENCE);
        emptyMillis = shelf.nowMillis();
    }

    /// Like [RocksStore#open], but an index that is missing or damaged, now or later, comes from a backup.
    public RocksStore openStore(RocksResources resources) {
        return RocksStore.open(resources, data, owner.domain().ledger(), owner.bank(), restores);
    }

    public void start(RocksStore store) {
        chores.execute(() -> writer = new BackupWriter(shelf, store, data));
        // The banks of a process start together, and should not all back up together.
        backUpAfter(interval.toMillis() / 4 + ThreadLocalRandom.current().nextLong(interval.toMillis() + 1));
    }

    /// No backup that the old key signed will be trusted, so the next is made at once.
    public void signWith(Signer paymentKey) {
        key = paymentKey;
        chores.execute(this::backUpNow);
    }

    /// Another series of the same gateway, in the same store and under the same key.
    public SealedBackups sealed(BackupSeries series, GatewayName name, Supplier<List<Hash>> secrets) {
        return new SealedBackups(shelf.of(series, new BackupSecrets(secrets)), data, name);
    }

    public BackupStatus status() {
        BackupWriter current = writer;
        Manifest last = current == null ? null : current.last();
        long ageMillis = shelf.nowMillis() - (last == null ? emptyMillis : last.timeMillis());
        return new BackupStatus(
                Duration.ofMillis(Math.max(0, ageMillis)),
                last == null ? 0 : last.ids().marker().height(),
                current == null ? 0 : current.pendingBytes(),
                problem);
    }

    /// Gives up the backup under way. The one before it stays whole.
    @Override
    public void close() {
        restores.close();
        synchronized (this) {
            closed = true;
            if (timer != null) timer.cancel(false);
            if (thread != null) thread.interrupt();
        }
        try {
            if (working.tryLock(CLOSE_PATIENCE.toMillis(), MILLISECONDS)) working.unlock();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void backUpAfter(long millis) {
        if (closed) return;
        timer = chores.after(millis, () -> {
            backUpNow();
            backUpAfter(interval.toMillis());
        });
    }

    private void backUpNow() {
        working.lock();
        try {
            setThread(Thread.currentThread());
            BackupWriter backups = writer;
            if (!closed && backups != null) backUp(backups);
        } catch (InterruptedException _) {
            // It has been closed.
        } finally {
            setThread(null);
            working.unlock();
        }
    }

    private synchronized void setThread(@Nullable Thread current) {
        thread = current;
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
