package meridian.replica.archive;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Optional;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.proof.EpochChain;
import org.jspecify.annotations.Nullable;

/// Looks after segments once they are sealed: moves them to the object store, and scans them for damage. Each step
/// may wait for the store. Confined to one loop.
final class Custody {
    private static final System.Logger LOG = System.getLogger(Custody.class.getName());

    private final Segments segments;
    private final Catalogue catalogue;
    private final @Nullable StoredCatalogue copy;
    private final @Nullable Reclaimer reclaimer;
    private final DamageScan scan;
    private final @Nullable Inventory inventory;
    private final StoreHealth writes;
    private final StoreHealth scans;

    /// @param copy null if the node has no store, as `reclaimer` is
    /// @param inventory null if it pledges nothing
    Custody(
            Segments segments,
            @Nullable StoredCatalogue copy,
            @Nullable Reclaimer reclaimer,
            @Nullable Inventory inventory,
            DamageScan scan,
            StoreHealth writes,
            StoreHealth scans) {
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.copy = copy;
        this.reclaimer = reclaimer;
        this.scan = scan;
        this.inventory = inventory;
        this.writes = writes;
        this.scans = scans;
        if (copy == null) forgetStored();
    }

    private interface Task {
        boolean run() throws ObjectStoreException;
    }

    /// Says whether there was anything to do. A store that is full can still be scanned, so each fails by itself.
    ///
    /// @param prunedHeight the node needs no blocks up to this one
    boolean step(EpochChain epochs, long prunedHeight, long nowNanos) {
        boolean wrote = attempt(writes, () -> {
            if (reclaimer != null) reclaimer.step(epochs, prunedHeight, nowNanos);
            return write();
        });
        boolean scanned = attempt(scans, () -> (inventory != null && inventory.step()) || scan.step(nowNanos));
        return wrote || scanned;
    }

    private boolean write() throws ObjectStoreException {
        if (copy == null) return false;
        Optional<Entry> waiting = catalogue.next(0, page -> page.waitingCount() > 0, Entry::awaitsUpload);
        if (waiting.isPresent()) {
            segments.upload(waiting.get());
            copy.changed(Catalogue.pageOf(waiting.get().segment().first()).first());
        }
        boolean wrotePage = copy.writeNext();
        writes.succeeded();
        return wrotePage || waiting.isPresent();
    }

    private static boolean attempt(StoreHealth health, Task task) {
        if (health.isResting()) return false;
        try {
            boolean worked = task.run();
            if (worked) health.succeeded();
            return worked;
        } catch (ObjectStoreException e) {
            health.failed(e);
            return false;
        }
    }

    /// A node must not pledge what it cannot reach. The store's own copy brings them back if it is set again.
    private void forgetStored() {
        if (catalogue.total().storedBytes() == 0) return;
        LOG.log(WARNING, "old blocks were in an object store and none is set now, so they count as missing");
        for (long page : catalogue.pages(summary -> summary.storedBytes() > 0)) catalogue.remove(page, Entry::isStored);
    }
}
