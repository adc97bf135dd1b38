package meridian.protocol.crypto;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

class MerkleTest {
    @Test
    void aPathProvesItsOwnLeafAndPositionAndNoOther() {
        for (int size = 1; size <= 20; size++) {
            var leaves = IntStream.range(0, size)
                    .mapToObj(i -> Merkle.leaf(new byte[] {(byte) i}))
                    .toList();
            var tree = Merkle.of(leaves);
            assertEquals(byDefinition(leaves), tree.root());
            for (int leaf = 0; leaf < size; leaf++) {
                for (int claimed = -1; claimed <= size; claimed++) {
                    assertEquals(
                            claimed == leaf,
                            Merkle.proves(tree.root(), leaves.get(leaf), claimed, size, tree.path(leaf)));
                }
                assertFalse(Merkle.proves(tree.root(), Hash.ZERO, leaf, size, tree.path(leaf)));
            }
        }
    }

    @Test
    void replacingAnyLeavesGivesTheTreeOfTheNewOnesAndKeepsTheOld() {
        for (int size = 1; size <= 11; size++) {
            var before = IntStream.range(0, size)
                    .mapToObj(i -> Merkle.leaf(new byte[] {(byte) i}))
                    .toList();
            var tree = Merkle.of(before);
            for (long subset = 0; subset < 1L << size; subset++) {
                var replaced = BitSet.valueOf(new long[] {subset});
                var after = new ArrayList<>(before);
                replaced.stream().forEach(i -> after.set(i, Merkle.leaf(new byte[] {1, (byte) i})));
                var hashes = new Writer();
                replaced.stream().mapToObj(after::get).forEach(hashes::put);
                Merkle next = tree.with(replaced, hashes.toBytes());
                assertEquals(byDefinition(after), next.root());
                assertEquals(Merkle.of(after).path(size / 2), next.path(size / 2));
            }
            assertEquals(byDefinition(before), tree.root());
        }
    }

    private static Hash byDefinition(List<Hash> leaves) {
        if (leaves.size() == 1) return leaves.getFirst();
        int split = Integer.highestOneBit(leaves.size() - 1);
        return Merkle.parent(
                byDefinition(leaves.subList(0, split)), byDefinition(leaves.subList(split, leaves.size())));
    }
}
