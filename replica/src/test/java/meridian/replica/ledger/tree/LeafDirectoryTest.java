package meridian.replica.ledger.tree;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeafDirectoryTest {
    /// Enough for three levels, and for four where the nodes are half full.
    private static final int LEAVES = 140_000;

    /// Ascending, descending and scattered.
    @ParameterizedTest
    @ValueSource(longs = {3, -3, 0x9E37_79B9_7F4BL})
    void findsTheRangeOfEveryKeyWhateverTheOrderOfAdding(long stride) {
        var directory = new LeafDirectory(_ -> {});
        var model = new TreeMap<Long, Integer>();
        for (int leaf = 0; leaf < LEAVES; leaf++) {
            long key = leaf * stride & (1L << 48) - 1;
            directory.add(key, leaf);
            model.put(key, leaf);
        }
        var random = new SplittableRandom(stride);
        long[] keys = model.keySet().stream()
                .mapToLong(key -> Math.max(0, key + random.nextInt(-1, 2)))
                .toArray();
        int[] expected = Arrays.stream(keys)
                .mapToInt(key -> model.floorEntry(key).getValue())
                .toArray();
        assertArrayEquals(expected, directory.floorAll(keys));
        assertArrayEquals(
                expected, Arrays.stream(keys).mapToInt(directory::floor).toArray());
    }

    @ParameterizedTest
    @ValueSource(longs = {3, -3, 0x9E37_79B9_7F4BL})
    void additionsThatAreTakenBackLeaveNoTraceThoughTheyAddedLevels(long stride) {
        var inverses = new ArrayList<Runnable>();
        var directory = new LeafDirectory(inverses::add);
        var model = new TreeMap<Long, Integer>(Map.of(-1L, -1));
        long[] keys = LongStream.range(0, 10_000)
                .map(i -> i * stride & (1L << 48) - 1)
                .toArray();
        for (int kept : new int[] {50, 3000, 9000}) {
            for (int leaf = model.size() - 1; leaf < kept; leaf++) {
                directory.add(keys[leaf], leaf);
                model.put(keys[leaf], leaf);
            }
            inverses.clear();
            for (int leaf = kept; leaf < keys.length; leaf++) directory.add(keys[leaf], leaf);
            inverses.reversed().forEach(Runnable::run);

            assertArrayEquals(
                    Arrays.stream(keys)
                            .mapToInt(key -> model.floorEntry(key).getValue())
                            .toArray(),
                    directory.floorAll(keys));
        }
    }
}
