package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.core.port.IdHash;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void idsAreFoundAndSortedByTheirBytesHoweverMuchOfThemIsAlike() {
        List<UUID> ids = Stream.generate(() -> new UUID(sparse(), sparse()))
                .distinct()
                .limit(5000)
                .toList();
        var run = new RecentIds(0, ids.size());
        for (UUID id : ids) run.add(hash(id), id.getMostSignificantBits(), id.getLeastSignificantBits(), 0, 0, 0);
        run.publish();

        for (int number = 0; number < ids.size(); number++) assertEquals(number, find(run, ids.get(number)));
        assertEquals(RecentIds.ABSENT, find(run, new UUID(-1, -1)));
        assertEquals(
                ids.stream().sorted(Comparator.comparing(UUID::toString)).toList(),
                Arrays.stream(run.sorted()).mapToObj(ids::get).toList());
    }

    private long sparse() {
        return random.ints(random.nextInt(3), 0, Long.SIZE)
                .mapToLong(bit -> 1L << bit)
                .reduce(0, (one, other) -> one | other);
    }

    private static int find(RecentIds run, UUID id) {
        return run.find(hash(id), id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    private static long hash(UUID id) {
        return IdHash.of(7, id.getMostSignificantBits(), id.getLeastSignificantBits());
    }
}
