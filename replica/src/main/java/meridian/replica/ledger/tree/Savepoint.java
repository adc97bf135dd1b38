package meridian.replica.ledger.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import meridian.protocol.crypto.Hash;

/// What a [RecordTree] has overwritten since one moment: bytes of records, and hashes. It serves both to go back to
/// that moment and to read the tree as it was then.
final class Savepoint {
    /// Some nodes of one level, in ascending order, with the hashes that they had.
    private record OldHashes(int lowest, int highest, int[] nodes, byte[] hashes) {}

    private final int size;
    private final OldBytes oldBytes;
    /// By level, and then in the order of saving.
    private final List<List<OldHashes>> oldHashes = new ArrayList<>();
    private final List<Runnable> inverses = new ArrayList<>();

    /// The record that each key had before an [ExpiringTable] first removed it.
    private final Map<ExpiringTable.Key, Integer> removed = new TreeMap<>(ExpiringTable.KEY_ORDER);

    /// @param oldBytes is empty
    Savepoint(int size, OldBytes oldBytes) {
        this.oldBytes = oldBytes;
        this.size = size;
    }

    /// The number of records that the tree had.
    int size() {
        return size;
    }

    Map<ExpiringTable.Key, Integer> removed() {
        return removed;
    }

    OldBytes oldBytes() {
        return oldBytes;
    }

    /// Saves the ascending nodes `[from, to)` of a level. The parts of a [Rehash] may call this at once.
    void saveHashes(int level, Pages row, int[] nodes, int from, int to) {
        if (from == to) return;
        var hashes = new byte[(to - from) * Hash.BYTES];
        for (int i = from; i < to; i++)
            System.arraycopy(row.page(nodes[i]), row.offset(nodes[i]), hashes, (i - from) * Hash.BYTES, Hash.BYTES);
        var old = new OldHashes(nodes[from], nodes[to - 1], Arrays.copyOfRange(nodes, from, to), hashes);
        synchronized (oldHashes) {
            while (oldHashes.size() <= level) oldHashes.add(new ArrayList<>());
            oldHashes.get(level).add(old);
        }
    }

    void saveInverse(Runnable inverse) {
        inverses.add(inverse);
    }

    /// Puts everything back.
    ///
    /// @param unhashed hears of each record whose hash is taken back, since it may have changed earlier
    void restore(Pages records, List<Pages> levels, IntConsumer unhashed) {
        inverses.reversed().forEach(Runnable::run);
        oldBytes.restore(records);
        for (int level = 0; level < oldHashes.size(); level++) {
            Pages row = levels.get(level);
            for (OldHashes old : oldHashes.get(level).reversed()) {
                for (int i = 0; i < old.nodes.length; i++) {
                    int node = old.nodes[i];
                    System.arraycopy(old.hashes, i * Hash.BYTES, row.page(node), row.offset(node), Hash.BYTES);
                    if (level == 0) unhashed.accept(node);
                }
            }
        }
    }

    /// Takes a copy of neighbouring hashes of one level, from node `first` on, back to this savepoint.
    void revertHashes(int level, int first, byte[] copy) {
        if (level >= oldHashes.size()) return;
        int end = first + copy.length / Hash.BYTES;
        List<OldHashes> saved = oldHashes.get(level);
        for (int newest = saved.size() - 1; newest >= 0; newest--) {
            OldHashes old = saved.get(newest);
            if (old.highest < first || old.lowest >= end) continue;
            int found = Arrays.binarySearch(old.nodes, first);
            for (int i = found < 0 ? ~found : found; i < old.nodes.length && old.nodes[i] < end; i++) {
                System.arraycopy(old.hashes, i * Hash.BYTES, copy, (old.nodes[i] - first) * Hash.BYTES, Hash.BYTES);
            }
        }
    }
}
