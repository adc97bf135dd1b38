package meridian.client.store;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.port.GatewayStore.Entry;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.port.IdHash;
import meridian.client.store.SavedFilter.Loaded;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Budget;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.SealNames;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// One open index: an [IdFilter], then the [RecentIds], then the [StoredIds]. One thread finds and one writes. Others
/// move runs of recent ids to RocksDB, and build and save filters.
final class IdTable implements AutoCloseable {
    private static final int LEAST_RUN_IDS = 1 << 10;
    private static final int MOST_RUN_IDS = 1 << 18;
    private static final int LEAST_WORTH_SHARING = 32;
    private static final int MOST_FORESEEN = 512;

    private final StoredIds stored;
    private final Sweeper sweeper;
    private final Lookahead lookahead;
    private final Executor storing;
    private final FilterMemory memory;
    private final Budget.Share heap;

    /// For the newest run. Those before it leave in a moment.
    private final Budget.Claim newestRun;

    private final SavedFilter saved;
    private final long salt;
    private final IdRecords forFinding;
    private final IdRecords forWriting;
    private final IdRecords forStoring;

    /// Oldest first, and never empty. A run leaves only once RocksDB has it.
    private final Deque<RecentIds> recent = new ConcurrentLinkedDeque<>();

    private volatile IndexSummary summary;

    /// Null until the first has been built from the disk. RocksDB's own filters serve meanwhile.
    private volatile @Nullable IdFilter filter;

    /// How many ids were forgotten before the filter was built. It keeps the bits of later ones.
    private volatile long leftOutOfFilter;

    private volatile @Nullable DamagedIndexException damage;
    private volatile boolean closing;

    // Guarded by this.
    private boolean writeUnfinished;
    private boolean building;

    // Confined to the thread that writes.
    private IndexSummary sealed;
    private @Nullable Thread builder;

    /// Each run follows the one before, so after a failure none moves the marker over the gap.
    private CompletableFuture<Void> lastStored = CompletableFuture.completedFuture(null);

    private CompletableFuture<Void> lastButOneStored = lastStored;

    private IdTable(StoredIds stored, RocksResources resources, Path folder, IndexSummary summary) {
        this.stored = stored;
        sweeper = stored.sweeper();
        sweeper.resume(summary.forgotten());
        lookahead = new Lookahead(stored, resources.lookingAhead());
        this.storing = resources.storing();
        memory = resources.filterMemory();
        heap = resources.recentIds().newShare();
        newestRun = heap.newClaim();
        saved = new SavedFilter(folder, stored, resources.idsWorthSaving());
        this.summary = summary;
        sealed = summary;
        salt = summary.salt();
        forFinding = new IdRecords(salt);
        forWriting = new IdRecords(salt);
        forStoring = new IdRecords(salt);
        recent.add(new RecentIds(summary.ids(), LEAST_RUN_IDS));
        if (summary.ids() == 0) filter = IdFilter.sizedFor(0, memory, null);
    }

    /// Opens the table in a folder, or makes an empty one for this ledger and bank.
    ///
    /// @throws DamagedIndexException or [IndexAudit.UncheckableException] unless it is known to be whole
    static IdTable open(RocksResources resources, Path folder, Hash ledger, int bank) throws RocksDBException {
        var stored = new StoredIds(resources, folder);
        try {
            IndexSummary summary = stored.summary();
            if (summary == null)
                summary = new IndexSummary(ledger, bank, new SecureRandom().nextLong(), 0, Marker.START);
            RocksStore.requireOwner(summary, folder, ledger, bank);
            stored.requireWhole(summary);
            var table = new IdTable(stored, resources, folder, summary);
            table.renewFilterIfDue();
            return table;
        } catch (RocksDBException | RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    IndexSummary summary() {
        return summary.with(sweeper.forgotten());
    }

    Sweeper sweeper() {
        return sweeper;
    }

    /// Fails every later use. Any thread may call it.
    void condemn(DamagedIndexException found) {
        damage = found;
    }

    /// How often RocksDB has been asked for an id.
    long lookups() {
        return stored.lookups();
    }

    @Nullable
    IdFilter filter() {
        return filter;
    }

    synchronized boolean isBusyWithFilter() {
        return building;
    }

    @Nullable
    Entry find(long high, long low, byte[] attempt, int start, int end) throws RocksDBException {
        if (damage != null) throw damage;
        long hash = IdHash.of(salt, high, low);
        // A run leaves the recent ones only after RocksDB has it, so they are asked first.
        boolean isKnown =
                mayHold(hash) && (loadRecent(forFinding, hash, high, low) || lookahead.load(forFinding, high, low));
        return isKnown ? forFinding.decode(attempt, start, end) : null;
    }

    /// See [meridian.client.core.port.GatewayStore#foresee].
    void foresee(byte[] packed) {
        if (!needsRocksOften()) return;
        var operation = new OperationCursor(0, packed);
        for (int i = 0; i < MOST_FORESEEN && operation.next(); i++) want(operation.idHigh(), operation.idLow());
    }

    /// See [meridian.client.core.port.GatewayStore#expect].
    void expect(long[] ids, int count) {
        IdFilter current = filter;
        if (current != null) current.prefetch(salt, ids, count);
        int likely = 0;
        for (int i = 0; i < 2 * count; i += 2) likely += mayHold(IdHash.of(salt, ids[i], ids[i + 1])) ? 1 : 0;
        if (likely < (needsRocksOften() ? 2 : LEAST_WORTH_SHARING)) return;
        for (int i = 0; i < 2 * count; i += 2) want(ids[i], ids[i + 1]);
    }

    /// See [meridian.client.core.port.GatewayStore#rulesOut].
    boolean rulesOut(long[] ids, int count) {
        IdFilter current = filter;
        if (current == null || damage != null) return false;
        current.prefetch(salt, ids, count);
        for (int i = 0; i < 2 * count; i += 2) {
            if (current.mayHold(IdHash.of(salt, ids[i], ids[i + 1]))) return false;
        }
        return true;
    }

    void write(List<Addition> additions) throws RocksDBException {
        write(additions, false);
    }

    private synchronized void write(List<Addition> additions, boolean onlyEndedNames) throws RocksDBException {
        requireUsable();
        if (writeUnfinished) throw new IllegalStateException("an earlier write to the index failed");
        writeUnfinished = true;
        if (lastStored.isDone()) await(lastStored);
        for (Addition addition : additions) {
            int count = addition.outcomes().length + SealNames.countIn(addition.operations());
            if (recent.getLast().room() < count) seal(count);
            if (onlyEndedNames) addEndedNamesIn(addition, recent.getLast());
            else add(addition, recent.getLast());
        }
        writeUnfinished = false;
        renewFilterIfDue();
    }

    boolean lacksEndedNames() {
        return !stored.hasEndedNames();
    }

    /// See [meridian.client.core.port.GatewayStore#addEndedNames].
    synchronized void addEndedNames(List<Addition> batches, boolean areLast) throws RocksDBException {
        write(batches, true);
        if (!areLast) return;
        flush();
        await(lastStored);
        stored.markEndedNames();
    }

    /// Starts to make all that has been written durable.
    synchronized void flush() throws RocksDBException {
        if (!writeUnfinished && !summary.equals(sealed)) seal(0);
    }

    /// Writes a consistent copy into a new folder, by hard links where it can.
    void copyTo(Path folder) throws RocksDBException {
        requireUsable();
        flush();
        await(lastStored);
        stored.copyTo(folder);
    }

    /// Keeps what it can. The rest is fetched again, as after a crash.
    @Override
    public void close() {
        closing = true;
        if (builder != null) Threads.join(builder);
        try {
            flush();
        } catch (RocksDBException | RuntimeException _) {
            // The write that met this failure has reported it.
        }
        lastStored.handle((_, _) -> true).join();
        IdFilter last = filter;
        if (last != null) last.close();
        lookahead.close();
        heap.close();
        stored.close();
    }

    private void requireUsable() {
        if (closing) throw new IllegalStateException("the index is closed");
        if (damage != null) throw damage;
    }

    private void add(Addition addition, RecentIds run) throws RocksDBException {
        int first = run.count();
        var operation = new OperationCursor(summary.bank(), addition.operations());
        for (int i = 0; operation.next(); i++) {
            long high = operation.idHigh();
            long low = operation.idLow();
            long hash = IdHash.of(salt, high, low);
            // Only a bank that signs batches by hand repeats an id, and its first outcome stands.
            if (!addition.allNew() && isKnown(run, hash, high, low)) continue;
            long fingerprint = forWriting.fingerprint(addition.operations(), operation.start(), operation.end());
            int outcomeAndIndex =
                    IdRecords.outcomeAndIndex(addition.outcomes()[i], operation.kind(), addition.firstIndex() + i);
            run.add(
                    hash,
                    high,
                    low,
                    fingerprint,
                    outcomeAndIndex,
                    addition.marker().height());
            if (!addition.allNew()) run.publish();
            if (SealNames.countIn(operation) > 0)
                addNames(
                        operation,
                        addition.outcomes()[i] == Outcome.APPLIED.code(),
                        run,
                        fingerprint,
                        outcomeAndIndex,
                        addition.marker().height());
        }
        added(run, first, addition.marker());
    }

    private void addEndedNamesIn(Addition batch, RecentIds run) throws RocksDBException {
        int first = run.count();
        var operation = new OperationCursor(summary.bank(), batch.operations());
        for (int i = 0; operation.next(); i++) {
            byte outcome = batch.outcomes()[i];
            boolean hasPaid = operation.kind() == Kind.TRANSFER && outcome == Outcome.APPLIED.code();
            if (hasPaid || SealNames.countIn(operation) == 0) continue;
            long fingerprint = forWriting.fingerprint(batch.operations(), operation.start(), operation.end());
            int outcomeAndIndex = IdRecords.outcomeAndIndex(outcome, operation.kind(), batch.firstIndex() + i);
            addNames(
                    operation,
                    false,
                    run,
                    fingerprint,
                    outcomeAndIndex,
                    batch.marker().height());
        }
        added(run, first, summary.marker());
    }

    private void added(RecentIds run, int first, Marker reached) {
        run.publish();
        IdFilter current = filter;
        if (current != null) current.addAll(run.hashesFrom(first));
        summary = summary.with(run.idsBefore() + run.count(), reached);
    }

    /// The first transfer that applies with a name keeps it, and so does the first payment that ends unpaid with it.
    private void addNames(
            OperationCursor named, boolean isPaid, RecentIds run, long fingerprint, int outcomeAndIndex, long height)
            throws RocksDBException {
        for (int name = SealNames.countIn(named); name-- > 0; ) {
            long low = SealNames.idLow(named, name, isPaid);
            long hash = IdHash.of(salt, SealNames.ID_HIGH, low);
            run.publish();
            if (!isKnown(run, hash, SealNames.ID_HIGH, low))
                run.add(hash, SealNames.ID_HIGH, low, fingerprint, outcomeAndIndex, height);
        }
        run.publish();
    }

    /// The filter does not have the ids of the addition that is being made.
    private boolean isKnown(RecentIds run, long hash, long high, long low) throws RocksDBException {
        return run.find(hash, high, low) != RecentIds.ABSENT
                || (mayHold(hash) && (loadRecent(forWriting, hash, high, low) || stored.load(forWriting, high, low)));
    }

    private boolean needsRocksOften() {
        IdFilter current = filter;
        return current == null || current.isCrowded(summary.ids() - leftOutOfFilter);
    }

    private void want(long high, long low) {
        if (mayHold(IdHash.of(salt, high, low))) lookahead.want(high, low);
    }

    private boolean mayHold(long hash) {
        IdFilter current = filter;
        return current == null || current.mayHold(hash);
    }

    private boolean loadRecent(IdRecords records, long hash, long high, long low) {
        for (RecentIds run : recent) {
            int number = run.find(hash, high, low);
            if (number == RecentIds.ABSENT) continue;
            records.record(run, number);
            return true;
        }
        return false;
    }

    /// Sends the newest run on its way to RocksDB, and waits if two are on theirs already.
    private void seal(int neededRoom) throws RocksDBException {
        await(lastButOneStored);
        RecentIds run = recent.getLast();
        IndexSummary withRun = summary;
        int capacity = Math.clamp((neededRoom > 0 ? 8L : 2L) * run.count(), LEAST_RUN_IDS, MOST_RUN_IDS);
        recent.add(new RecentIds(withRun.ids(), claimRoom(capacity, Math.max(LEAST_RUN_IDS, neededRoom))));
        if (withRun.equals(sealed)) {
            recent.remove(run);
            return;
        }
        sealed = withRun;
        lastButOneStored = lastStored;
        lastStored = lastStored.thenRunAsync(() -> store(run, withRun), storing);
    }

    /// A run keeps its room until it is sealed, so it takes only a part of what is free.
    private int claimRoom(int wanted, int least) {
        newestRun.release();
        int ids = wanted;
        while (ids > least && !heap.hasRoomFor(2 * RecentIds.BYTES_OF_AN_ID * ids)) ids /= 2;
        ids = Math.max(ids, least);
        newestRun.resize(RecentIds.BYTES_OF_AN_ID * ids);
        return ids;
    }

    private void store(RecentIds run, IndexSummary withRun) {
        try {
            stored.write(run, withRun, forStoring);
            recent.remove(run);
        } catch (RocksDBException e) {
            throw new CompletionException(e);
        }
    }

    private static void await(CompletableFuture<Void> storing) throws RocksDBException {
        try {
            storing.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof RocksDBException cause) throw cause;
            throw e;
        }
    }

    private synchronized void renewFilterIfDue() {
        if (building) return;
        sweeper.releaseLogBefore(storedIds());
        IdFilter current = filter;
        long inFilter = summary.ids() - leftOutOfFilter;
        boolean needsNew = current == null
                || current.isOutgrown(inFilter, memory)
                || inFilter > 2 * summary().heldIds();
        if (!needsNew && !saved.isDue(storedIds())) return;
        if (builder != null) Threads.join(builder);
        building = true;
        builder = Thread.ofPlatform().name("id-filter").daemon().start(() -> {
            try {
                if (needsNew) replaceFilter(current);
                saveFilterIfDue();
                synchronized (this) {
                    building = false;
                }
            } catch (RocksDBException | MalformedException e) {
                damage = new DamagedIndexException(String.valueOf(e.getMessage()), e);
            } catch (DamagedIndexException e) {
                damage = e;
            }
        });
    }

    private void replaceFilter(@Nullable IdFilter old) throws RocksDBException {
        saved.outdate();
        Loaded loaded = old == null ? saved.read(memory) : null;
        long leftOut = loaded == null ? sweeper.forgotten().ids() : loaded.leftOut();
        IdFilter next = loaded == null ? IdFilter.sizedFor(summary.ids() - leftOut, memory, old) : loaded.filter();
        IdFilter unused = next;
        try {
            long found = stored.fill(next, loaded == null ? 0 : loaded.ids(), () -> !closing);
            if (closing) return;
            adopt(next, stored.fillSince(found, next));
            leftOutOfFilter = leftOut;
            unused = old;
        } finally {
            if (unused != null) unused.close();
        }
    }

    private void saveFilterIfDue() {
        IdFilter current = filter;
        long ids = storedIds();
        if (current != null && !closing && saved.isDue(ids)) saved.write(current, ids, leftOutOfFilter, () -> !closing);
    }

    /// RocksDB and the filter both have at least so many of the first ids.
    private long storedIds() {
        return recent.getFirst().idsBefore();
    }

    /// Completes a filter that has the first `found` ids, while writing waits.
    private synchronized void adopt(IdFilter next, long found) throws RocksDBException {
        List<RecentIds> runs = List.copyOf(recent);
        long idsBefore = runs.getFirst().idsBefore();
        if (stored.fillSince(found, next) < idsBefore) throw new DamagedIndexException("it has lost ids", null);
        runs.forEach(run -> next.addAll(run.hashesFrom(0)));
        filter = next;
    }
}
