package meridian.replica.archive;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.HeightRange;

/// The copy of the [Catalogue] that a node keeps in the object store, signed with its identity key. A node that has
/// lost its disk gets all its stored segments back from it without reading one, and the store can slip in none of
/// its own. Confined to one loop.
final class StoredCatalogue {
    private static final System.Logger LOG = System.getLogger(StoredCatalogue.class.getName());
    private static final int VERSION = 1;

    private record Page(long first, List<SealedSegment> segments) implements Signable {
        @Override
        public String purpose() {
            return "archive-page/1";
        }

        static Page read(Reader in) {
            MalformedException.require(in.u8() == VERSION, "unknown version of a page");
            return new Page(in.u64(), in.list(Integer.MAX_VALUE, SealedSegment::read));
        }

        @Override
        public void write(Writer out) {
            out.u8(VERSION).u64(first).list(segments);
        }
    }

    private final Segments segments;
    private final Inventory inventory;
    private final Disowning disowning;
    private final Catalogue catalogue;
    private final ObjectStore store;
    private final String folder;
    private final SigningDomain domain;
    private final Signer identity;
    /// Each life writes every page once, which repairs the copy and follows a change of the key.
    private final Set<Long> written = new HashSet<>();

    /// Of each page's copy as it was last merged or written.
    private final Map<Long, Hash> known = new HashMap<>();

    private long mergedAtDamage = -1;

    StoredCatalogue(
            Segments segments,
            Inventory inventory,
            Disowning disowning,
            ObjectStore store,
            String node,
            SigningDomain domain,
            Signer identity) {
        this.segments = segments;
        this.inventory = inventory;
        this.disowning = disowning;
        this.catalogue = segments.catalogue();
        this.store = store;
        this.folder = segments.ledgerFolder() + "/pages/" + node;
        this.domain = domain;
        this.identity = identity;
    }

    /// Takes over what only the copy lists. It does nothing unless the node has started or lost a page since.
    void merge() throws ObjectStoreException {
        long damage = catalogue.damagedPages();
        if (mergedAtDamage == damage) return;
        known.clear();
        boolean disowns = disowning.isDue();
        for (String name : store.list(folder)) {
            if (!name.startsWith(folder + "/")) continue;
            String digits = name.substring(folder.length() + 1);
            if (!digits.matches("[0-7][0-9a-f]{15}")) continue;
            long first = HexFormat.fromHexDigitsToLong(digits);
            var whole =
                    new HeightRange(Math.max(1, first), Catalogue.pageOf(first).last());
            if (disowns) put(new Page(first, List.of()));
            else if (!catalogue.summaryOf(first).covers(whole)) merge(first);
        }
        if (disowns) disowning.done();
        mergedAtDamage = damage;
    }

    private void merge(long first) throws ObjectStoreException {
        byte[] bytes = store.get(nameOf(first), 0, Limits.MESSAGE_BYTES);
        if (bytes == null || FrameTable.hashOf(bytes).equals(known.get(first))) return;
        var free = new ArrayList<Entry>();
        int added = 0;
        for (SealedSegment segment : listedIn(first, bytes)) {
            Entry listed = Entry.stored(segment);
            List<Entry> rivals = catalogue.overlapping(listed);
            if (!rivals.isEmpty() && !givesWay(rivals, listed)) continue;
            inventory.doubtFrom(segment.first());
            if (rivals.isEmpty()) free.add(listed);
            else if (catalogue.displace(rivals, listed)) added++;
        }
        added += catalogue.add(first, free);
        if (added > 0) LOG.log(INFO, "found {0,number,#} sealed segments in the object store", added);
        known.put(first, FrameTable.hashOf(bytes));
    }

    /// Entries whose segments are not there, as those of an old or another node's disk may not be, must not push one
    /// that is there out of the list.
    private boolean givesWay(List<Entry> rivals, Entry listed) throws ObjectStoreException {
        for (Entry rival : rivals) {
            if (rival.withDamage(false).equals(listed) || (!rival.isDamaged() && segments.isThere(rival))) return false;
        }
        return segments.isThere(listed);
    }

    private List<SealedSegment> listedIn(long first, byte[] bytes) {
        try {
            var in = new Reader(bytes);
            Page page = Page.read(in);
            MalformedException.require(
                    page.first == first && domain.verify(identity.key(), page, in.whole(Signature::read)),
                    "this node's key did not sign it");
            return page.segments;
        } catch (MalformedException e) {
            LOG.log(WARNING, "passing over " + nameOf(first) + " in the object store: " + e.getMessage());
            return List.of();
        }
    }

    void changed(long page) {
        written.remove(page);
    }

    /// Writes the newest page whose copy may be out of date, and says whether there was one.
    boolean writeNext() throws ObjectStoreException {
        for (long page : catalogue.pages(summary -> summary.storedBytes() > 0).reversed()) {
            if (written.contains(page)) continue;
            write(page);
            return true;
        }
        return false;
    }

    private void write(long first) throws ObjectStoreException {
        // A listing may have left the copy out, or the store may be another than at the start.
        merge(first);
        List<SealedSegment> stored = catalogue.entriesOf(first).stream()
                .filter(Entry::isStored)
                .map(Entry::segment)
                .toList();
        // The copy must not be replaced by a page that has just lost its entries.
        if (mergedAtDamage != catalogue.damagedPages()) return;
        put(new Page(first, stored));
        written.add(first);
    }

    private void put(Page page) throws ObjectStoreException {
        long first = page.first();
        byte[] bytes = new Writer().put(page).put(domain.sign(identity, page)).toBytes();
        store.put(nameOf(first), bytes.length, () -> new ByteArrayInputStream(bytes));
        if (!Arrays.equals(bytes, store.get(nameOf(first), 0, bytes.length + 1))) {
            throw new ObjectStoreException(nameOf(first) + " did not come back as it was written");
        }
        known.put(first, FrameTable.hashOf(bytes));
    }

    private String nameOf(long page) {
        return folder + "/" + HexFormat.of().toHexDigits(page);
    }
}
