package meridian.replica.catchup;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.FollowMessage.Pledge;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.replica.archive.ArchiveStatus;
import meridian.replica.archive.FormerKeys;
import meridian.replica.archive.Upkeep;
import meridian.replica.port.Disk;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.Scrubber;
import meridian.replica.storage.StorageSettings;
import meridian.replica.storage.StorageSettings.Retention;
import org.jspecify.annotations.Nullable;

/// Decides which old blocks this node keeps, seals, pledges and drops, and reads those that it keeps now and then,
/// so that damage is repaired before anyone needs them. On the catch-up loop, with disk work on the storage loop.
final class Keeper {
    private static final String ARCHIVE_MARKER = "archive";

    private final Context context;
    private final Signer identity;
    private final FormerKeys formerKeys;
    private final BlockStore store;
    private final StorageSettings settings;
    private final Pledges pledges;
    private final Challenges challenges;
    private final Scrubber scrubber;
    /// What applies unless the node is a watcher.
    private volatile Retention chosen = Retention.KEEP;

    /// The highest that [#archivedHeight] is known to have been.
    private final AtomicLong everArchivedHeight = new AtomicLong();

    /// Belongs to the storage loop. Only a node that is set to prune has one.
    private @Nullable ArchivedMark mark;

    private volatile boolean hasTicked;
    private volatile long archivedHeight;
    private volatile @Nullable Upkeep upkeep;
    private @Nullable Pledge own;

    Keeper(Context context, Signer identity, FormerKeys formerKeys, Challenges challenges) {
        this.challenges = challenges;
        this.context = context;
        this.identity = identity;
        this.formerKeys = formerKeys;
        this.store = context.follower().blocks();
        this.scrubber = new Scrubber(context.platform().random(), store.loop()::nanoTime);
        this.settings = context.settings().storage();
        this.pledges = new Pledges(context.follower().epochs().domain());
    }

    /// An archive marks its data folder before its first pledge, so that no later setting can make it break one.
    void start() {
        store.loop().post(() -> {
            Disk disk = context.platform().disk();
            if (settings.retention() == Retention.ARCHIVE && !context.follower().audits()) {
                disk.open(ARCHIVE_MARKER).close();
                disk.sync();
            }
            chosen = disk.list().contains(ARCHIVE_MARKER) ? Retention.ARCHIVE : settings.retention();
            if (chosen == Retention.PRUNE) {
                // Older releases kept no mark, and had dropped what lies below their first block.
                mark = new ArchivedMark(disk, firstHeld() - 1);
                everArchivedHeight.accumulateAndGet(mark.height(), Math::max);
            }
            var owner = new Upkeep.Owner(
                    context.self().name(), context.follower().epochs().domain(), identity, formerKeys);
            upkeep = new Upkeep(
                    context.platform(),
                    store,
                    context.follower().archive(),
                    settings.withRetention(chosen, settings.tailBytes()),
                    owner,
                    context.settings().replyBytes());
        });
    }

    /// The height below which a missing block is not worth fetching. Any thread.
    long lowestWanted() {
        if (retention() != Retention.PRUNE) return 1;
        long tailStart = Math.max(oldestSnapshotHeight() + 1, firstHeld());
        return context.follower().audits() ? tailStart : Math.min(tailStart, everArchivedHeight.get() + 1);
    }

    /// Not fixed at the start, when a node that joined after the genesis does not know its role yet.
    private Retention retention() {
        return context.follower().audits() ? Retention.PRUNE : chosen;
    }

    private long firstHeld() {
        List<HeightRange> held = store.holdings().ranges();
        return held.isEmpty() ? 1 : held.getFirst().first();
    }

    /// The height up to which enough archives have pledged. Any thread.
    long archivedHeight() {
        return archivedHeight;
    }

    @Nullable
    Pledge ownPledge() {
        Upkeep started = upkeep;
        if (started == null || retention() != Retention.ARCHIVE) return null;
        long height = started.pledgeableHeight();
        try {
            if (own == null || own.height() != height)
                own = pledges.sign(identity, context.self().name(), height);
            return own;
        } catch (KeyUnavailableException _) {
            return null;
        }
    }

    void onPledge(Peer.Node from, Pledge pledge) {
        Node archive = context.status().roster().node(from.name());
        if (archive != null && !context.follower().audits()) pledges.add(archive, pledge);
    }

    void tick() {
        Roster roster = context.status().roster();
        boolean prunes = chosen == Retention.PRUNE;
        if (prunes) roster.nodes().forEach(node -> challenges.askIfDue(node.peer(), pledges.heightOf(node)));
        archivedHeight = pledges.archivedHeight(roster, node -> !prunes || challenges.isPassedBy(node.peer()));
        everArchivedHeight.accumulateAndGet(archivedHeight, Math::max);
        hasTicked = true;
        // Whatever the archives hold, a restart needs the blocks after a snapshot, and so does a peer that fetches it.
        long droppable =
                Math.min(oldestSnapshotHeight(), context.follower().audits() ? Long.MAX_VALUE : archivedHeight);
        boolean keepsHistory = !context.follower().audits();
        var terms = new Upkeep.Terms(
                oldestSnapshotHeight(),
                retention() == Retention.PRUNE ? droppable : 0,
                keepsHistory,
                context.isMember(),
                context.status().isAtPeak());
        store.loop().post(() -> {
            if (keepsHistory && mark != null) mark.raiseTo(droppable);
            if (keepsHistory) scrubber.step(store.log(), context.settings().replyBytes() / 4);
            requireNonNull(upkeep).tick(terms);
        });
    }

    /// Any thread.
    boolean hasRoomForOldBlocks() {
        Upkeep started = upkeep;
        return started != null && (hasTicked || chosen != Retention.PRUNE) && started.hasRoomForOldBlocks();
    }

    /// Any thread.
    boolean awaitsBlocksAbove() {
        Upkeep started = upkeep;
        return started != null && started.awaitsBlocksAbove();
    }

    /// Any thread.
    ArchiveStatus status() {
        Upkeep started = upkeep;
        return started == null ? ArchiveStatus.UNKNOWN : started.status();
    }

    private long oldestSnapshotHeight() {
        return context.follower().snapshots().oldestHeight();
    }
}
