package meridian.protocol.proof;

import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;

/// The shape of the trees over the state's records. Leaves are hashed as in [Merkle]. Every node has four children,
/// those past the last leaf are zero, and the tree is no deeper than its leaves need.
public final class StateTree {
    public static final int ARITY = 4;
    public static final int ARITY_BITS = 2;

    private StateTree() {}

    /// The number of levels above the leaves.
    public static int depth(int leaves) {
        return leaves <= 1 ? 0 : Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1), ARITY_BITS);
    }

    /// The number of nodes at a level, where the leaves are level 0.
    public static int width(int leaves, int level) {
        return leaves == 0 ? 0 : (int) ((leaves - 1L) >> (level * ARITY_BITS)) + 1;
    }

    /// Asks the hasher for the node over four children that lie side by side.
    public static void nodeInto(BulkHasher hasher, byte[] children, int offset, byte[] target, int at) {
        hasher.add(Merkle.NODE, children, offset, ARITY * Hash.BYTES, target, at);
    }

    /// Whether the path, which has three siblings for each level, leads from the leaf to the root.
    public static boolean leads(TreePath path, Hash leaf, TreeRoot root) {
        int depth = depth(root.leaves());
        if (path.index() >= root.leaves() || path.siblings().size() != depth * (ARITY - 1)) return false;
        var siblings = path.siblings().iterator();
        var children = new byte[ARITY * Hash.BYTES];
        Hash node = leaf;
        for (int level = 0; level < depth; level++) {
            int own = (path.index() >> (level * ARITY_BITS)) % ARITY;
            for (int child = 0; child < ARITY; child++) {
                (child == own ? node : siblings.next()).copyTo(children, child * Hash.BYTES);
            }
            node = Merkle.hash(Merkle.NODE, children);
        }
        return node.equals(root.hash());
    }
}
