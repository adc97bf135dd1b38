package meridian.cli.evidence;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.replica.archive.Archive;
import meridian.replica.audit.Alarm;
import meridian.replica.audit.Auditor;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.BlockStore;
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
    private final @Nullable AuditCheckpoint checkpoint;
    private final Auditor auditor;
    private final Progress progress = new Progress();
    private long savedHeight;
    private long savedNanos = System.nanoTime();

    AuditRun(
            BlockStore store, Archive archive, Ledger ledger, Parallel parallel, @Nullable AuditCheckpoint checkpoint) {
        this.store = store;
        this.archive = archive;
        this.ledger = ledger;
        this.parallel = parallel;
        this.checkpoint = checkpoint;
        this.auditor = new Auditor(ledger, store.epochs(), parallel);
        this.savedHeight = ledger.height();
    }

    /// @throws CommandFailure at the first height that is wrong or cannot be read
    void toTheEnd() {
        List<HeightRange> ranges = store.holdings().ranges();
        if (ranges.isEmpty()) throw new CommandFailure("the data folder holds no blocks");
        long last = ranges.getLast().last();
        requireSameHistory(last);
        // Only a height that a certificate vouches for can be a checkpoint.
        auditTo(store.newestHeight());
        save();
        auditTo(last);
        if (auditor.certifiedHeight() < last) {
            Terminal.note("No stored certificate vouches for the heights above " + auditor.certifiedHeight());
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
            Optional<Alarm> alarm = auditor.check(recordsFrom(auditor.soundHeight() + 1, last));
            if (alarm.isPresent()) throw new CommandFailure(alarm.get().describe());
            progress.report(() -> "Audited " + auditor.soundHeight() + " of " + last + " heights");
            if (System.nanoTime() - savedNanos > BETWEEN_CHECKPOINTS.toNanos()) save();
        }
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

    private void save() {
        if (checkpoint == null || savedHeight == ledger.height()) return;
        archive.chain().anchor(ledger.height()).ifPresent(anchor -> {
            checkpoint.save(ledger, anchor);
            savedHeight = ledger.height();
            savedNanos = System.nanoTime();
        });
    }
}
