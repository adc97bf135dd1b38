package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.OperationsBuilder;
import org.junit.jupiter.api.Test;

class OpenIdsTest {
    private static final int IDS = 5000;

    private record Place(Parcel parcel, int slot) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final OpenIds table = new OpenIds(7);
    private final Map<Integer, Place> model = new HashMap<>();
    private final List<Parcel> open = new ArrayList<>();

    @Test
    void findsExactlyTheIdsThatAreOpenThroughGrowthAndRemoval() {
        for (int step = 0; step < 20_000; step++) {
            boolean filling = step / 1000 % 2 == 0;
            if (open.isEmpty() || random.nextInt(10) < (filling ? 9 : 4)) addParcel();
            else forgetSomeInAnyOrder();
            if (step % 3 == 0) table.trim();
            for (int i = 0; i < 20; i++) check(random.nextInt(IDS));
        }
    }

    private void addParcel() {
        var parcel = new Parcel(0, 0);
        for (int left = random.nextInt(12); left > 0; left--) {
            int id = random.nextInt(IDS);
            if (model.containsKey(id)) continue;
            byte[] packed =
                    new OperationsBuilder(0).transfer(id / 40, id % 40, 1, 2, 3).bytes();
            var cursor = new OperationCursor(0, packed);
            cursor.next();
            int slot = parcel.append(packed, cursor);
            table.put(cursor, parcel, slot);
            model.put(id, new Place(parcel, slot));
        }
        open.add(parcel);
    }

    private void forgetSomeInAnyOrder() {
        List<Parcel> oldest = open.subList(0, Math.min(open.size(), 1 + random.nextInt(4)));
        Collections.shuffle(oldest, random);
        oldest.forEach(table::forgetThrough);
        model.values().removeIf(place -> oldest.contains(place.parcel));
        oldest.clear();
    }

    private void check(int id) {
        long handle = table.find(id / 40, id % 40);
        assertEquals(
                model.get(id), handle == OpenIds.ABSENT ? null : new Place(table.parcel(handle), table.slot(handle)));
    }
}
