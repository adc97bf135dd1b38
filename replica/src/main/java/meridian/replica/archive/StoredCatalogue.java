package meridian.replica.archive;

import static java.lang.System.Logger.Level.WARNING;

import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// The list of its stored segments that a node keeps in the object store, signed with its identity key. A node that
/// has lost its disk gets them back from it, and the store can slip in none of its own.
///
/// The list only grows. A data folder may be old, another node's or empty, so what its [Catalogue] lacks is no reason
/// to forget a segment. Listed segments may therefore overlap, and [Reclaimer] chooses among them. Confined to one
/// loop.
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

    private final Catalogue catalogue;
    private final ObjectStore store;
    private final String folder;
    private final SigningDomain domain;
    private final Signer identity;
    private final FormerKeys formerKeys;
    private List<PublicKey> former;
    /// Each life writes every page once, which repairs the copy and follows a change of the key.
    private final Set<Long> written = new HashSet<>();

    /// Of each page's copy as it was last read or written.
    private final Map<Long, Hash> known = new HashMap<>();

    /// What only the copy lists of the pages that were written. It outlasts a store that lies for a moment.
    private final Map<Long, List<SealedSegment>> surplus = new HashMap<>();

    private long surprises;

    StoredCatalogue(Segments segments, ObjectStore store, Upkeep.Owner owner) {
        this.catalogue = segments.catalogue();
        this.store = store;
        this.folder = segments.ledgerFolder() + "/pages/" + owner.name();
        this.domain = owner.domain();
        this.identity = owner.identity();
        this.formerKeys = owner.formerKeys();
        this.former = formerKeys.list();
    }

    /// The pages that may have a copy.
    NavigableSet<Long> pages() throws ObjectStoreException {
        var pages = new TreeSet<>(known.keySet());
        for (String name : store.list(folder)) {
            if (!name.startsWith(folder + "/")) continue;
            String digits = name.substring(folder.length() + 1);
            if (digits.matches("[0-7][0-9a-f]{15}")) pages.add(HexFormat.fromHexDigitsToLong(digits));
        }
        return pages;
    }

    List<SealedSegment> listedIn(long page) throws ObjectStoreException {
        byte[] bytes = store.get(nameOf(page), 0, Limits.MESSAGE_BYTES);
        if (bytes != null) known.put(page, FrameTable.hashOf(bytes));
        return joined(bytes == null ? List.of() : signedIn(page, bytes), surplus.getOrDefault(page, List.of()));
    }

    /// How often a write has met segments that nobody had read of: a listing may have left their page out, or the
    /// store may be another than at the start.
    long surprises() {
        return surprises;
    }

    private List<SealedSegment> signedIn(long first, byte[] bytes) {
        try {
            var in = new Reader(bytes);
            Page page = Page.read(in);
            Signature signature = in.whole(Signature::read);
            boolean isOwn = Stream.concat(Stream.of(identity.key()), former.stream())
                    .anyMatch(key -> domain.verify(key, page, signature));
            MalformedException.require(page.first == first && isOwn, "this node's key did not sign it");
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
        if (!former.isEmpty() && signNextAgain()) return true;
        for (long page : catalogue.pages(summary -> summary.storedBytes() > 0).reversed()) {
            if (written.contains(page)) continue;
            write(page);
            return true;
        }
        return false;
    }

    /// The former keys are forgotten once no page needs them.
    private boolean signNextAgain() throws ObjectStoreException {
        for (long page : pages().reversed()) {
            if (written.contains(page)) continue;
            write(page);
            return true;
        }
        former.forEach(formerKeys::forget);
        former = List.of();
        return false;
    }

    /// Takes entries out of the catalogue, once the list is sure to have those that are stored.
    void withdraw(long page, Set<Entry> entries) throws ObjectStoreException {
        if (entries.isEmpty()) return;
        List<SealedSegment> listed = write(page);
        catalogue.remove(page, entries::contains);
        noteSurplus(page, listed);
    }

    private List<SealedSegment> write(long first) throws ObjectStoreException {
        Hash seen = known.get(first);
        List<SealedSegment> stored = storedIn(first);
        List<SealedSegment> listed = joined(stored, listedIn(first));
        if (listed.size() > stored.size() && (seen == null || !seen.equals(known.get(first)))) surprises++;
        noteSurplus(first, listed);
        put(new Page(first, listed));
        written.add(first);
        return listed;
    }

    private void noteSurplus(long page, List<SealedSegment> listed) {
        Set<SealedSegment> stored = Set.copyOf(storedIn(page));
        surplus.put(page, listed.stream().filter(one -> !stored.contains(one)).toList());
    }

    private List<SealedSegment> storedIn(long page) {
        return catalogue.entriesOf(page).stream()
                .filter(Entry::isStored)
                .map(Entry::segment)
                .toList();
    }

    private static List<SealedSegment> joined(List<SealedSegment> some, List<SealedSegment> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }

    private Signature signatureOf(Page page) throws ObjectStoreException {
        try {
            return domain.sign(identity, page);
        } catch (KeyUnavailableException e) {
            throw new ObjectStoreException("cannot sign " + nameOf(page.first()) + ": " + e.getMessage());
        }
    }

    private void put(Page page) throws ObjectStoreException {
        long first = page.first();
        byte[] bytes = new Writer().put(page).put(signatureOf(page)).toBytes();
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
