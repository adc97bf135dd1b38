package meridian.cli.evidence;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.protocol.proof.Anchor;
import meridian.protocol.wire.MalformedException;
import meridian.replica.archive.Archive;
import meridian.replica.audit.Alarm;
import meridian.replica.audit.Auditor;
import meridian.replica.follower.Checkpoint;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.RootSchedule;
import meridian.replica.storage.Anchors;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.HeightRange;
import org.jspecify.annotations.Nullable;

/// Takes a ledger through the stored blocks above its height.
final class AuditRun {
    private static final int GROUP_BYTES = 8 << 20;
    private static final int GROUP_FRAMES = 16;
    private static final Duration BETWEEN_CHECKPOINTS = Duration.ofMinutes(5);

    private final BlockStore store;
    private final Archive archive;
    private final Ledger ledger;
    private final Parallel parallel;
    private final @Nullable Checkpoint checkpoint;
    private final Auditor auditor;
    private final Progress progress = new Progress();
    private long savedHeight;
    private long savedNanos = System.nanoTime();

    AuditRun(BlockStore store, Archive archive, Ledger ledger, Parallel parallel, @Nullable Checkpoint checkpoint) {
        this.store = store;
        this.archive = archive;
        this.ledger = ledger;
        this.parallel = parallel;
        this.checkpoint = checkpoint;
        this.auditor = new Auditor(ledger, store.epochs(), parallel);
        this.savedHeight = ledger.height();
    }

    /// Says what is sound. Blocks above the last certificate are replayed too, but anyone could have made those.
    ///
    /// @param isWholeBackup whether a list shows that no file is lost
    /// @throws CommandFailure at the first height that is wrong or cannot be read
    String toTheEnd(boolean isWholeBackup) {
        List<HeightRange> ranges = store.holdings().ranges();
        if (ranges.isEmpty()) throw new CommandFailure("the data folder holds no blocks");
        long last = ranges.getLast().last();
        requireSameHistory(last);
        long certified = Anchors.newest(archive.blocks(), last)
                .map(certificate -> certificate.statement().height())
                .orElse(store.newestHeight());
        long reachable = ranges.stream()
                .filter(range -> range.contains(ledger.height() + 1))
                .mapToLong(HeightRange::last)
                .findFirst()
                .orElse(0);
        auditTo(lastRootedUpTo(Math.min(certified, reachable)));
        save();
        auditTo(certified);
        long sound = ledger.height();
        String verdict = "Heights 1 to %s are sound: %s operations in %s batches, leading to the state root %s."
                .formatted(
                        sound,
                        ledger.operationCount(),
                        ledger.batchCount(),
                        ledger.commit().stateRoot());
        auditTo(last);
        if (store.log().hasLostBlocksAbove(last) || (store.log().lacksNewestFile() && !isWholeBackup)) {
            throw new CommandFailure("height " + (last + 1) + " is damaged or lost, so the audit ends there");
        }
        if (sound == 0) throw new CommandFailure("no stored certificate vouches for the newest heights");
        if (sound < last) Terminal.note("No stored certificate vouches for the heights above " + sound);
        return verdict;
    }

    /// Only a state whose commit covers the balances can be checked when it is loaded. At least one in eight does.
    private long lastRootedUpTo(long last) {
        long height = last;
        while (height > ledger.height() && !isRooted(height)) height--;
        return height;
    }

    private boolean isRooted(long height) {
        try {
            ChainView chain = archive.chain();
            return chain.block(height)
                    .flatMap(stored -> chain.resultsAt(height - 1)
                            .map(parent -> RootSchedule.isRooted(
                                    stored.block(), parent.commit().timeMillis())))
                    .orElse(true);
        } catch (MalformedException _) {
            // The audit will name it.
            return true;
        }
    }

    /// Later blocks show it by following on. Without any, the last one must be compared.
    private void requireSameHistory(long last) {
        if (last < ledger.height()) {
            throw new CommandFailure(
                    "the data folder ends at height " + last + ", and the last audit reached " + ledger.height());
        }
        if (last > ledger.height()) return;
        if (archive.chain()
                .resultsAt(last)
                .filter(held -> held.commit().equals(ledger.commit()))
                .isEmpty()) {
            throw new CommandFailure("height " + last + " is not the one that was audited before");
        }
    }

    private void auditTo(long last) {
        while (auditor.soundHeight() < last) {
            long next = auditor.soundHeight() + 1;
            Optional<Alarm> alarm = auditor.check(recordsFrom(next, isSaveDue() ? next : last));
            if (alarm.isPresent()) throw new CommandFailure(alarm.get().describe());
            progress.report(() -> "Audited " + auditor.soundHeight() + " of " + last + " heights");
            if (isSaveDue()) save();
        }
    }

    private boolean isSaveDue() {
        return checkpoint != null && System.nanoTime() - savedNanos > BETWEEN_CHECKPOINTS.toNanos();
    }

    private List<byte[]> recordsFrom(long next, long last) {
        List<byte[]> records = archive.blocks().readAhead(next, GROUP_FRAMES, parallel).stream()
                .limit(last - next + 1)
                .toList();
        if (records.isEmpty()) records = store.log().read(next, last, GROUP_BYTES);
        if (!records.isEmpty()) return records;
        save();
        String failure = archive.readFailure();
        throw new CommandFailure(
                failure != null
                        ? "height " + next + " is out of reach, so the audit ends there: " + failure
                        : "height " + next + " is damaged or not held, so the audit ends there;"
                                + " watchers and nodes that prune keep only recent blocks");
    }

    /// Replaces the last checkpoint only with one that the next audit will accept.
    private void save() {
        if (checkpoint == null || savedHeight == ledger.height() || !ledger.isRooted()) return;
        archive.chain()
                .anchor(ledger.height())
                .filter(this::vouchesForTheLedger)
                .ifPresent(anchor -> {
                    checkpoint.save(ledger, anchor);
                    savedHeight = ledger.height();
                });
        savedNanos = System.nanoTime();
    }

    private boolean vouchesForTheLedger(Anchor anchor) {
        try {
            store.epochs().verify(anchor.certificate());
            return anchor.isLinked() && anchor.commit().equals(ledger.commit());
        } catch (MalformedException _) {
            return false;
        }
    }
}
