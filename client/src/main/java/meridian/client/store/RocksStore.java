package meridian.client.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import meridian.client.UnavailableException;
import meridian.client.core.port.EarlyStore;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Roster;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// A gateway's store in a data folder. All writing happens on another thread, which nobody waits for.
public final class RocksStore implements GatewayStore, AutoCloseable {
    static final String INDEX = "index";
    static final String EVIDENCE = "evidence";

    private static final System.Logger LOG = System.getLogger(RocksStore.class.getName());

    /// Additions that nobody waits for gather for this long, which saves waking three threads for every batch.
    private static final long GATHER_MILLIS = 100;

    /// A quiet bank has hardly two batches in that time, so fewer operations than this wait longer.
    private static final int FEW_OPERATIONS = 64;

    private static final long GATHER_FEW_MILLIS = 800;

    private static final int GATHER_OPERATIONS = 4096;

    /// Bounds how much of its chain a gateway must fetch again after a crash. After a power cut everywhere, all of
    /// them do so at once, before any can pay.
    private static final long FLUSH_MILLIS = 4000;

    /// The additions of one write, which share one future.
    private static final class Group {
        final List<Addition> additions = new ArrayList<>();
        final CompletableFuture<Void> written = new CompletableFuture<>();
        final long beganNanos = System.nanoTime();
        int operations;
        boolean isHurried;
    }

    @FunctionalInterface
    private interface Work {
        void run() throws RocksDBException, IOException;
    }

    private final IndexFolder indexFolder;
    private final Path folder;
    private final FolderLock lock;
    private final EvidenceFolder evidenceFolder;
    private final List<byte[]> evidence;
    private final EarlyShare early;
    private final IndexSummary atStart;
    private final Chores writer = new Chores();

    /// The banks of a process start together, and should not all flush together.
    private final long flushPhase = ThreadLocalRandom.current().nextLong(FLUSH_MILLIS);

    // Confined to the writer.
    private IdTable table;
    private boolean isSwitched;
    private boolean isFlushPlanned;

    // Guarded by this.
    private @Nullable Group gathering;
    private int clearsToDo;

    /// Null while the index is being cleared.
    private volatile @Nullable IdTable readable;

    /// The index last failed by a passing error, so its repair is to open it again.
    private volatile boolean mayBeSound;

    private RocksStore(
            RocksResources resources,
            Path folder,
            FolderLock lock,
            List<byte[]> evidence,
            IndexFolder indexFolder,
            IdTable table)
            throws IOException {
        this.indexFolder = indexFolder;
        this.folder = folder;
        this.lock = lock;
        this.evidenceFolder = new EvidenceFolder(folder.resolve(EVIDENCE));
        this.evidence = new ArrayList<>(evidence);
        this.table = table;
        readable = table;
        atStart = table.summary();
        if (!Files.exists(folder.resolve(FolderLock.FORMAT))) lock.upgraded();
        isSwitched = Files.exists(folder.resolve(NewForms.FOLDER_MARK));
        early = new EarlyShare(folder, atStart.ledger(), resources.earlyFiles(), isSwitched);
    }

    /// Whether the folder can be opened without a restore, unless it is damaged.
    public static boolean hasIndex(Path folder) {
        try {
            return !Folders.indexFiles(folder.resolve(INDEX)).isEmpty();
        } catch (IOException _) {
            // Opening it names the cause.
            return true;
        }
    }

    /// Opens or creates the store. An index that is not known to be whole is dropped, to be rebuilt from the ledger.
    ///
    /// @throws StartupException if the folder is in use, unusable, or another ledger's or bank's
    public static RocksStore open(RocksResources resources, Path folder, Hash ledger, int bank) {
        return open(resources, folder, ledger, bank, IndexFolder.Refill.NONE);
    }

    /// @param refill is asked whenever the folder has no whole index with anything in it
    static RocksStore open(RocksResources resources, Path folder, Hash ledger, int bank, IndexFolder.Refill refill) {
        FolderLock lock = FolderLock.acquire(folder);
        // An index with no mark beside it is taken for an earlier release's.
        if (!hasIndex(folder)) lock.upgraded();
        try {
            var indexFolder = new IndexFolder(resources, folder, ledger, bank, refill);
            IdTable table = indexFolder.open();
            try {
                List<byte[]> evidence = new EvidenceFolder(folder.resolve(EVIDENCE)).readAndMend();
                indexFolder.reached(table.summary());
                return new RocksStore(resources, folder, lock, evidence, indexFolder, table);
            } catch (IOException | RuntimeException e) {
                table.close();
                throw e;
            }
        } catch (IOException | RocksDBException | RuntimeException e) {
            lock.close();
            if (e instanceof StartupException named) throw named;
            throw new StartupException("bad_data_folder", "cannot use " + folder + ": " + e);
        }
    }

    @Override
    public void markSwitched() {
        writer.execute(() -> {
            if (isSwitched) return;
            try {
                lock.switched();
                isSwitched = true;
                early.share();
            } catch (IOException e) {
                LOG.log(Level.ERROR, "cannot bring " + folder + " to the new rules: " + e);
            }
        });
    }

    @Override
    public void markRules(String mark) {
        writer.execute(() -> {
            try {
                if (!Files.exists(folder.resolve(mark))) lock.mark(mark);
            } catch (IOException e) {
                LOG.log(Level.ERROR, "cannot bring " + folder + " to the new rules: " + e);
            }
        });
    }

    static void requireOwner(IndexSummary summary, Path folder, Hash ledger, int bank) {
        if (!summary.ledger().equals(ledger)) {
            throw new StartupException("wrong_genesis", folder + " belongs to the ledger " + summary.ledger());
        }
        if (summary.bank() != bank) throw new StartupException("wrong_bank", folder + " belongs to another bank");
    }

    @Override
    public Marker marker() {
        return atStart.marker();
    }

    @Override
    public @Nullable Entry find(long idHigh, long idLow, byte[] attempt, int start, int end) {
        IdTable current = readable;
        try {
            return current == null ? null : current.find(idHigh, idLow, attempt, start, end);
        } catch (RocksDBException e) {
            throw noted(new DamagedIndexException(String.valueOf(e.getMessage()), e));
        } catch (DamagedIndexException e) {
            throw noted(e);
        }
    }

    /// Whoever meets it asks for a [#repair].
    private DamagedIndexException noted(DamagedIndexException failure) {
        mayBeSound = failure.getCause() instanceof RocksDBException cause && !DiskFaults.isDamage(cause);
        return failure;
    }

    @Override
    public long floorMs() {
        IdTable current = readable;
        return current == null ? 0 : current.sweeper().floorMs();
    }

    @Override
    public void raiseFloor(long toMs, Duration horizon) {
        IdTable current = readable;
        if (current != null) current.sweeper().raiseFloor(toMs, horizon);
    }

    @Override
    public void foresee(byte[] packed) {
        IdTable current = readable;
        if (current != null) current.foresee(packed);
    }

    @Override
    public void expect(long[] ids, int count) {
        IdTable current = readable;
        if (current != null) current.expect(ids, count);
    }

    @Override
    public boolean rulesOut(long[] ids, int count) {
        IdTable current = readable;
        return current != null && current.rulesOut(ids, count);
    }

    @Override
    public synchronized CompletableFuture<Void> add(Addition addition) {
        if (gathering == null) {
            var next = new Group();
            gathering = next;
            var _ = writer.after(
                    addition.outcomes().length < FEW_OPERATIONS ? GATHER_FEW_MILLIS : GATHER_MILLIS, () -> write(next));
        }
        Group group = gathering;
        group.additions.add(addition);
        group.operations += addition.outcomes().length;
        boolean holdsUpAnOpening = !addition.allNew() || addition.outcomes().length == 0;
        boolean isDue =
                group.operations >= FEW_OPERATIONS && System.nanoTime() - group.beganNanos >= GATHER_MILLIS * 1_000_000;
        if (holdsUpAnOpening || isDue || group.operations >= GATHER_OPERATIONS) hurry();
        return group.written;
    }

    private synchronized void hurry() {
        Group group = gathering;
        if (group == null || group.isHurried) return;
        group.isHurried = true;
        writer.execute(() -> write(group));
    }

    @Override
    public boolean lacksEndedNames() {
        IdTable current = readable;
        return current != null && current.lacksEndedNames();
    }

    @Override
    public CompletableFuture<Void> addEndedNames(List<Addition> batches, boolean areLast) {
        var done = new CompletableFuture<Void>();
        later(done, () -> table.addEndedNames(batches, areLast));
        return done;
    }

    @Override
    public CompletableFuture<Void> clear() {
        return replace(false).thenApply(_ -> null);
    }

    @Override
    public CompletableFuture<Marker> repair() {
        return replace(true);
    }

    private synchronized CompletableFuture<Marker> replace(boolean mayRestore) {
        readable = null;
        clearsToDo++;
        var replaced = new CompletableFuture<Void>();
        var reach = new AtomicReference<Marker>();
        later(replaced, () -> reach.set(replaceTable(mayRestore)));
        gathering = null;
        return replaced.thenApply(_ -> reach.get());
    }

    /// Something other than a lookup has found the index damaged. Its next use fails.
    void condemn(DamagedIndexException found) {
        IdTable current = readable;
        if (current != null) current.condemn(found);
    }

    /// Copies the store, as of now, into a folder that must not exist. Writing pauses for one flush, and for the
    /// copying if the folder is on another file system.
    public CompletableFuture<Void> backUp(Path target) {
        return copyTo(target).thenApply(_ -> null);
    }

    /// Like [#backUp], and says what the copy holds.
    CompletableFuture<IndexSummary> copyTo(Path target) {
        var done = new CompletableFuture<Void>();
        var copied = new AtomicReference<IndexSummary>();
        later(done, () -> {
            Backups.write(folder, target, table, evidence());
            copied.set(table.summary());
        });
        return done.thenApply(_ -> copied.get());
    }

    /// Like [#backUp], into a folder inside the store that takes the place of the last one. It costs next to no
    /// time or space, and is there to be copied elsewhere.
    public CompletableFuture<Path> snapshot() {
        Path target = folder.resolve(Snapshots.IDS);
        var done = new CompletableFuture<Void>();
        later(done, () -> {
            try {
                Path draft = Snapshots.draftOf(target);
                Backups.write(folder, draft, table, evidence());
                Snapshots.publish(draft, target);
            } catch (RocksDBException | DamagedIndexException e) {
                throw new IOException("cannot make a snapshot: " + e.getMessage(), e);
            }
        });
        return done.thenApply(_ -> target);
    }

    /// The last roster that was kept, or else the founding one.
    public Roster roster(Genesis genesis) {
        return KeptRoster.in(folder).read(genesis);
    }

    /// Keeps a proven roster in the background, so that the next life finds nodes that have moved.
    public void keepRoster(Roster roster) {
        later(new CompletableFuture<>(), () -> KeptRoster.in(folder).write(atStart.ledger(), roster));
    }

    @Override
    public EarlyStore early() {
        return early;
    }

    @Override
    public synchronized List<byte[]> evidence() {
        return List.copyOf(evidence);
    }

    @Override
    public synchronized void keepEvidence(byte[] proof) {
        try {
            evidenceFolder.add(proof);
            evidence.add(proof);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Writes what has been added, durably. Nothing may call [#find] any more.
    @Override
    public void close() {
        var closed = new CompletableFuture<Void>();
        hurry();
        writer.endWith(() -> run(closed, () -> {
            try (early) {
                table.close();
            }
        }));
        closed.join();
        lock.close();
    }

    /// After every addition and task so far.
    private synchronized void later(CompletableFuture<Void> done, Work work) {
        hurry();
        if (!writer.offer(() -> run(done, work)))
            done.completeExceptionally(new UnavailableException("the store is closed"));
    }

    private void run(CompletableFuture<Void> done, Work work) {
        try {
            work.run();
            done.complete(null);
        } catch (RocksDBException e) {
            done.completeExceptionally(
                    DiskFaults.isDamage(e) ? noted(new DamagedIndexException(String.valueOf(e.getMessage()), e)) : e);
        } catch (DamagedIndexException e) {
            done.completeExceptionally(noted(e));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            done.completeExceptionally(e);
        }
    }

    private void write(Group group) {
        if (group.written.isDone()) return;
        synchronized (this) {
            if (group.equals(gathering)) gathering = null;
        }
        run(group.written, () -> table.write(group.additions));
        if (isFlushPlanned) return;
        isFlushPlanned = true;
        var _ = writer.after(
                FLUSH_MILLIS - Math.floorMod(System.nanoTime() / 1_000_000 + flushPhase, FLUSH_MILLIS), this::flush);
    }

    /// A failure here is never reported as damage, since the gateway would clear again at once and for ever.
    private Marker replaceTable(boolean mayRestore) throws IOException {
        table.close();
        if (!Files.exists(EarlyFile.in(folder))) throw new IOException(folder + " has lost more than its index");
        try {
            long ids = table.summary().ids();
            if (!mayRestore) table = indexFolder.openEmpty();
            else table = mayBeSound ? indexFolder.open(ids) : indexFolder.openAnother(ids);
            mayBeSound = false;
        } catch (RocksDBException e) {
            throw new IOException("cannot make a new index in " + folder, e);
        }
        synchronized (this) {
            if (--clearsToDo == 0) readable = table;
        }
        return table.summary().marker();
    }

    private void flush() {
        isFlushPlanned = false;
        try {
            table.flush();
            indexFolder.reached(table.summary());
        } catch (IOException | RocksDBException | RuntimeException e) {
            LOG.log(Level.WARNING, "cannot flush the index in " + folder + ": " + e.getMessage());
        }
    }
}
