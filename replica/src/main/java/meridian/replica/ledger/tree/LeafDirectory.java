package meridian.replica.ledger.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/// Finds the leaf whose range starts at or before a key. It is a B+ tree and hashes nothing, so no choice of account
/// numbers makes a search or an addition worse than logarithmic. It is derived from the leaves, and not certified.
///
/// Keys are those of real banks, and so are neither negative nor the largest `long`.
final class LeafDirectory {
    private static final int FANOUT = 64;
    private static final long UNUSED = Long.MAX_VALUE;

    /// Ascending keys, each with a leaf at the lowest level, and otherwise with the number of the node that starts
    /// there.
    private static final class Node {
        final long[] keys = new long[FANOUT];
        final int[] values = new int[FANOUT];
        int size;

        Node() {
            Arrays.fill(keys, UNUSED);
        }

        int floor(long key) {
            int position = 0;
            for (int step = FANOUT / 2; step > 0; step >>= 1) position = advance(position, step, key);
            return position;
        }

        int floor(long key, boolean isHighest) {
            return isHighest ? size - 1 : floor(key);
        }

        /// One step of a binary search. A branch here would be mispredicted half the time.
        int advance(int position, int step, long key) {
            return position + (step & (int) ~((key - keys[position + step]) >> 63));
        }

        void insert(int position, long key, int value) {
            System.arraycopy(keys, position, keys, position + 1, size - position);
            System.arraycopy(values, position, values, position + 1, size++ - position);
            keys[position] = key;
            values[position] = value;
        }

        void remove(int position) {
            System.arraycopy(keys, position + 1, keys, position, --size - position);
            System.arraycopy(values, position + 1, values, position, size - position);
            keys[size] = UNUSED;
        }
    }

    private final List<Node> nodes = new ArrayList<>();
    private final Consumer<Runnable> inverses;
    private int root = addNode();
    private int levels = 1;
    private long highestKey = -1;

    /// Starts with an entry below every bank's keys, so that each of them has a floor.
    ///
    /// @param inverses is told how to take back each step of an addition, which works in the opposite order
    LeafDirectory(Consumer<Runnable> inverses) {
        this.inverses = inverses;
        nodes.get(root).insert(0, -1, -1);
    }

    int floor(long key) {
        int found = root;
        for (int level = 0; level < levels; level++) {
            Node node = nodes.get(found);
            found = node.values[node.floor(key)];
        }
        return found;
    }

    /// The [#floor] of each key. One search is a chain of cache misses; taking each step for all keys before the next
    /// lets the processor wait for them together.
    int[] floorAll(long[] keys) {
        var found = new int[keys.length];
        var at = new Node[keys.length];
        Arrays.fill(found, root);
        for (int level = 0; level < levels; level++) {
            for (int i = 0; i < keys.length; i++) at[i] = nodes.get(found[i]);
            Arrays.fill(found, 0);
            for (int step = FANOUT / 2; step > 0; step >>= 1) {
                for (int i = 0; i < keys.length; i++) found[i] = at[i].advance(found[i], step, keys[i]);
            }
            for (int i = 0; i < keys.length; i++) found[i] = at[i].values[found[i]];
        }
        return found;
    }

    void add(long firstKey, int leaf) {
        boolean isHighest = firstKey > highestKey;
        Node node = makeRoomFor(firstKey, isHighest);
        insert(node, node.floor(firstKey, isHighest) + 1, firstKey, leaf);
    }

    /// Like [#add], where nothing will be taken back. Millions of inverses would be fresh memory to touch.
    void addForGood(long firstKey, int leaf) {
        boolean isHighest = firstKey > highestKey;
        Node node = makeRoomFor(firstKey, isHighest);
        node.insert(node.floor(firstKey, isHighest) + 1, firstKey, leaf);
    }

    /// Splits each full node on its way down, so the one above always has room. Returns the lowest.
    private Node makeRoomFor(long firstKey, boolean isHighest) {
        // Loading adds in ascending order, and then leaves its nodes full.
        int kept = isHighest ? FANOUT - 1 : FANOUT / 2;
        highestKey = Math.max(highestKey, firstKey);
        if (nodes.get(root).size == FANOUT) addLevel();
        Node node = nodes.get(root);
        for (int level = 1; level < levels; level++) {
            int position = node.floor(firstKey, isHighest);
            if (nodes.get(node.values[position]).size == FANOUT) {
                splitChild(node, position, kept);
                position = node.floor(firstKey, isHighest);
            }
            node = nodes.get(node.values[position]);
        }
        return node;
    }

    private void insert(Node node, int position, long key, int value) {
        node.insert(position, key, value);
        inverses.accept(() -> node.remove(position));
    }

    private void addLevel() {
        int below = root;
        root = addNode();
        nodes.get(root).insert(0, -1, below);
        levels++;
        inverses.accept(() -> {
            nodes.removeLast();
            root = below;
            levels--;
        });
    }

    private void splitChild(Node parent, int position, int kept) {
        Node lower = nodes.get(parent.values[position]);
        int number = addNode();
        Node upper = nodes.get(number);
        upper.size = FANOUT - kept;
        System.arraycopy(lower.keys, kept, upper.keys, 0, upper.size);
        System.arraycopy(lower.values, kept, upper.values, 0, upper.size);
        Arrays.fill(lower.keys, kept, FANOUT, UNUSED);
        lower.size = kept;
        inverses.accept(() -> {
            nodes.removeLast();
            for (int i = 0; i < upper.size; i++) lower.insert(lower.size, upper.keys[i], upper.values[i]);
        });
        insert(parent, position + 1, upper.keys[0], number);
    }

    private int addNode() {
        nodes.add(new Node());
        return nodes.size() - 1;
    }
}
