package meridian.replica.archive;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Committee;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.wire.Reader;
import meridian.replica.port.Disk;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;

/// Has the [Catalogue] hold every height of the node's own chain that its [StoredCatalogue] lists, and no stored
/// segment of another branch. Confined to one loop, but for [#hasChecked] and [#awaitsBlocksAbove].
final class Reclaimer {
    private static final System.Logger LOG = System.getLogger(Reclaimer.class.getName());
    private static final String CHECKED = "checked";
    private static final Duration RETRY = Duration.ofSeconds(30);

    private final Segments segments;
    private final Catalogue catalogue;
    private final StoredCatalogue list;
    private final Inventory inventory;
    private final BlockLog log;
    private final Disk disk;

    /// The epoch that began with the last restart ceremony against which the catalogue was checked, or 0.
    private volatile long checkedEpoch;

    private volatile boolean awaitsBlocksAbove;
    private boolean hasMetAnotherBranch;
    private long doneAtNews = -1;
    private boolean isUnfinished;
    private List<Long> triedWith = List.of();
    private long triedNanos;

    /// @param disk where it notes what it has checked
    Reclaimer(Segments segments, StoredCatalogue list, Inventory inventory, BlockLog log, Disk disk) {
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.list = list;
        this.inventory = inventory;
        this.log = log;
        this.disk = disk;
        if (!disk.list().contains(CHECKED)) return;
        try (Disk.File file = disk.open(CHECKED)) {
            checkedEpoch = requireNonNullElse(Checked.read(file, 0, Reader::u64), 0L);
        }
    }

    /// Whether no restart ceremony is known that the stored segments have yet to be checked against.
    boolean hasChecked(EpochChain epochs) {
        return checkedEpoch == restartEpoch(epochs);
    }

    /// Whether listed segments are left out until the blocks above them show which branch they are of.
    boolean awaitsBlocksAbove() {
        return awaitsBlocksAbove;
    }

    /// Does nothing unless something has happened that may change the outcome.
    ///
    /// @param prunedHeight the node needs no blocks up to this one
    void step(EpochChain epochs, long prunedHeight, long nowNanos) throws ObjectStoreException {
        if (!hasChecked(epochs)) withdrawUnproven(epochs);
        long news = catalogue.damageCount() + list.surprises();
        var knowledge = new ArrayList<>(List.of(epochs.epoch()));
        log.ranges().forEach(range -> knowledge.add(range.first()));
        boolean isWorthRetrying =
                isUnfinished && (!knowledge.equals(triedWith) || nowNanos - triedNanos > RETRY.toNanos());
        if (news == doneAtNews && !isWorthRetrying) return;
        doneAtNews = -1;
        if (!takeListed(epochs, prunedHeight)) {
            hasMetAnotherBranch = true;
            withdrawUnproven(epochs);
            takeListed(epochs, prunedHeight);
        }
        doneAtNews = news;
        triedWith = knowledge;
        triedNanos = nowNanos;
    }

    /// They stay in the list, and come back once they join the chain.
    private void withdrawUnproven(EpochChain epochs) throws ObjectStoreException {
        doneAtNews = -1;
        var chain = new KeptChain(log, segments, epochs, hasMetAnotherBranch);
        for (long page : catalogue.pages(_ -> true).reversed()) {
            var unproven = new HashSet<Entry>();
            for (Entry entry : catalogue.entriesOf(page).reversed()) {
                if (entry.isStored() && !chain.hasAllOf(entry.segment())) unproven.add(entry);
            }
            if (!unproven.isEmpty()) awaitsBlocksAbove = true;
            list.withdraw(page, unproven);
        }
        try (Disk.File file = disk.open(CHECKED)) {
            file.write(0, ByteBuffer.wrap(Checked.encode(out -> out.u64(restartEpoch(epochs)))));
        }
        checkedEpoch = restartEpoch(epochs);
    }

    /// Gives up, and returns false, at the first sign of another branch.
    private boolean takeListed(EpochChain epochs, long prunedHeight) throws ObjectStoreException {
        var chain = new KeptChain(log, segments, epochs, hasMetAnotherBranch);
        boolean isSuspicious = hasMetAnotherBranch || restartEpoch(epochs) > 0;
        boolean lacksAny = false;
        boolean doubtsAny = false;
        for (long page : list.pages().reversed()) {
            if (!isWanted(
                    new HeightRange(Math.max(1, page), Catalogue.pageOf(page).last()), prunedHeight)) continue;
            List<SealedSegment> wanted = list.listedIn(page).stream()
                    .filter(segment -> isWanted(segment.heights(), prunedHeight))
                    .sorted(Comparator.comparingLong(SealedSegment::last).reversed())
                    .toList();
            if (!isSuspicious && wanted.stream().anyMatch(segment -> KeptChain.contradicts(log, segment))) return false;
            takeFree(page, wanted, chain);
            for (SealedSegment segment : wanted) {
                if (!isWanted(segment.heights(), prunedHeight) || isEntered(segment)) continue;
                HeightRange kept = chain.partOf(segment);
                if (kept.first() <= kept.last()) takePart(page, segment, kept);
                doubtsAny |= !kept.equals(segment.heights()) && isMissingAnyOf(segment);
                lacksAny |= isWanted(segment.heights(), prunedHeight);
            }
        }
        if (doubtsAny && !awaitsBlocksAbove)
            LOG.log(WARNING, "segments in the object store may be of an abandoned branch, and wait until they join");
        awaitsBlocksAbove = doubtsAny;
        isUnfinished = lacksAny;
        return true;
    }

    private boolean isWanted(HeightRange heights, long prunedHeight) {
        return heights.last() > prunedHeight && !catalogue.total().covers(heights);
    }

    private boolean isMissingAnyOf(SealedSegment segment) {
        return segment.heights().without(catalogue.ranges()).stream()
                .anyMatch(unsealed -> !unsealed.without(log.ranges()).isEmpty());
    }

    private boolean isEntered(SealedSegment segment) {
        return catalogue.overlapping(segment.heights()).stream()
                .anyMatch(entry -> entry.isStored() && entry.segment().equals(segment));
    }

    /// The usual case, which reads no segment and writes the page once.
    private void takeFree(long page, List<SealedSegment> wanted, KeptChain chain) throws ObjectStoreException {
        var free = new ArrayList<Entry>();
        for (SealedSegment segment : wanted) {
            boolean isFree =
                    (free.isEmpty() || segment.last() < free.getLast().segment().first())
                            && catalogue.overlapping(segment.heights()).isEmpty();
            if (isFree && chain.hasAllOf(segment)) free.add(Entry.stored(segment));
        }
        if (free.isEmpty()) return;
        list.changed(page);
        inventory.doubtFrom(free.getLast().segment().first());
        LOG.log(INFO, "found {0,number,#} sealed segments in the object store", catalogue.add(page, free));
    }

    /// Entries never overlap, so where sound ones have some of its heights, the others are copied into new segments.
    private void takePart(long page, SealedSegment segment, HeightRange kept) throws ObjectStoreException {
        Entry listed = Entry.stored(segment);
        if (catalogue.total().covers(kept) || !segments.bytesOf(listed).isIntact(segment)) return;
        list.withdraw(
                page,
                Set.copyOf(catalogue.overlapping(kept).stream()
                        .filter(Entry::isDamaged)
                        .toList()));
        List<HeightRange> lacking = kept.without(catalogue.ranges());
        if (lacking.equals(List.of(segment.heights()))) catalogue.add(page, List.of(listed));
        else for (HeightRange heights : lacking) segments.copy(listed, heights);
    }

    private static long restartEpoch(EpochChain epochs) {
        Committee restarted = KeptChain.lastRestarted(epochs);
        return restarted == null ? 0 : restarted.epoch();
    }
}
