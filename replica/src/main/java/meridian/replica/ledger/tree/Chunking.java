package meridian.replica.ledger.tree;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.proof.StateTree;

/// How a tree's records are cut into chunks: each chunk is the subtree under one node of `level`.
public record Chunking(int recordBytes, int records, int level) {
    /// A chunk then has 1,024 records, and lies in one page.
    public static final int MAX_LEVEL = Pages.PAGE_BITS / StateTree.ARITY_BITS;

    public Chunking {
        if (level < 0 || level > MAX_LEVEL) throw new IllegalArgumentException("no such chunk level: " + level);
        level = Math.min(level, StateTree.depth(records));
    }

    public int chunks() {
        return StateTree.width(records, level);
    }

    public int bytesIn(int chunk) {
        return recordsIn(chunk) * recordBytes;
    }

    /// The root of the chunk with these bytes, which must be as many as [#bytesIn] says.
    public Hash chunkRoot(byte[] bytes) {
        return RecordTree.rootOf(recordBytes, bytes, level);
    }

    /// The tree's root, given that of every chunk.
    public Hash root(List<Hash> chunkRoots) {
        if (chunkRoots.isEmpty()) return Hash.ZERO;
        var nodes = new byte[(chunkRoots.size() + StateTree.ARITY) * Hash.BYTES];
        for (int i = 0; i < chunkRoots.size(); i++) chunkRoots.get(i).copyTo(nodes, i * Hash.BYTES);
        var hasher = Sha256.bulk();
        for (int above = level + 1; above <= StateTree.depth(records); above++) {
            int width = StateTree.width(records, above);
            var parents = new byte[(width + StateTree.ARITY) * Hash.BYTES];
            for (int i = 0; i < width; i++) {
                StateTree.nodeInto(hasher, nodes, i * StateTree.ARITY * Hash.BYTES, parents, i * Hash.BYTES);
            }
            hasher.flush();
            nodes = parents;
        }
        return Hash.at(nodes, 0);
    }

    int chunkOf(int record) {
        return record >> (level * StateTree.ARITY_BITS);
    }

    int firstOf(int chunk) {
        return chunk << (level * StateTree.ARITY_BITS);
    }

    int recordsIn(int chunk) {
        return Math.min(firstOf(1), records - firstOf(chunk));
    }
}
