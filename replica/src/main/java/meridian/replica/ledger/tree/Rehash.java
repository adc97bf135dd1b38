package meridian.replica.ledger.tree;

import meridian.protocol.proof.StateTree;

/// The hashing of a tree's changed records, cut into parts that share no node and so need no locks.
public final class Rehash {
    /// A part is then about 0.3 ms of work. Less would not pay for waking a thread, and for the cache that it lacks.
    private static final int MIN_RECORDS_PER_PART = 512;

    private static final int MAX_PARTS = 256;
    /// The levels that [#finish] hashes alone: at most 85 nodes.
    private static final int TOP_LEVELS = 4;

    private final RecordTree tree;
    private final int[] nodes;
    private final int depth;
    private final int splitLevel;
    private final int[] starts;
    private final int[] ends;

    Rehash(RecordTree tree, int[] changed) {
        this.tree = tree;
        this.nodes = changed;
        this.depth = StateTree.depth(tree.size());
        this.splitLevel = Math.max(0, depth - TOP_LEVELS);
        int parts = Math.clamp(changed.length / MIN_RECORDS_PER_PART, 1, MAX_PARTS);
        this.starts = new int[parts + 1];
        this.ends = new int[parts];
        for (int part = 1; part <= parts; part++) {
            starts[part] = nextSubtree(Math.max(starts[part - 1], (int) ((long) changed.length * part / parts)));
        }
    }

    public int parts() {
        return ends.length;
    }

    /// Different parts may run on different threads at once.
    public void run(int part) {
        tree.hashRecords(nodes, starts[part], starts[part + 1]);
        ends[part] = tree.hashAncestors(nodes, starts[part], starts[part + 1], 0, splitLevel);
    }

    /// Call this once every part has run.
    public void finish() {
        int count = 0;
        for (int part = 0; part < parts(); part++) {
            System.arraycopy(nodes, starts[part], nodes, count, ends[part] - starts[part]);
            count += ends[part] - starts[part];
        }
        tree.hashAncestors(nodes, 0, count, splitLevel, depth);
    }

    void runHere() {
        for (int part = 0; part < parts(); part++) run(part);
        finish();
    }

    /// The first position from here on that shares no node up to the split level with the one before.
    private int nextSubtree(int from) {
        int shift = splitLevel * StateTree.ARITY_BITS;
        int at = from;
        while (at > 0 && at < nodes.length && nodes[at] >> shift == nodes[at - 1] >> shift) at++;
        return at;
    }
}
