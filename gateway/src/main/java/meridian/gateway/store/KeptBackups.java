package meridian.gateway.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Gap;
import meridian.client.store.SealedBackups.Run;
import meridian.client.table.Tables;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Backs up the waiting messages and the inbox's mark, and takes back what the store lacks of them.
/// Each opening of the store first has its [KeptIntake], and a backup goes only once a newer one that has all of it
/// has been read back. Its state belongs to its [BackupRound].
final class KeptBackups {
    /// For so long the backup of a gateway that is gone waits for its return.
    static final Duration ORPHANS_KEPT = Duration.ofDays(30);

    private static final Duration RENEWAL = Duration.ofMinutes(10);
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration SOON = Duration.ofSeconds(1);

    /// The end of a message is kept for so much longer than any backup that may have it.
    private static final Duration ENDS_KEPT = Duration.ofDays(1);

    /// While this stays the same, the store loses no message that has not ended.
    private record Holding(Tables opening, long discards) {}

    /// What it has taken in and backed up of one holding.
    private record Life(Holding holding, KeptIntake intake, Run run) {}

    private final SealedBackups backups;
    private final Gaps gaps;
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

    private @Nullable Life life;

    /// Whether the last look of that life has got through the list of backups.
    private boolean hasLooked;

    private final List<String> formerObjects = new ArrayList<>();

    /// When a message last needed a backup at once, or came back from one.
    private volatile long hurriedNanos = System.nanoTime() - RENEWAL.toNanos();

    private long storedNanos = System.nanoTime();

    /// @param hasStore false while the store has no file, which it then gets only if a backup has something for it
    /// @param scratch a folder of its own
    /// @param onRestored is run when messages may have come back
    /// @param nanos the running time
    KeptBackups(
            SealedBackups backups,
            FormerLetters former,
            Supplier<KeptRows> store,
            BooleanSupplier hasStore,
            Path scratch,
            Runnable onRestored,
            LongSupplier nanos) {
        gaps = new Gaps(nanos);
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

    /// Why the last step failed or a backup could not be read, or null.
    @Nullable
    String problem() {
        String failure = round.problem();
        return failure != null ? failure : gaps.problem();
    }

    void start(Duration interval) {
        var _ = restore();
        round.repeat(interval, this::keepUp);
    }

    /// Completes with whether the store has all that could be read of the backups.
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

    /// What it does at each interval.
    void keepUp() throws IOException, ObjectStoreException, InterruptedException {
        if (!hasLooked || gaps.isLookDue()) takeIn();
        if (hasStore.getAsBoolean() && (hasChanged.get() || (life != null && isOver(RENEWAL, storedNanos))))
            backUp(() -> {});
    }

    private void backUp(Runnable onceWhole) throws IOException, ObjectStoreException, InterruptedException {
        KeptRows rows = store.get();
        if (!hasLookedFor(rows)) takeIn();
        Life present = requireNonNull(life);
        KeptIntake intake = present.intake;
        DurableFiles.deleteTree(scratch);
        Path copy = scratch.resolve(UUID.randomUUID().toString());
        boolean isStored = false;
        try {
            hasChanged.set(false);
            isStored = !new KeptCopy(copy).write(rows) && !intake.hasOwnBackups() && formerObjects.isEmpty();
            if (isStored) return;
            // Otherwise it would replace a backup that has more.
            if (!holdingOf(rows).equals(present.holding))
                throw new IOException("the store has lost a message meanwhile");
            String name = backups.store(
                    copy, present.run, intake.line(), 0, (other, _, watched) -> intake.ends(other, watched));
            isStored = true;
            storedNanos = System.nanoTime();
            onceWhole.run();
            intake.made(name);
            backups.tidy(name);
            intake.leftOnly(name);
            for (; !formerObjects.isEmpty(); formerObjects.removeLast())
                former.store().delete(formerObjects.getLast());
        } finally {
            if (!isStored) hasChanged.set(true);
            DurableFiles.deleteTree(copy);
        }
    }

    private void takeInUnlessDone() throws IOException, ObjectStoreException {
        if (!hasStore.getAsBoolean() || !hasLookedFor(store.get()) || gaps.isLookDue()) takeIn();
    }

    private boolean hasLookedFor(KeptRows rows) {
        return hasLooked && life != null && life.holding.equals(holdingOf(rows));
    }

    private synchronized Holding holdingOf(KeptRows rows) {
        return new Holding(rows.tables(), discards);
    }

    private void takeIn() throws IOException, ObjectStoreException {
        hasLooked = false;
        List<String> objects = former.copyObjectsInto(store);
        formerObjects.clear();
        formerObjects.addAll(objects);
        gaps.looked(!hasStore.getAsBoolean() && backups.isEmpty() ? List.of() : takeFromBackups(!objects.isEmpty()));
        hasLooked = true;
    }

    private List<Gap> takeFromBackups(boolean hasFormerLetters) throws IOException, ObjectStoreException {
        KeptRows rows = store.get();
        Holding holding = holdingOf(rows);
        if (life == null || !life.holding.equals(holding))
            life = new Life(holding, new KeptIntake(rows, former.isSound()), Run.begin());
        KeptIntake intake = life.intake;
        List<Gap> unread;
        try {
            unread = intake.from(backups, scratch.resolve("fetched"), PATIENCE);
        } finally {
            // An earlier process may have left its last changes out of its backup.
            hasChanged.set(true);
            if (intake.foundLetters() || hasFormerLetters) {
                hurriedNanos = System.nanoTime();
                onRestored.run();
            }
        }
        long nowMs = System.currentTimeMillis();
        long lingeringMs = Math.min(intake.oldest().toMillis(), ORPHANS_KEPT.toMillis());
        rows.forget(nowMs - ENDS_KEPT.toMillis() - lingeringMs, nowMs - 2 * ORPHANS_KEPT.toMillis());
        if (!rows.tables().sync().join()) throw new IOException("cannot save the messages that were restored");
        return unread;
    }

    private static boolean isOver(Duration span, long sinceNanos) {
        return System.nanoTime() - sinceNanos >= span.toNanos();
    }
}
