package meridian.replica.archive;

import static java.lang.System.Logger.Level.ERROR;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import meridian.protocol.crypto.Hash;
import meridian.replica.port.Disk;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.SealedHeights;
import org.jspecify.annotations.Nullable;

/// Which segments a node has sealed, and where each is. They never overlap. The entries lie on disk, in one file for
/// each *page* of heights, and only each page's [Summary] stays in memory. Any thread. A change is durable when it
/// returns.
final class Catalogue implements SealedHeights {
    /// Some hours of a busy ledger. No segment reaches into a second page.
    static final long PAGE_HEIGHTS = 1 << 22;

    private static final System.Logger LOG = System.getLogger(Catalogue.class.getName());
    private static final String DRAFT = "writing";
    private static final String SUFFIX = ".page";
    private static final int CACHED_PAGES = 4;

    private final Disk disk;
    /// Pages go by their first height.
    private final NavigableMap<Long, Summary> pages = new ConcurrentSkipListMap<>();

    private final SequencedMap<Long, List<Entry>> cache = new LinkedHashMap<>();
    private final AtomicLong damagedSegments = new AtomicLong();
    private final AtomicLong damagedPages = new AtomicLong();
    private volatile Summary total;

    Catalogue(Disk disk) {
        this.disk = disk;
        // A killed process may have left a page that a power loss can take back, and older copies go on its word.
        disk.sync();
        for (String name : disk.list()) {
            if (!name.matches("[0-7][0-9a-f]{15}\\" + SUFFIX)) continue;
            long page = HexFormat.fromHexDigitsToLong(name, 0, 16);
            try (Disk.File file = disk.open(name)) {
                Summary summary = Checked.read(file, 0, Summary::read);
                if (summary == null) noteDamaged(page);
                else pages.put(page, summary);
            }
        }
        total = Summary.sum(pages.values());
    }

    static HeightRange pageOf(long height) {
        long first = height - height % PAGE_HEIGHTS;
        return new HeightRange(first, first + PAGE_HEIGHTS - 1);
    }

    Summary total() {
        return total;
    }

    Summary summaryOf(long page) {
        return pages.getOrDefault(page, Summary.NONE);
    }

    /// In ascending order.
    List<Long> pages(Predicate<Summary> wanted) {
        return pages.keySet().stream()
                .filter(page -> wanted.test(summaryOf(page)))
                .toList();
    }

    /// How many pages have been lost since the start. Their segments are still there, and can be listed again.
    long damagedPages() {
        return damagedPages.get();
    }

    /// The sound segment that holds a height.
    Optional<Entry> find(long height) {
        if (!total.covers(new HeightRange(height, height))) return Optional.empty();
        return entriesOf(pageOf(height).first()).stream()
                .filter(entry -> entry.segment().heights().contains(height) && !entry.isDamaged())
                .findFirst();
    }

    /// The first wanted entry that ends at this height or later. It reads only the pages that `mayHaveOne`.
    Optional<Entry> next(long height, Predicate<Summary> mayHaveOne, Predicate<Entry> wanted) {
        for (var page : pages.tailMap(pageOf(height).first(), true).entrySet()) {
            if (!mayHaveOne.test(page.getValue())) continue;
            for (Entry entry : entriesOf(page.getKey())) {
                if (entry.segment().last() >= height && wanted.test(entry)) return Optional.of(entry);
            }
        }
        return Optional.empty();
    }

    /// In the order of their heights.
    synchronized List<Entry> entriesOf(long page) {
        if (!pages.containsKey(page)) return List.of();
        List<Entry> entries = cache.get(page);
        if (entries == null) entries = load(page);
        if (entries != null) return cached(page, entries);
        noteDamaged(page);
        save(page, List.of());
        return List.of();
    }

    /// Adds those entries of one page whose heights are free, or are just those of a damaged segment. Returns how
    /// many.
    synchronized int add(long page, List<Entry> offered) {
        var entries = new ArrayList<>(entriesOf(page));
        int added = 0;
        for (Entry entry : offered) {
            HeightRange heights = entry.segment().heights();
            entries.removeIf(held -> held.isDamaged()
                    && !entry.isStored()
                    && held.segment().heights().equals(heights));
            if (entries.stream().anyMatch(held -> held.segment().heights().overlaps(heights))) continue;
            entries.add(entry);
            added++;
        }
        entries.sort(Comparator.comparingLong(entry -> entry.segment().first()));
        if (added > 0) save(page, entries);
        return added;
    }

    /// Changes an entry, unless another loop has changed it first.
    synchronized boolean replace(Entry old, Entry changed) {
        long page = pageOf(old.segment().first()).first();
        var entries = new ArrayList<>(entriesOf(page));
        int index = entries.indexOf(old);
        if (index < 0) return false;
        entries.set(index, changed);
        save(page, entries);
        return true;
    }

    /// The heights must lie in one page.
    List<Entry> overlapping(HeightRange heights) {
        return entriesOf(pageOf(heights.first()).first()).stream()
                .filter(held -> held.segment().heights().overlaps(heights))
                .toList();
    }

    /// Returns those that it removed.
    synchronized List<Entry> remove(long page, Predicate<Entry> unwanted) {
        List<Entry> entries = entriesOf(page);
        List<Entry> removed = entries.stream().filter(unwanted).toList();
        if (!removed.isEmpty())
            save(page, entries.stream().filter(unwanted.negate()).toList());
        return removed;
    }

    /// Says whether that is news.
    boolean markDamaged(Entry entry) {
        if (entry.isDamaged() || !replace(entry, entry.withDamage(true))) return false;
        damagedSegments.incrementAndGet();
        LOG.log(
                ERROR,
                "blocks {0,number,#} to {1,number,#} are damaged {2}",
                entry.segment().first(),
                entry.segment().last(),
                entry.isStored() ? "or missing in the object store" : "on disk");
        return true;
    }

    @Override
    public List<HeightRange> ranges() {
        return total.sound();
    }

    @Override
    public long localBytes() {
        return total.localBytes();
    }

    @Override
    public long damageCount() {
        return damagedSegments.get() + damagedPages.get();
    }

    @Override
    public Optional<Hash> historyBefore(long height) {
        return find(height).map(Entry::segment).filter(s -> s.first() == height).map(SealedSegment::historyBefore);
    }

    @Override
    public Optional<Hash> historyAfter(long height) {
        return find(height).map(Entry::segment).filter(s -> s.last() == height).map(SealedSegment::historyAfter);
    }

    private @Nullable List<Entry> load(long page) {
        try (Disk.File file = disk.open(nameOf(page))) {
            int offset = Checked.encode(summaryOf(page)).length;
            return Checked.read(file, offset, in -> in.list(Integer.MAX_VALUE, Entry::read));
        }
    }

    private void save(long page, List<Entry> entries) {
        if (entries.isEmpty()) {
            disk.delete(nameOf(page));
            disk.sync();
            pages.remove(page);
            cache.remove(page);
        } else {
            Summary summary = Summary.sum(entries.stream().map(Summary::of).toList());
            write(nameOf(page), Checked.encode(summary), Checked.encode(out -> out.list(entries)));
            pages.put(page, summary);
            cached(page, List.copyOf(entries));
        }
        total = Summary.sum(pages.values());
    }

    private void write(String name, byte[] summary, byte[] entries) {
        disk.delete(DRAFT);
        try (Disk.File file = disk.open(DRAFT)) {
            file.write(0, ByteBuffer.wrap(summary));
            file.write(summary.length, ByteBuffer.wrap(entries));
            file.sync();
        }
        disk.rename(DRAFT, name);
        disk.sync();
    }

    private List<Entry> cached(long page, List<Entry> entries) {
        cache.putLast(page, entries);
        if (cache.size() > CACHED_PAGES) cache.pollFirstEntry();
        return entries;
    }

    private void noteDamaged(long page) {
        LOG.log(ERROR, "the list of sealed blocks from height {0,number,#} on is damaged on disk", page);
        damagedPages.incrementAndGet();
    }

    private static String nameOf(long page) {
        return HexFormat.of().toHexDigits(page) + SUFFIX;
    }
}
