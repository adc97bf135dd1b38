package meridian.gateway.json;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import meridian.gateway.json.Orders.Order;
import org.jspecify.annotations.Nullable;

/// A request's elements, kept in a few arrays. They live until the ledger answers, and the collector would copy three
/// objects for each in its pauses.
final class OrderList extends AbstractList<Order> implements RandomAccess {
    private static final int ID_LENGTH = 36;

    private final StringBuilder ids;
    private final BitSet withoutId = new BitSet(0);
    private final Map<String, Invalid> faults = new HashMap<>();
    private int[] idEnds;
    private int[] positions;
    private @Nullable Invalid[] invalids;
    private int size;

    OrderList(int expectedCount) {
        ids = new StringBuilder(expectedCount * ID_LENGTH);
        idEnds = new int[expectedCount];
        positions = new int[expectedCount];
        invalids = new Invalid[expectedCount];
    }

    @Override
    public boolean add(Order order) {
        if (size == idEnds.length) {
            idEnds = Arrays.copyOf(idEnds, 2 * size + 1);
            positions = Arrays.copyOf(positions, idEnds.length);
            invalids = Arrays.copyOf(invalids, idEnds.length);
        }
        if (order.id() == null) withoutId.set(size);
        else ids.append(order.id());
        idEnds[size] = ids.length();
        positions[size] = order.position();
        Invalid invalid = order.invalid();
        invalids[size++] =
                invalid == null ? null : faults.computeIfAbsent(invalid.reason() + invalid.explanation(), _ -> invalid);
        return true;
    }

    @Override
    public Order get(int index) {
        Objects.checkIndex(index, size);
        String id = withoutId.get(index) ? null : ids.substring(index == 0 ? 0 : idEnds[index - 1], idEnds[index]);
        return new Order(id, invalids[index], positions[index]);
    }

    @Override
    public int size() {
        return size;
    }
}
