package meridian.replica.ledger.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.proof.StateTree;
import meridian.protocol.proof.TreePath;
import meridian.protocol.proof.TreeRoot;
import org.jspecify.annotations.Nullable;

/// Equal-sized records under a [StateTree]. Records are changed in place, and hashed only when a root is wanted.
/// Confined to one loop, except where a method says otherwise.
///
/// Changes made after a [#savepoint] can be rolled back. The *settled* tree is the one at a chosen savepoint, and it
/// is what [#path] and [#freeze] show.
public final class RecordTree {
    private static final int PREFETCHED = 16;
    /// Several blocks become final at once.
    private static final int MOST_SPARES = 4;

    private final int recordBytes;
    private final Pages records;
    private final List<Pages> levels = new ArrayList<>();
    private final ChangedRecords changed = new ChangedRecords();
    private final List<FrozenTree> frozen = new ArrayList<>();
    /// The oldest first.
    private final List<Savepoint> savepoints = new ArrayList<>();

    private int settledAt;
    private @Nullable Savepoint newest;

    /// Growing one anew for each large block costs more than filling it.
    private final Deque<OldBytes> spares = new ArrayDeque<>();

    /// Since the last [#freezeChanges]. Two sets take turns, since a large one costs execution time to make.
    private ChangedWords unsaved;

    private @Nullable FrozenTree lastChanges;
    private int size;
    private boolean isBeingBuilt;

    public RecordTree(int recordBytes) {
        this.recordBytes = recordBytes;
        this.records = new Pages(recordBytes);
        this.unsaved = new ChangedWords(recordBytes);
    }

    /// A tree that waits for [#load] of each chunk, and then for [#finishLoading].
    public static RecordTree toLoad(Chunking chunking) {
        var tree = new RecordTree(chunking.recordBytes());
        tree.size = chunking.records();
        tree.records.expect(tree.size);
        tree.changed.reserve(tree.size);
        tree.reserveLevels(StateTree.depth(tree.size));
        return tree;
    }

    public int size() {
        return size;
    }

    public int recordBytes() {
        return recordBytes;
    }

    /// The array that holds a record at [#offset]. It may be another after [#append].
    public byte[] page(int index) {
        return records.page(index);
    }

    public int offset(int index) {
        return records.offset(index);
    }

    /// Like [#page], for a caller that is about to change the record.
    public byte[] edit(int index) {
        return edit(index, 0, recordBytes);
    }

    /// Like [#edit(int)], for a caller that changes only so many bytes from this offset in the record.
    byte[] edit(int index, int offset, int length) {
        changed.add(index);
        if (!isBeingBuilt) unsaved.add(index, offset, length, size);
        preserve(index);
        if (newest != null) newest.oldBytes().save(records, index, offset, length);
        return records.page(index);
    }

    /// Tells how to take back a change to something that is derived from the records. Inverses run newest first.
    public void onRollBack(Runnable inverse) {
        if (newest != null) newest.saveInverse(inverse);
    }

    public void savepoint() {
        newest = new Savepoint(size, spares.isEmpty() ? new OldBytes() : spares.removeLast());
        savepoints.add(newest);
    }

    /// Goes back to the newest savepoint, and drops it. Open snapshots already have the old bytes of all that this
    /// changes.
    public void rollBack() {
        Savepoint savepoint = savepoints.removeLast();
        newest = savepoints.isEmpty() ? null : savepoints.getLast();
        savepoint.restore(records, levels, changed::add);
        size = savepoint.size();
        for (int index : changed.drain()) {
            if (index < size) changed.add(index);
        }
    }

    /// Drops the oldest savepoint, so that the changes up to the next can no longer be taken back.
    public void release() {
        OldBytes used = savepoints.removeFirst().oldBytes();
        if (spares.size() < MOST_SPARES) spares.add(used.recycled());
        if (savepoints.isEmpty()) newest = null;
    }

    /// Makes the settled tree the one at this savepoint, counted from the oldest. Their number names the present tree.
    public void settleAt(int savepoint) {
        settledAt = savepoint;
    }

    int settledSize() {
        return settledAt == savepoints.size() ? size : savepoints.get(settledAt).size();
    }

    /// The newest first.
    private List<Savepoint> unsettled() {
        return savepoints.subList(settledAt, savepoints.size()).reversed();
    }

    void noteRemoval(ExpiringTable.Key key, int record) {
        if (newest != null) newest.removed().putIfAbsent(key, record);
    }

    /// Where a key was before its first removal that is not settled.
    @Nullable
    Integer formerRecordOf(ExpiringTable.Key key) {
        Integer record = null;
        for (Savepoint savepoint : unsettled()) record = savepoint.removed().getOrDefault(key, record);
        return record;
    }

    byte[] settledCopyOf(int index) {
        byte[] copy = copyOf(index);
        for (Savepoint savepoint : unsettled()) savepoint.oldBytes().revert(index, copy);
        return copy;
    }

    /// Gives open snapshots a record's old bytes. [#edit] does so anyway, but several threads may do this ahead of it,
    /// while nothing changes the tree.
    void preserve(int index) {
        for (int i = 0; i < frozen.size(); i++) frozen.get(i).preserve(index);
    }

    /// Adds a record of zeros, and returns its index.
    public int append() {
        records.reserve(++size);
        changed.reserve(size);
        edit(size - 1);
        return size - 1;
    }

    public byte[] copyOf(int index) {
        return Arrays.copyOfRange(page(index), offset(index), offset(index) + recordBytes);
    }

    /// Takes the changes so far, to be hashed in parts. Nothing else may use the tree until that has finished.
    public Rehash beginRehash() {
        frozen.removeIf(FrozenTree::isReleased);
        reserveLevels(StateTree.depth(size));
        return new Rehash(this, changed.drain());
    }

    /// The root, after hashing any changes on this thread.
    public TreeRoot root() {
        hashChanges();
        return new TreeRoot(size, size == 0 ? Hash.ZERO : node(StateTree.depth(size), 0));
    }

    /// A record's path to the root of the settled tree. If there are savepoints, all must have been hashed before them.
    public TreePath path(int index) {
        if (newest == null) hashChanges();
        var siblings = new ArrayList<Hash>();
        for (int level = 0; level < StateTree.depth(settledSize()); level++) {
            int own = index >> (level * StateTree.ARITY_BITS);
            int first = own - own % StateTree.ARITY;
            byte[] family = settledHashes(level, first, StateTree.ARITY);
            for (int i = 0; i < StateTree.ARITY; i++) {
                if (first + i != own) siblings.add(Hash.at(family, i * Hash.BYTES));
            }
        }
        return new TreePath(index, siblings);
    }

    /// The settled records, for another loop to read while they go on changing. The chunks' roots hold if a [#path]
    /// would.
    public FrozenTree freeze(int chunkLevel) {
        return freezeWith(chunkLevel, new ChangedWords(recordBytes));
    }

    /// Like [#freeze], and it can also tell what has changed since the last call, or since the tree was loaded.
    public FrozenTree freezeChanges(int chunkLevel) {
        ChangedWords words = unsaved;
        unsaved =
                lastChanges != null && lastChanges.isReleased() ? lastChanges.changed() : new ChangedWords(recordBytes);
        lastChanges = freezeWith(chunkLevel, words);
        return lastChanges;
    }

    /// A new tree that counts as just loaded once `fill` has written its records.
    public static RecordTree built(int recordBytes, Consumer<RecordTree> fill) {
        var tree = new RecordTree(recordBytes);
        tree.isBeingBuilt = true;
        fill.accept(tree);
        tree.isBeingBuilt = false;
        return tree;
    }

    private FrozenTree freezeWith(int chunkLevel, ChangedWords words) {
        if (newest == null) hashChanges();
        reserveLevels(StateTree.depth(size));
        int settled = settledSize();
        var chunking = new Chunking(recordBytes, settled, chunkLevel);
        byte[] roots = settled == 0 ? new byte[0] : settledHashes(chunking.level(), 0, chunking.chunks());
        var unsettled = new OldBytes();
        for (Savepoint savepoint : unsettled().reversed()) unsettled.addAll(savepoint.oldBytes());
        // What is not settled yet belongs to the next changes too.
        unsettled.markIn(unsaved, size);
        var view = new FrozenTree(chunking, roots, records.pinned(), unsettled, words);
        frozen.removeIf(FrozenTree::isReleased);
        frozen.add(view);
        return view;
    }

    /// Puts a chunk of the right length in place and returns its root. Different chunks may be loaded on several
    /// threads at once.
    public Hash load(Chunking chunking, int chunk, byte[] bytes) {
        return load(chunking.firstOf(chunk), bytes, chunking.level());
    }

    public void finishLoading(Chunking chunking) {
        int[] chunks = IntStream.range(0, chunking.chunks()).toArray();
        hashAncestors(chunks, 0, chunks.length, chunking.level(), StateTree.depth(size));
    }

    /// The node at `level` over records that lie side by side.
    static Hash rootOf(int recordBytes, byte[] bytes, int level) {
        var tree = toLoad(new Chunking(recordBytes, bytes.length / recordBytes, 0));
        tree.reserveLevels(level);
        return tree.load(0, bytes, level);
    }

    void prefetch(int[] indexes, int from, int to) {
        records.prefetch(indexes, from, to, 1);
    }

    void hashRecords(int[] indexes, int from, int to) {
        BulkHasher hasher = Sha256.bulk();
        Pages leaves = levels.getFirst();
        if (newest != null) newest.saveHashes(0, leaves, indexes, from, to);
        for (int i = from; i < to; i++) {
            if ((i - from) % PREFETCHED == 0) prefetch(indexes, i, Math.min(to, i + PREFETCHED));
            int index = indexes[i];
            Merkle.leafInto(hasher, page(index), offset(index), recordBytes, leaves.page(index), leaves.offset(index));
        }
        hasher.flush();
    }

    /// Hashes all that lies above the ascending nodes `[from, to)` of one level, up to `topLevel`. Leaves the nodes
    /// of that level in their place, and returns where they end.
    int hashAncestors(int[] nodes, int from, int to, int level, int topLevel) {
        BulkHasher hasher = Sha256.bulk();
        int end = to;
        for (int above = level + 1; above <= topLevel; above++) {
            end = toParents(nodes, from, end);
            Pages children = levels.get(above - 1);
            Pages parents = levels.get(above);
            if (newest != null) newest.saveHashes(above, parents, nodes, from, end);
            for (int i = from; i < end; i++) {
                if ((i - from) % PREFETCHED == 0) {
                    children.prefetch(nodes, i, Math.min(end, i + PREFETCHED), StateTree.ARITY);
                }
                int child = nodes[i] * StateTree.ARITY;
                StateTree.nodeInto(
                        hasher,
                        children.page(child),
                        children.offset(child),
                        parents.page(nodes[i]),
                        parents.offset(nodes[i]));
            }
            hasher.flush();
        }
        return end;
    }

    private byte[] settledHashes(int level, int first, int count) {
        byte[] copy = levels.get(level).copyOf(first, count);
        for (int i = savepoints.size() - 1; i >= settledAt; i--)
            savepoints.get(i).revertHashes(level, first, copy);
        return copy;
    }

    private void hashChanges() {
        if (!changed.isEmpty()) beginRehash().runHere();
    }

    private static int toParents(int[] nodes, int from, int to) {
        int end = from;
        for (int i = from; i < to; i++) {
            int parent = nodes[i] >> StateTree.ARITY_BITS;
            if (end == from || nodes[end - 1] != parent) nodes[end++] = parent;
        }
        return end;
    }

    private Hash load(int first, byte[] bytes, int level) {
        records.fill(first, bytes);
        int[] indexes =
                IntStream.range(first, first + bytes.length / recordBytes).toArray();
        hashRecords(indexes, 0, indexes.length);
        hashAncestors(indexes, 0, indexes.length, 0, level);
        return node(level, indexes[0]);
    }

    private Hash node(int level, int index) {
        return Hash.at(levels.get(level).page(index), levels.get(level).offset(index));
    }

    private void reserveLevels(int depth) {
        for (int level = 0; level <= depth; level++) {
            if (level == levels.size()) levels.add(new Pages(Hash.BYTES));
            levels.get(level).reserve(StateTree.width(size, level));
        }
    }
}
