package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.table.Tables;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Backs up the waiting messages and the inbox's mark, and takes back what the store lacks of them.
///
/// It takes all from a backup of its own place, before it replaces that. From a twin's it never takes the mark. It
/// takes the twin's outgoing messages while its own store is new, since it may be standing in for that twin, and all of
/// them once the twin has been silent for an hour. Its state belongs to its [BackupRound].
final class KeptBackups {
    /// For so long the backup of a gateway that is gone waits for its return.
    static final Duration ORPHANS_KEPT = Duration.ofDays(30);

    private static final Duration RENEWAL = Duration.ofMinutes(10);
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration SOON = Duration.ofSeconds(1);

    /// By then no backup of this gateway has the message.
    private static final Duration ENDS_KEPT = Duration.ofDays(1);

    /// A twin may replace its backup while that is being fetched.
    private static final int MOST_ROUNDS = 3;

    private static final String NO_LONGER_NEW = "settled";

    /// While this stays the same, the store loses no message that has not ended.
    private record Holding(Tables opening, long discards) {}

    private final SealedBackups backups;
    private final FormerLetters former;
    private final Supplier<KeptRows> store;
    private final BooleanSupplier hasStore;
    private final Path scratch;
    private final Runnable onRestored;
    private final BackupRound round;
    private final AtomicBoolean hasChanged = new AtomicBoolean();
    private final AtomicBoolean isFollowUpDue = new AtomicBoolean();

    /// Shared by all who ask before it begins.
    private final AtomicReference<@Nullable CompletableFuture<Boolean>> urgent = new AtomicReference<>();

    /// Guarded by this.
    private long discards;

    /// The state of the store that has all of this gateway's backups in it.
    private @Nullable Holding complete;

    /// Of this place, and wholly in that opening.
    private final Set<String> takenIn = new HashSet<>();

    private final List<String> formerObjects = new ArrayList<>();

    /// When a message last needed a backup at once, or came back from one.
    private volatile long hurriedNanos = System.nanoTime() - RENEWAL.toNanos();

    private long storedNanos = System.nanoTime();
    private long lookedNanos = System.nanoTime();

    /// @param hasStore false while the store has no file, which it then gets only if a backup has something for it
    /// @param scratch a folder of its own
    /// @param onRestored is run when messages may have come back
    KeptBackups(
            SealedBackups backups,
            FormerLetters former,
            Supplier<KeptRows> store,
            BooleanSupplier hasStore,
            Path scratch,
            Runnable onRestored) {
        this.backups = backups;
        this.former = former;
        this.store = store;
        this.hasStore = hasStore;
        this.scratch = scratch;
        this.onRestored = onRestored;
        round = new BackupRound("the waiting messages of " + scratch.getParent());
    }

    BackupRound round() {
        return round;
    }

    void start(Duration interval) {
        var _ = restore();
        round.repeat(interval, this::keepUp);
    }

    /// Completes with whether the store has all that the backups have for it.
    CompletableFuture<Boolean> restore() {
        return round.soon(this::takeInUnlessDone);
    }

    /// Deletes a damaged message. No backup is replaced until all have been searched for a sound copy.
    void discard(Runnable deletion) {
        synchronized (this) {
            discards++;
            deletion.run();
        }
        round.after(SOON, this::takeInUnlessDone);
    }

    void changed() {
        hasChanged.set(true);
    }

    /// One that was backed up in a hurry is as a rule taken at once, and should then leave the backup store.
    void letterEnded() {
        changed();
        if (isOver(RENEWAL, hurriedNanos) || isFollowUpDue.getAndSet(true)) return;
        round.after(SOON, () -> {
            isFollowUpDue.set(false);
            keepUp();
        });
    }

    /// Completes with whether a backup has all messages that the store has now.
    ///
    /// @param isOfUse may block
    CompletableFuture<Boolean> backUpNow(BooleanSupplier isOfUse) {
        var mine = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlier = urgent.compareAndExchange(null, mine);
        if (earlier != null) return earlier.copy();
        round.execute(() -> {
            urgent.set(null);
            round.attempt(() -> {
                if (isOfUse.getAsBoolean())
                    backUp(() -> {
                        hurriedNanos = System.nanoTime();
                        mine.complete(true);
                    });
            });
            mine.complete(false);
        });
        return mine.copy();
    }

    void close() {
        backups.close();
        round.close();
    }

    private void keepUp() throws IOException, ObjectStoreException, InterruptedException {
        if (isOver(SealedBackups.UNUSED_AFTER, lookedNanos) || round.problem() != null) takeIn();
        if (hasStore.getAsBoolean() && (hasChanged.get() || (complete != null && isOver(RENEWAL, storedNanos))))
            backUp(() -> {});
    }

    private void backUp(Runnable onceWhole) throws IOException, ObjectStoreException, InterruptedException {
        KeptRows rows = store.get();
        takeInUnlessDone();
        DurableFiles.deleteTree(scratch);
        Path copy = scratch.resolve(UUID.randomUUID().toString());
        boolean isStored = false;
        try {
            hasChanged.set(false);
            isStored = !new KeptCopy(copy).write(rows) && takenIn.isEmpty() && formerObjects.isEmpty();
            if (isStored) return;
            // Otherwise it would replace a backup that has more.
            if (!holdingOf(rows).equals(complete)) throw new IOException("the store has lost a message meanwhile");
            String name = backups.store(copy, 0, 0, this::isEnded);
            isStored = true;
            storedNanos = System.nanoTime();
            onceWhole.run();
            takenIn.add(name);
            backups.tidy(name);
            takenIn.retainAll(Set.of(name));
            for (; !formerObjects.isEmpty(); formerObjects.removeLast())
                former.store().delete(formerObjects.getLast());
        } finally {
            if (!isStored) hasChanged.set(true);
            DurableFiles.deleteTree(copy);
        }
    }

    private boolean isEnded(Stored other, boolean isOfThisProcess) {
        return takenIn.contains(other.name()) || other.unused().compareTo(ORPHANS_KEPT) > 0;
    }

    private void takeInUnlessDone() throws IOException, ObjectStoreException {
        if (!hasStore.getAsBoolean() || !holdingOf(store.get()).equals(complete)) takeIn();
    }

    private synchronized Holding holdingOf(KeptRows rows) {
        return new Holding(rows.tables(), discards);
    }

    private void takeIn() throws IOException, ObjectStoreException {
        List<String> objects = former.copyObjectsInto(store);
        formerObjects.clear();
        formerObjects.addAll(objects);
        lookedNanos = System.nanoTime();
        if (!hasStore.getAsBoolean() && backups.list().isEmpty()) return;

        KeptRows rows = store.get();
        Holding before = holdingOf(rows);
        takenIn.clear();
        var intake = new Intake(rows, !rows.has(NO_LONGER_NEW));
        boolean hasSecrets = true;
        try {
            for (int tries = 0; tries < MOST_ROUNDS && (tries == 0 || intake.missedAny); tries++) {
                intake.missedAny = false;
                hasSecrets = backups.fetchEach(scratch.resolve("fetched"), intake::wants, intake, PATIENCE);
            }
        } finally {
            // An earlier process may have left its last changes out of its backup.
            hasChanged.set(true);
            if (intake.hasLetters || !objects.isEmpty()) {
                hurriedNanos = System.nanoTime();
                onRestored.run();
            }
        }
        long nowMs = System.currentTimeMillis();
        if (hasSecrets) rows.note(NO_LONGER_NEW, Long.MAX_VALUE);
        else lookedNanos -= SealedBackups.UNUSED_AFTER.toNanos();
        rows.forget(nowMs - ENDS_KEPT.toMillis(), nowMs - 2 * ORPHANS_KEPT.toMillis());
        if (!rows.tables().sync().join()) throw new IOException("cannot save the messages that were restored");
        complete = before;
    }

    private static boolean isOver(Duration span, long sinceNanos) {
        return System.nanoTime() - sinceNanos >= span.toNanos();
    }

    private final class Intake implements SealedBackups.Taker {
        private final KeptRows rows;
        private final boolean isNew;
        private final Set<String> tried = new HashSet<>();
        boolean missedAny;
        boolean hasLetters;

        Intake(KeptRows rows, boolean isNew) {
            this.rows = rows;
            this.isNew = isNew;
        }

        boolean wants(Stored backup) {
            if (tried.contains(backup.name())) return false;
            return backup.isOfThisPlace() || (isOrphan(backup) ? !rows.has(backup.name()) : isNew);
        }

        @Override
        public void take(Stored backup, Path folder, boolean isWhole) throws IOException {
            tried.add(backup.name());
            missedAny |= !isWhole;
            var copy = new KeptCopy(folder);
            boolean takesAll = backup.isOfThisPlace() || isOrphan(backup);
            // A sender repeats its message until it is taken, so this one may have been by now.
            hasLetters |= copy.readLettersInto(rows, item -> takesAll || item.side() != Spool.Side.FROM);
            if (backup.isOfThisPlace()) {
                // Once an inbox runs, its own mark is the one that holds.
                if (rows.mark() == null) copy.readMarkInto(rows);
                // One that lacks pieces may be under way.
                if (isWhole || isOrphan(backup)) takenIn.add(backup.name());
            } else if (isOrphan(backup)) {
                rows.note(backup.name(), System.currentTimeMillis());
            }
        }

        private static boolean isOrphan(Stored backup) {
            return backup.unused().compareTo(SealedBackups.UNUSED_AFTER) > 0;
        }
    }
}
