package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// The epoch's blocks that are not yet executed, and the last few that are, for members that ask. It puts blocks
/// together from headers and pooled batches.
public final class BlockTree {
    /// A node that is further behind than this leaves the blocks to its catch-up.
    static final int MAX_DEPTH = 512;

    private static final int LARGEST_BLOCK_BYTES = Limits.BLOCK_BYTES + Limits.BLOCK_ACTS * Limits.ACT_BYTES;
    private static final int FEW_BLOCKS = 8;
    private static final int KEPT_BELOW_CERTIFIED = 48;
    /// Batches are sought for this many blocks from the first that lacks one.
    private static final int SOUGHT_BLOCKS = 24;

    private final BatchPool pool;
    private final long farBehindMillis;
    private final Map<Hash, Link> links = new LinkedHashMap<>();

    /// The batches that blocks were found to lack.
    private final Map<Hash, Link> awaited = new HashMap<>();

    /// The blocks that lay on the way to a vouched one in this view.
    private final Set<Link> needed = new HashSet<>();

    private Executed root;
    private long certifiedHeight;
    private long certifiedMillis;
    private boolean isAside;

    /// The root is certified.
    public BlockTree(BatchPool pool, Executed root, long farBehindMillis) {
        this.pool = pool;
        this.root = root;
        this.certifiedHeight = root.height();
        this.farBehindMillis = farBehindMillis;
    }

    public Executed root() {
        return root;
    }

    /// The highest height that is known to be certified, which may be above what this node has.
    public long certifiedHeight() {
        return certifiedHeight;
    }

    /// Whether this node hears no live traffic, and gets its blocks only once they are certified.
    public boolean isAside() {
        return isAside;
    }

    public void standAside(boolean aside) {
        isAside = aside;
    }

    /// Under overload blocks are few and large, so ledger time counts too.
    public boolean isFarBehind() {
        long blocks = certifiedHeight - root.height();
        return isAside
                || blocks > MAX_DEPTH / 2
                || (blocks > FEW_BLOCKS && certifiedMillis - root.timeMillis() > farBehindMillis);
    }

    public @Nullable Link get(Hash hash) {
        return links.get(hash);
    }

    @Nullable
    BlockHeader header(Hash hash) {
        Link link = links.get(hash);
        return link == null ? null : link.header;
    }

    /// Whether this very PROPOSE came with its block, and so has been checked.
    boolean hasPropose(Signed<Vote> propose) {
        Link link = links.get(propose.statement().block());
        return link != null && propose.signature().equals(link.signature);
    }

    Link add(BlockHeader header) {
        return links.computeIfAbsent(header.hash(), _ -> new Link(header));
    }

    Link add(Block block) {
        Link link = add(block.header());
        link.block = block;
        return link;
    }

    /// Gives a batch with a valid signature to the block that lacks it, even if the pool has no use for it.
    public void supply(Batch batch) {
        Link link = awaited.remove(batch.hash());
        if (link == null || link.isWhole() || link.suppliedBytes > Limits.BLOCK_BYTES) return;
        if (link.supplied.put(batch.hash(), batch) == null) link.suppliedBytes += batch.sizeBytes();
    }

    void executed(Executed next) {
        Link link = links.get(next.block());
        boolean asForeseen = link != null
                && link.heads != null
                && next.heads().agreeWith(link.heads)
                && link.header.acts().isEmpty();
        if (!asForeseen) links.values().forEach(other -> other.heads = null);
        root = next;
    }

    void certified(Commit commit) {
        certifiedHeight = Math.max(certifiedHeight, commit.height());
        certifiedMillis = Math.max(certifiedMillis, commit.timeMillis());
        long floor = Math.max(Math.min(certifiedHeight, root.height()), certifiedHeight - MAX_DEPTH);
        drop(link -> link.height() <= floor - KEPT_BELOW_CERTIFIED);
    }

    /// Drops what a replaced leader sent, unless this node has backed it, or has just needed it on the way to a block
    /// that is vouched for. Anything else that turns out to matter is fetched again.
    void enteredView(long next) {
        drop(link -> !link.kept && link.header.view() < next - 1 && !needed.contains(link));
        needed.clear();
    }

    private void drop(Predicate<Link> unwanted) {
        links.values().removeIf(unwanted);
        needed.removeIf(unwanted);
        awaited.values().removeIf(unwanted.or(link -> link.isWhole() || link.height() <= root.height()));
    }

    /// A view's first block is admitted only on top of what its opening names, so that opening vouches for its parent.
    public static boolean beginsView(BlockHeader header) {
        return header.version() > 1 && header.descent().beginsView();
    }

    /// The way to a block, by what has been put together so far.
    public Path pathTo(Hash target, long height) {
        return walk(target, height, false, Link::isWhole);
    }

    /// Puts together what it can of the way to a block.
    ///
    /// @param vouched whether a quorum has voted for the block, or an opening names it
    Path assemble(Hash target, long height, boolean vouched) {
        return walk(target, height, vouched, this::assemble);
    }

    private Path walk(Hash target, long targetHeight, boolean targetVouched, Predicate<Link> isWhole) {
        if (targetHeight < root.height() || isFarBehind()) return Path.unknown(root, null);
        var headers = new ArrayList<Link>();
        Hash hash = target;
        boolean vouched = targetVouched;
        for (long height = targetHeight; height > root.height(); height--) {
            Link link = links.get(hash);
            if (link == null) return Path.unknown(root, new Path.Gap(hash, height, vouched));
            if (link.height() != height) return Path.unknown(root, null);
            headers.add(link);
            if (vouched && !link.kept) needed.add(link);
            vouched |= beginsView(link.header);
            hash = link.header.parent();
        }
        return hash.equals(root.block()) ? climb(headers.reversed(), isWhole) : Path.unknown(root, null);
    }

    private Path climb(List<Link> headers, Predicate<Link> isWhole) {
        var whole = new ArrayList<Link>(headers.size());
        var lacking = new ArrayList<Link>(0);
        long timeMillis = root.timeMillis();
        long bytes = 0;
        for (Link link : headers) {
            if (link.header.timeMillis() < timeMillis || bytes > 2L * Limits.UNCERTIFIED_BYTES) break;
            if (!isWhole.test(link)) {
                // Such a block comes from catch-up, since the members have forgotten it.
                if (link.height() <= certifiedHeight - KEPT_BELOW_CERTIFIED || lacking.size() == SOUGHT_BLOCKS) break;
                lacking.add(link);
            } else if (lacking.isEmpty()) {
                whole.add(link);
            }
            timeMillis = link.header.timeMillis();
            bytes += link.isWhole() ? link.sizeBytes() : Limits.BLOCK_BYTES;
        }
        return new Path(root, whole, whole.size() == headers.size(), lacking, null);
    }

    /// Goes on from where it last stopped, because it runs for each batch that arrives.
    private boolean assemble(Link link) {
        if (link.isWhole()) return true;
        List<Hash> hashes = link.header.batches();
        while (link.gathered.size() < hashes.size() && link.gatheredBytes <= Limits.BLOCK_BYTES) {
            Hash next = hashes.get(link.gathered.size());
            Batch batch = find(link, next);
            if (batch == null) {
                if (!awaited.containsKey(next)) missing(link).forEach(hash -> awaited.putIfAbsent(hash, link));
                return false;
            }
            link.gathered.add(batch);
            link.gatheredBytes += batch.sizeBytes();
        }
        if (link.gatheredBytes > Limits.BLOCK_BYTES) return false;
        link.block = new Block(link.header, link.gathered);
        link.gathered.clear();
        link.supplied.clear();
        return true;
    }

    /// The batches that the block lacks here.
    public List<Hash> missing(Link link) {
        if (link.isWhole() || link.gatheredBytes > Limits.BLOCK_BYTES) return List.of();
        return link.header.batches().stream()
                .skip(link.gathered.size())
                .filter(hash -> find(link, hash) == null)
                .toList();
    }

    /// The block's batches that are here.
    public List<Batch> held(Link link) {
        if (link.block != null) return link.block.batches();
        return link.header.batches().stream()
                .flatMap(hash -> Stream.ofNullable(find(link, hash)))
                .toList();
    }

    private @Nullable Batch find(Link link, Hash hash) {
        Pooled pooled = pool.get(hash);
        return pooled != null ? pooled.batch() : link.supplied.get(hash);
    }

    /// Those of this block and its ancestors that are whole and have no certificate yet.
    public List<Block> uncertified(Hash tip) {
        var found = new ArrayList<Block>();
        for (Link link = links.get(tip);
                link != null && link.height() > certifiedHeight;
                link = links.get(link.header.parent())) {
            if (link.block != null) found.add(link.block);
        }
        return found;
    }

    /// Whether any block on top of this one is within the bytes that a voter backs without a certificate.
    public boolean hasRoomAbove(Hash tip) {
        return uncertifiedBytes(tip) + LARGEST_BLOCK_BYTES <= Limits.UNCERTIFIED_BYTES;
    }

    public long uncertifiedBytes(Hash tip) {
        return uncertified(tip).stream()
                .mapToLong(block -> block.sizeBytes() + block.header().actBytes())
                .sum();
    }
}
