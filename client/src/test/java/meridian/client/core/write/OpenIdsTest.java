package meridian.client.core.write;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;
import org.junit.jupiter.api.Test;

class OpenIdsTest {
    private static final int IDS = 5000;
    private static final long AMOUNT = 3;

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

    @Test
    void aNameGivesItsFirstOpenHolderThroughGrowthAndRemoval() {
        var names = new HashMap<Parcel, Long>();
        for (int step = 0; step < 10_000; step++) {
            if (open.isEmpty() || random.nextInt(10) < (step / 500 % 2 == 0 ? 9 : 3)) {
                long name = random.nextInt(300);
                names.put(addNamed(step, name), name);
            } else if (random.nextBoolean()) {
                table.forgetThrough(open.removeFirst());
            } else {
                table.forgetFrom(open.removeLast());
            }
            if (step % 3 == 0) table.trim();
            for (int i = 0; i < 5; i++) {
                long name = random.nextInt(300);
                long low = SealNames.idOf(name, AMOUNT).getLeastSignificantBits();
                long handle = table.find(SealNames.ID_HIGH, low);
                assertEquals(
                        open.stream()
                                .filter(each -> Objects.equals(names.get(each), name))
                                .findFirst()
                                .orElse(null),
                        handle == OpenIds.ABSENT ? null : table.parcel(handle));
                assertEquals(OpenIds.ABSENT, table.find(SealNames.ID_HIGH, SealNames.endedLow(low)));
                if (handle != OpenIds.ABSENT) assertFalse(table.rulesOut(new long[] {9, 9, SealNames.ID_HIGH, low}, 2));
            }
        }
    }

    @Test
    void theSieveTakesANameAndItsEndedFormForOne() {
        var sieve = new NameSieve(7, 1000);
        long[] lows = random.longs(3000).toArray();
        for (long low : lows) sieve.add(low);
        for (long low : lows) assertTrue(sieve.mayHold(low) && sieve.mayHold(SealNames.endedLow(low)));
        assertTrue(random.longs(10_000).filter(sieve::mayHold).count() < 200);
    }

    private Parcel addNamed(int id, long name) {
        var seal = ByteBuffer.allocate(SealNames.NAMES_AT + Long.BYTES)
                .put(Reference.MAX_BYTES, SealNames.countByte(1))
                .putLong(SealNames.NAMES_AT, name);
        var transfer = new Operation.Transfer(
                new UUID(1, id),
                new AccountId(0, 1),
                new AccountId(0, 2),
                AMOUNT,
                0,
                Reference.of(seal.array()),
                false);
        byte[] packed = new OperationsBuilder(0).addSealed(transfer).bytes();
        var cursor = new OperationCursor(0, packed);
        cursor.next();
        var parcel = new Parcel(0, 0);
        table.put(cursor, parcel, parcel.append(packed, cursor));
        open.add(parcel);
        return parcel;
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
        if (model.containsKey(id)) assertFalse(table.rulesOut(new long[] {-1, -1, id / 40, id % 40}, 2));
        else assertTrue(table.rulesOut(new long[] {-1, id}, 1));
    }
}
