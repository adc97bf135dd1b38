package meridian.replica.archive;

import java.util.Objects;
import java.util.stream.Stream;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.Loop;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.proof.EpochChain;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.DiskLoop;
import meridian.replica.storage.RepairableFolder;
import meridian.replica.storage.StorageSettings;
import org.jspecify.annotations.Nullable;

/// Moves a node's blocks on as they age: from the log into sealed segments, from those to the object store, or away
/// altogether. Each copy is read back before the one before it is dropped.
///
/// Sealing has a loop of its own, and so has all that may wait for the store. While the store fails, sealed segments
/// gather on the node's disk. Made and ticked on the storage loop.
public final class Upkeep {
    /// Sealing takes at most a quarter of a core while it keeps up.
    private static final int RESTS_AT_EASE = 3;

    /// What the node allows just now.
    ///
    /// @param snapshotHeight that of its oldest snapshot. A restart replays the later blocks from the log
    /// @param prunedHeight it needs no blocks up to this one
    /// @param seals false for a watcher, which keeps only a tail
    /// @param isMember whether banks wait for this node's CPU
    /// @param isAtPeak whether the ledger needs all of a member's CPU
    public record Terms(long snapshotHeight, long prunedHeight, boolean seals, boolean isMember, boolean isAtPeak) {}

    /// Who signs the store's copy of the catalogue.
    public record Owner(String name, SigningDomain domain, Signer identity, FormerKeys formerKeys) {}

    private final Platform platform;
    private final Archive archive;
    private final Segments segments;
    private final BlockStore store;
    private final BlockLog log;
    private final Loop clock;
    private final StorageSettings settings;
    private final long scanBytesPerSecond;
    private final Sealer sealer;
    private final Chore sealing;
    private final Chore keeping;
    private final StoreHealth writes;
    private final StoreHealth scans;
    private final Inventory inventory;
    private final @Nullable StoredCatalogue list;
    private final @Nullable Reclaimer reclaimer;
    private final Growth growth = new Growth();
    /// Belongs to the loop that keeps.
    private @Nullable Custody custody;

    private volatile Terms terms = new Terms(0, 0, true, false, false);
    private volatile EpochChain epochs;
    private volatile boolean hasBacklog;
    private volatile boolean hasAskedTheStore;
    private volatile boolean countsWhatTheStoreHad;
    private volatile long pledgeableHeight;
    private volatile ArchiveStatus status = ArchiveStatus.UNKNOWN;

    /// @param scanBytesPerSecond the least pace of the scan for damage
    public Upkeep(
            Platform platform,
            BlockStore store,
            Archive archive,
            StorageSettings settings,
            Owner owner,
            long scanBytesPerSecond) {
        this.platform = platform;
        this.archive = archive;
        this.segments = archive.segments();
        this.store = store;
        this.log = store.log();
        this.clock = store.loop();
        this.settings = settings;
        this.scanBytesPerSecond = scanBytesPerSecond;
        this.sealer = new Sealer(log, segments, settings);
        this.sealing = new Chore(() -> new DiskLoop(platform, "sealing"), this::seal, this::rests);
        this.keeping = new Chore(() -> new DiskLoop(platform, "custody"), this::keep, () -> 0);
        this.writes = new StoreHealth(clock::nanoTime);
        this.scans = new StoreHealth(clock::nanoTime);
        Disk index = new RepairableFolder(platform.disk(), "sealed-index");
        this.inventory = new Inventory(segments, index);
        ObjectStore objects = segments.store();
        this.list = objects == null ? null : new StoredCatalogue(segments, objects, owner);
        this.reclaimer = list == null ? null : new Reclaimer(segments, list, inventory, log, index);
        this.epochs = store.epochs();
    }

    /// Also refreshes the holdings.
    public void tick(Terms now) {
        terms = now;
        epochs = store.epochs();
        boolean isChecked = reclaimer == null || !now.seals || reclaimer.hasChecked(epochs);
        Summary sealed = segments.catalogue().total();
        log.prune(
                heights -> heights.last() <= now.prunedHeight
                        || (isChecked && heights.last() <= now.snapshotHeight && sealed.covers(heights)),
                settings.tailBytes());
        // A watcher has sealed segments only from another node's backup, and drops them.
        if (now.seals || sealed.recordBytes() > 0) sealing.wake();
        if (now.seals && (segments.store() != null || sealed.recordBytes() > 0)) keeping.wake();
        status = statusOf(sealed);
        boolean hadAsked = hasAskedTheStore;
        long seenBefore = inventory.seenHeight();
        store.publish();
        countsWhatTheStoreHad = hadAsked;
        boolean isOutOfReach = sealed.storedBytes() > 0 && scans.failure() != null;
        long seen = isOutOfReach || !isChecked ? 0 : Math.min(seenBefore, inventory.seenHeight());
        pledgeableHeight = Math.min(store.holdings().completeHeight(), seen);
    }

    /// For an archive, the height up to which it holds every block, has seen the sealed ones, and can reach them. Any
    /// thread.
    public long pledgeableHeight() {
        return pledgeableHeight;
    }

    /// Whether to fetch missing blocks from peers: not before the store has been asked for them, and not while
    /// sealing is behind, when they would only fill the disk. Any thread.
    public boolean hasRoomForOldBlocks() {
        return (segments.store() == null || !terms.seals || countsWhatTheStoreHad) && !hasBacklog;
    }

    /// Whether missing blocks are best fetched from the top down, since stored ones count as soon as they join those.
    /// Any thread.
    public boolean awaitsBlocksAbove() {
        return reclaimer != null && reclaimer.awaitsBlocksAbove();
    }

    /// Any thread.
    public ArchiveStatus status() {
        return status;
    }

    private boolean seal() {
        Terms now = terms;
        if (now.prunedHeight > 0) segments.prune(now.prunedHeight);
        if (!now.seals) return false;
        boolean waits = now.isMember && now.isAtPeak && hasRoomToWait();
        boolean worked = !waits && sealer.step(now.snapshotHeight);
        hasBacklog = (waits || worked) && sealer.hasBacklog(now.snapshotHeight);
        return worked;
    }

    /// The log may take half of the room that there would be without it.
    private boolean hasRoomToWait() {
        return platform.disk().freeBytes() - settings.reserveBytes() > log.sizeBytes();
    }

    private int rests() {
        if (!hasBacklog) return RESTS_AT_EASE;
        return terms.isMember ? 1 : 0;
    }

    private boolean keep() {
        if (custody == null) {
            custody = new Custody(
                    segments,
                    list,
                    reclaimer,
                    settings.retention() == StorageSettings.Retention.ARCHIVE ? inventory : null,
                    new DamageScan(
                            segments,
                            new RepairableFolder(platform.disk(), "sealed-index"),
                            scanBytesPerSecond,
                            clock.nanoTime()),
                    writes,
                    scans);
        }
        boolean worked = custody.step(epochs, terms.prunedHeight, clock.nanoTime());
        archive.reads().follow(scans);
        hasAskedTheStore = true;
        return worked;
    }

    private ArchiveStatus statusOf(Summary sealed) {
        long packedBytes = sealed.localBytes() + sealed.storedBytes();
        double kept = packedBytes == 0 ? 1 : (double) packedBytes / sealed.recordBytes();
        String failure = Stream.of(writes.failure(), scans.failure(), archive.readFailure())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        boolean isUploading = segments.store() != null && writes.failure() == null;
        boolean isPruning = terms.prunedHeight > 0 && packedBytes == 0;
        return new ArchiveStatus(
                log.sizeBytes(),
                sealed.localBytes(),
                sealed.storedBytes(),
                Math.max(0, platform.disk().freeBytes() - settings.reserveBytes()),
                Math.round(kept * growth.perSecond(log.appendedBytes(), clock.nanoTime())),
                !terms.seals || isUploading || isPruning,
                failure);
    }
}
