package meridian.protocol.chain;

import java.util.List;
import java.util.Objects;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A block as it is proposed, naming its batches by hash. Acts are changes of membership and governance, which
/// carry their own signatures and which only execution judges.
///
/// Version 1 has no [Descent], and gets no votes. It is the form of a ledger's older blocks, and of a restart
/// ceremony's block, which nobody proposes.
///
/// Version 3 differs from version 2 only in its number and its hash, and is for blocks with acts. No member of an
/// earlier release can have voted for one, so execution knows which acts were known when the block was certified.
public final class BlockHeader implements Writable {
    public static final int LATEST_VERSION = 3;

    private final int version;
    private final long epoch;
    private final long view;
    private final long height;
    private final Hash parent;
    private final long timeMillis;
    private final List<Hash> batches;
    private final List<Bytes> acts;
    private final @Nullable Descent descent;

    /// Computed on first use. Threads that race only repeat the work.
    private @Nullable Hash hash;

    public BlockHeader(
            long epoch,
            long view,
            long height,
            Hash parent,
            long timeMillis,
            List<Hash> batches,
            List<Bytes> acts,
            @Nullable Descent descent) {
        this(versionFor(acts, descent), epoch, view, height, parent, timeMillis, batches, acts, descent);
    }

    private BlockHeader(
            int version,
            long epoch,
            long view,
            long height,
            Hash parent,
            long timeMillis,
            List<Hash> batches,
            List<Bytes> acts,
            @Nullable Descent descent) {
        this.version = version;
        this.epoch = epoch;
        this.view = view;
        this.height = height;
        this.parent = parent;
        this.timeMillis = timeMillis;
        this.batches = List.copyOf(batches);
        this.acts = List.copyOf(acts);
        this.descent = descent;
    }

    /// A header of version 1.
    public BlockHeader(
            long epoch, long view, long height, Hash parent, long timeMillis, List<Hash> batches, List<Bytes> acts) {
        this(epoch, view, height, parent, timeMillis, batches, acts, null);
    }

    private static int versionFor(List<Bytes> acts, @Nullable Descent descent) {
        if (descent == null) return 1;
        return acts.isEmpty() ? 2 : LATEST_VERSION;
    }

    public long epoch() {
        return epoch;
    }

    public long view() {
        return view;
    }

    public long height() {
        return height;
    }

    public Rank rank() {
        return new Rank(view, height);
    }

    public Hash parent() {
        return parent;
    }

    public long timeMillis() {
        return timeMillis;
    }

    public List<Hash> batches() {
        return batches;
    }

    public List<Bytes> acts() {
        return acts;
    }

    public int actBytes() {
        return acts.stream().mapToInt(act -> act.array().length).sum();
    }

    /// The size of its batches' hashes and its acts, which is nearly all of a large header.
    public int listBytes() {
        return batches.size() * Hash.BYTES + actBytes();
    }

    public int version() {
        return version;
    }

    /// Whether this release would give the block another version. Such a block gets no NOTARIZE, though a view may
    /// inherit it.
    public boolean isOfEarlierRelease() {
        return version == 1 || version < versionFor(acts, descent);
    }

    /// Not in version 1.
    public Descent descent() {
        return Objects.requireNonNull(descent, "a header of version 1 has no descent");
    }

    /// Whether its parent was voted for under version 1. Such a block ends its epoch, so that no later epoch mixes the
    /// two versions.
    public boolean followsVersionOne() {
        Opening opening = descent == null ? null : descent.opening();
        Certificate<Vote> anchor = opening == null ? null : opening.notarization();
        return anchor != null && anchor.statement().version() == 1;
    }

    public Hash hash() {
        Hash known = hash;
        if (known == null) {
            known = descent == null ? Sha256.of("block/1", this) : compact().hash();
            hash = known;
        }
        return known;
    }

    /// Not in version 1.
    public CompactHeader compact() {
        Descent from = descent();
        Hash contents = Sha256.of(
                "block-contents/" + version, out -> out.list(batches).list(acts).optional(from.opening()));
        return new CompactHeader(
                epoch,
                view,
                height,
                parent,
                timeMillis,
                from.proposer(),
                from.successor(),
                from.ancestors().size(),
                from.ancestors().root(),
                from.lineage(),
                contents);
    }

    /// Not in version 1.
    public Vote vote(Vote.Kind kind) {
        return new Vote(kind, epoch, view, height, hash(), descent().lineage());
    }

    /// Another block in the same place.
    public BlockHeader with(long otherTimeMillis, List<Hash> otherBatches, List<Bytes> otherActs) {
        return new BlockHeader(epoch, view, height, parent, otherTimeMillis, otherBatches, otherActs, descent);
    }

    /// This header in its own version, for a coding that leaves out what follows from elsewhere.
    ///
    /// @param otherDescent null only in version 1
    public BlockHeader filled(Hash otherParent, List<Hash> otherBatches, @Nullable Descent otherDescent) {
        return new BlockHeader(version, epoch, view, height, otherParent, timeMillis, otherBatches, acts, otherDescent);
    }

    public static BlockHeader read(Reader in) {
        int version = in.version(LATEST_VERSION);
        return new BlockHeader(
                version,
                in.u64(),
                in.u64(),
                in.u64(),
                Hash.read(in),
                in.u64(),
                in.list(Limits.BLOCK_BATCHES, Hash::read),
                in.list(Limits.BLOCK_ACTS, BlockHeader::readAct),
                version == 1 ? null : Descent.read(in));
    }

    public static Bytes readAct(Reader in) {
        return new Bytes(in.bytes(Limits.ACT_BYTES));
    }

    @Override
    public void write(Writer out) {
        out.version(version).u64(epoch).u64(view).u64(height).put(parent).u64(timeMillis);
        out.list(batches).list(acts);
        if (descent != null) out.put(descent);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BlockHeader that && hash().equals(that.hash());
    }

    @Override
    public int hashCode() {
        return hash().hashCode();
    }

    @Override
    public String toString() {
        return "header " + height + " of view " + view + " in epoch " + epoch;
    }

    BlockHeader withBatches(List<Hash> hashes) {
        return filled(parent, hashes, descent);
    }
}
