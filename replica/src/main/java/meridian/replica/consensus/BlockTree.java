package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Commit;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// The epoch's blocks that are not yet executed, and the last few that are, for members that ask. It puts blocks
/// together from headers and pooled batches, and notes what is missing.
final class BlockTree {
    /// A node that is further behind than this leaves the blocks to its catch-up.
    static final int MAX_DEPTH = 512;

    private static final int FEW_BLOCKS = 8;
    private static final long FAR_MILLIS = 2000;
    private static final int KEPT_BELOW_CERTIFIED = 48;

    /// Batches are sought for this many blocks past the first that lacks one.
    private static final int SOUGHT_BLOCKS = 24;

    private final BatchPool pool;
    private final Fetcher fetcher;
    private final Map<Hash, Link> links = new LinkedHashMap<>();
    private Executed root;
    private long certifiedHeight;
    private long certifiedMillis;

    BlockTree(BatchPool pool, Fetcher fetcher, Executed root, long certifiedHeight) {
        this.pool = pool;
        this.fetcher = fetcher;
        this.root = root;
        this.certifiedHeight = certifiedHeight;
    }

    Executed root() {
        return root;
    }

    /// The highest height that is known to be certified, which may be above what this node has.
    long certifiedHeight() {
        return certifiedHeight;
    }

    /// Under overload blocks are few and large, so time counts too.
    boolean isFarBehind() {
        long blocks = certifiedHeight - root.height();
        return blocks > MAX_DEPTH / 2 || (blocks > FEW_BLOCKS && certifiedMillis - root.timeMillis() > FAR_MILLIS);
    }

    @Nullable
    Link get(Hash hash) {
        return links.get(hash);
    }

    Link add(Hash hash, BlockHeader header) {
        fetcher.found(hash);
        return links.computeIfAbsent(hash, _ -> new Link(hash, header));
    }

    Link add(Block block) {
        Link link = add(block.hash(), block.header());
        link.block = block;
        return link;
    }

    /// Gives a batch with a valid signature to the blocks that were found to lack it.
    void supply(Batch batch) {
        Hash wantedBy = fetcher.blockWanting(batch.hash());
        Link link = wantedBy == null ? null : links.get(wantedBy);
        if (link == null || link.block != null) return;
        fetcher.found(batch.hash());
        if (link.fetchedBytes > Limits.BLOCK_BYTES) return;
        if (link.fetched.put(batch.hash(), batch) == null) link.fetchedBytes += batch.sizeBytes();
    }

    void executed(Executed next) {
        Link link = links.get(next.block());
        boolean asForeseen = link != null
                && next.heads().equals(link.heads)
                && link.header.acts().isEmpty();
        if (!asForeseen) links.values().forEach(other -> other.heads = null);
        root = next;
    }

    void certified(Commit commit) {
        certifiedHeight = Math.max(certifiedHeight, commit.height());
        certifiedMillis = Math.max(certifiedMillis, commit.timeMillis());
        long floor = Math.max(Math.min(certifiedHeight, root.height()), certifiedHeight - MAX_DEPTH);
        links.values().removeIf(link -> link.height() <= floor - KEPT_BELOW_CERTIFIED);
    }

    /// Drops what a replaced leader sent and nobody here backed. Anything that turns out to matter is fetched again.
    void dropUnbackedBefore(long view) {
        links.values().removeIf(link -> !link.kept && link.header.view() < view - 1);
    }

    @Nullable
    BlockHeader header(Hash hash) {
        Link link = links.get(hash);
        return link == null ? null : link.header;
    }

    /// A view's first block is admitted only on top of what its opening names, so a quorum vouches for its parent.
    static boolean beginsView(BlockHeader header) {
        return header.version() > 1 && header.descent().beginsView();
    }

    /// The way to a block that a quorum backed, or that this node has. Whatever it lacks is asked for.
    Path pathTo(Hash target, long height) {
        return pathTo(target, height, true);
    }

    /// The way to a block that only its proposer has signed.
    Path pathToProposed(Link target) {
        return pathTo(target.hash, target.height(), false);
    }

    private Path pathTo(Hash target, long height, boolean vouched) {
        List<Link> headers = headersTo(target, height, vouched);
        if (headers == null) return new Path(root, List.of(), false);
        var whole = new ArrayList<Link>(headers.size());
        long timeMillis = root.timeMillis();
        long bytes = 0;
        int pastGap = 0;
        for (Link link : headers) {
            if (link.header.timeMillis() < timeMillis || bytes > 2L * Voter.MAX_UNCERTIFIED_BYTES) break;
            if (assemble(link) && pastGap == 0) whole.add(link);
            else if (isForgottenByOthers(link) || ++pastGap > SOUGHT_BLOCKS) break;
            timeMillis = link.header.timeMillis();
            bytes += link.block == null ? Limits.BLOCK_BYTES : link.sizeBytes();
        }
        return new Path(root, whole, whole.size() == headers.size());
    }

    private @Nullable List<Link> headersTo(Hash target, long targetHeight, boolean targetVouched) {
        if (targetHeight < root.height() || isFarBehind()) return null;
        var headers = new ArrayList<Link>();
        Hash hash = target;
        boolean vouched = targetVouched;
        for (long height = targetHeight; height > root.height(); height--) {
            Link link = links.get(hash);
            if (link == null) fetcher.wantBlock(hash, height, vouched, Lender.ANCESTORS);
            if (link == null || link.height() != height) return null;
            headers.add(link);
            vouched |= beginsView(link.header);
            hash = link.header.parent();
        }
        return hash.equals(root.block()) ? headers.reversed() : null;
    }

    /// Such a block comes from catch-up, and asking members for its batches would only waste everyone's time.
    private boolean isForgottenByOthers(Link link) {
        return link.height() <= certifiedHeight - KEPT_BELOW_CERTIFIED;
    }

    /// Goes on from where it last stopped, because it runs for each batch that arrives.
    private boolean assemble(Link link) {
        if (link.block != null) return true;
        List<Hash> hashes = link.header.batches();
        while (link.gathered.size() < hashes.size() && link.gatheredBytes <= Limits.BLOCK_BYTES) {
            Batch batch = find(link, hashes.get(link.gathered.size()));
            if (batch == null) {
                seek(link, hashes.subList(link.gathered.size(), hashes.size()));
                return false;
            }
            link.gathered.add(batch);
            link.gatheredBytes += batch.sizeBytes();
        }
        if (link.gatheredBytes > Limits.BLOCK_BYTES) return false;
        link.block = new Block(link.header, link.gathered);
        link.gathered.clear();
        link.fetched.clear();
        return true;
    }

    private void seek(Link link, List<Hash> hashes) {
        if (isForgottenByOthers(link) || !fetcher.awaitBatches(link)) return;
        for (Hash hash : hashes) {
            if (find(link, hash) == null) fetcher.wantBatch(link.hash, hash);
        }
    }

    private @Nullable Batch find(Link link, Hash hash) {
        Pooled pooled = pool.get(hash);
        return pooled != null ? pooled.batch() : link.fetched.get(hash);
    }

    /// The batches of this block and its ancestors that have no certificate yet.
    InFlight inFlight(Hash tip) {
        var inFlight = new InFlight(root.heads().byBank().size());
        for (Link link : uncertified(tip)) {
            if (link.block != null) link.block.batches().forEach(inFlight::add);
        }
        return inFlight;
    }

    /// The size of [#inFlight], without a look at each batch.
    long uncertifiedBytes(Hash tip) {
        return uncertified(tip).stream().mapToLong(Link::sizeBytes).sum();
    }

    private List<Link> uncertified(Hash tip) {
        var found = new ArrayList<Link>();
        for (Link link = links.get(tip); link != null && link.height() > certifiedHeight; ) {
            found.add(link);
            link = links.get(link.header.parent());
        }
        return found;
    }
}
