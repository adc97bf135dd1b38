package meridian.protocol.crypto;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The binary Merkle tree of RFC 6962: leaves are hashed behind a 0 byte, inner nodes behind a 1, and a node without
/// a sibling moves up unchanged. The root does not fix the number of leaves, so whatever is signed must state it.
public final class Merkle {
    public static final int MAX_PATH = 64;
    private static final byte LEAF = 0;
    public static final byte NODE = 1;

    private final List<byte[]> levels = new ArrayList<>();

    /// Builds the tree over leaf hashes that lie side by side, and keeps that array.
    public Merkle(byte[] leafHashes) {
        var hasher = Sha256.bulk();
        byte[] level = leafHashes;
        levels.add(level);
        while (level.length > Hash.BYTES) {
            level = parents(hasher, level);
            levels.add(level);
        }
    }

    private Merkle(Merkle original) {
        original.levels.forEach(level -> levels.add(level.clone()));
    }

    /// A tree with these leaves replaced. Only their paths are hashed, and this tree stays as it is.
    ///
    /// @param leafHashes the new ones, side by side
    public Merkle with(BitSet replaced, byte[] leafHashes) {
        var next = new Merkle(this);
        for (int leaf = replaced.nextSetBit(0), at = 0;
                leaf >= 0;
                leaf = replaced.nextSetBit(leaf + 1), at += Hash.BYTES)
            System.arraycopy(leafHashes, at, next.levels.getFirst(), leaf * Hash.BYTES, Hash.BYTES);
        var hasher = Sha256.bulk();
        BitSet changed = replaced;
        for (int level = 1; level < levels.size(); level++) {
            var parents = new BitSet(changed.length() / 2 + 1);
            for (int node = changed.nextSetBit(0); node >= 0; node = changed.nextSetBit((node | 1) + 1)) {
                parents.set(node / 2);
                hashParent(hasher, next.levels.get(level - 1), next.levels.get(level), node / 2);
            }
            hasher.flush();
            changed = parents;
        }
        return next;
    }

    public int leaves() {
        return levels.getFirst().length / Hash.BYTES;
    }

    public static Merkle of(List<Hash> leafHashes) {
        var packed = new byte[leafHashes.size() * Hash.BYTES];
        for (int i = 0; i < leafHashes.size(); i++) leafHashes.get(i).copyTo(packed, i * Hash.BYTES);
        return new Merkle(packed);
    }

    /// The root, which is zero for a tree with no leaves.
    public Hash root() {
        byte[] top = levels.getLast();
        return top.length == 0 ? Hash.ZERO : Hash.at(top, 0);
    }

    /// The siblings of a leaf, from the bottom up.
    public List<Hash> path(int index) {
        var path = new ArrayList<Hash>(levels.size());
        for (int level = 0; level < levels.size() - 1; level++) {
            int sibling = ((index >> level) ^ 1) * Hash.BYTES;
            if (sibling < levels.get(level).length) path.add(Hash.at(levels.get(level), sibling));
        }
        return path;
    }

    /// Whether the path leads from the leaf, at exactly this position in a tree of this size, to the root.
    public static boolean proves(Hash root, Hash leaf, long index, long size, List<Hash> path) {
        if (index < 0 || index >= size) return false;
        Hash node = leaf;
        int used = 0;
        for (long position = index, last = size - 1; last > 0; position >>= 1, last >>= 1) {
            if ((position ^ 1) > last) continue;
            if (used == path.size()) return false;
            Hash sibling = path.get(used++);
            node = (position & 1) == 0 ? parent(node, sibling) : parent(sibling, node);
        }
        return used == path.size() && node.equals(root);
    }

    public static Hash leaf(byte[] content) {
        return hash(LEAF, content);
    }

    /// The [#leaf] of each value's encoding, side by side.
    public static byte[] leavesOf(List<? extends Writable> values) {
        var hasher = Sha256.bulk();
        var leaves = new byte[values.size() * Hash.BYTES];
        var out = new Writer();
        for (int i = 0; i < values.size(); i++) {
            values.get(i).write(out.clear());
            leafInto(hasher, out.view().array(), 0, out.size(), leaves, i * Hash.BYTES);
        }
        hasher.flush();
        return leaves;
    }

    /// Asks the hasher for a [#leaf].
    public static void leafInto(BulkHasher hasher, byte[] content, int offset, int length, byte[] target, int at) {
        hasher.add(LEAF, content, offset, length, target, at);
    }

    public static Hash parent(Hash left, Hash right) {
        var pair = new byte[2 * Hash.BYTES];
        left.copyTo(pair, 0);
        right.copyTo(pair, Hash.BYTES);
        return hash(NODE, pair);
    }

    public static Hash hash(byte prefix, byte[] content) {
        MessageDigest digest = Sha256.digest();
        digest.update(prefix);
        return Hash.at(digest.digest(content), 0);
    }

    private static byte[] parents(BulkHasher hasher, byte[] level) {
        int nodes = level.length / Hash.BYTES;
        var parents = new byte[(nodes + 1) / 2 * Hash.BYTES];
        for (int parent = 0; 2 * parent < nodes; parent++) hashParent(hasher, level, parents, parent);
        hasher.flush();
        return parents;
    }

    private static void hashParent(BulkHasher hasher, byte[] level, byte[] parents, int parent) {
        int left = 2 * parent * Hash.BYTES;
        if (left + Hash.BYTES == level.length) System.arraycopy(level, left, parents, parent * Hash.BYTES, Hash.BYTES);
        else hasher.add(NODE, level, left, 2 * Hash.BYTES, parents, parent * Hash.BYTES);
    }
}
