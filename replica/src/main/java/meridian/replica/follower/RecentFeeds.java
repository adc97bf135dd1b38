package meridian.replica.follower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import meridian.protocol.message.Finding;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.FeedEntries;
import meridian.protocol.proof.FeedHead;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// The last seconds of the feeds that banks are following here, by bank. A block is split once, however many follow,
/// and not at all while none does. It holds nothing that the block log lacks. Confined to its loop, but for [#offer].
public final class RecentFeeds {
    /// How long a bank counts as following after a question, and how long a section is kept.
    static final Duration MEMORY = Duration.ofSeconds(10);

    /// Over two seconds of all feeds at 200,000 transfers a second.
    static final long MAX_BYTES = 64L << 20;

    private static final int BYTES_BESIDE_A_SECTION = 200;

    private record Kept(OfBank feed, FeedHead before, FeedSection section, long splitNanos) {
        long bytes() {
            return (long) section.packed().size() + BYTES_BESIDE_A_SECTION;
        }
    }

    private static final class OfBank {
        final ArrayDeque<Kept> sections = new ArrayDeque<>();
        long askedNanos;

        @Nullable
        Writer gathered;
    }

    private final Loop loop;
    private final long maxBytes;
    private final Queue<StoredBlock> offered = new ConcurrentLinkedQueue<>();
    private final @Nullable OfBank[] banks = new OfBank[Roster.MAX_BANKS];
    private final Queue<Kept> oldestFirst = new ArrayDeque<>();
    private long bytes;
    private long askedNanos;
    private volatile boolean isFollowed;

    public RecentFeeds(Loop loop, long maxBytes) {
        this.loop = loop;
        this.maxBytes = maxBytes;
    }

    /// Takes the chain's next certified blocks, on any thread. A page that is asked for afterwards has them.
    public void offer(List<StoredBlock> blocks) {
        if (!isFollowed) return;
        offered.addAll(blocks);
        loop.post(this::takeOffered);
    }

    /// The whole feed from a height to its end in this state. Empty if some of it is not kept, or it is over a page.
    public Optional<FeedPage> page(long fromHeight, BankProof state) {
        OfBank feed = follow(state.bank());
        takeOffered();
        var newestFirst = new ArrayList<FeedSection>();
        FeedHead start = state.state().feed();
        long size = 0;
        for (Kept kept : feed.sections.reversed()) {
            if (kept.section.height() > start.height()) continue;
            if (start.height() < fromHeight || kept.section.height() < start.height()) break;
            size += kept.section.packed().size();
            if (size > Finding.Chain.PAGE_BYTES || newestFirst.size() == FeedPage.MAX_SECTIONS) break;
            newestFirst.add(kept.section);
            start = kept.before;
        }
        if (start.height() >= fromHeight) return Optional.empty();
        return Optional.of(new FeedPage(state.bank(), start, newestFirst.reversed(), new FeedPage.InState(state)));
    }

    private OfBank follow(int bank) {
        OfBank feed = banks[bank];
        if (feed == null) banks[bank] = feed = new OfBank();
        feed.askedNanos = askedNanos = loop.nanoTime();
        isFollowed = true;
        return feed;
    }

    private void takeOffered() {
        long now = loop.nanoTime();
        for (StoredBlock next; (next = offered.poll()) != null; ) {
            split(next, now);
            while (!oldestFirst.isEmpty() && (bytes > maxBytes || isOld(oldestFirst.element().splitNanos, now)))
                bytes -= oldestFirst.remove().feed.sections.removeFirst().bytes();
        }
        if (isOld(askedNanos, now) && oldestFirst.isEmpty()) isFollowed = false;
    }

    private void split(StoredBlock stored, long now) {
        BlockFeeds.list(stored.block().batches(), stored.results(), new FeedEntries.Sink() {
            @Override
            public boolean wants(int bank) {
                OfBank feed = banks[bank];
                return feed != null && !isOld(feed.askedNanos, now);
            }

            @Override
            public void entry(int bank, byte[] entry, int length) {
                OfBank feed = banks[bank];
                if (feed == null) return;
                if (feed.gathered == null) feed.gathered = new Writer();
                feed.gathered.raw(entry, 0, length);
            }
        });
        for (FeedResults.Extended extended : stored.results().feeds().extended()) {
            OfBank feed = banks[extended.bank()];
            if (feed == null || feed.gathered == null) continue;
            var section = new FeedSection(stored.height(), new Bytes(feed.gathered.toBytes()));
            var kept = new Kept(feed, extended.before(), section, now);
            feed.gathered = null;
            feed.sections.add(kept);
            oldestFirst.add(kept);
            bytes += kept.bytes();
        }
    }

    private static boolean isOld(long nanos, long now) {
        return now - nanos > MEMORY.toNanos();
    }
}
