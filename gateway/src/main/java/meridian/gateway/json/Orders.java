package meridian.gateway.json;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/// A request body of one operation or an array of them. The whole body is read before anything is sent, so one that
/// is cut short or broken pays nothing, while an invalid element stops only itself and those linked to it.
public final class Orders {
    public static final int MAX_ELEMENTS = 20_000;

    /// A group must fit one batch, whatever optional fields its transfers have.
    public static final int MAX_LINKED = 4096;

    private static final int TYPICAL_ELEMENT_BYTES = 100;

    /// One element of the request.
    ///
    /// @param id as the caller wrote it, if it wrote a string
    /// @param position among the valid operations, if `invalid` is null
    public record Order(@Nullable String id, @Nullable Invalid invalid, int position) {}

    private record Linked(
            @Nullable String id,
            @Nullable Invalid invalid,
            @Nullable Operation operation) {}

    private final List<Order> orders;
    private final List<Linked> group = new ArrayList<>();
    private final OperationsBuilder valid;
    private final boolean isArray;
    private final Runnable onInvalid;

    private Orders(int bank, int expectedCount, boolean isArray, Runnable onInvalid) {
        this.onInvalid = onInvalid;
        this.orders = new OrderList(Math.min(expectedCount, MAX_ELEMENTS));
        this.valid = new OperationsBuilder(bank, expectedCount);
        this.isArray = isArray;
    }

    /// One operation that the caller gave in some other way than in the body.
    public static Orders of(int bank, String id, Operation operation) {
        var one = new Orders(bank, 1, false, () -> {});
        one.orders.add(new Order(id, null, 0));
        one.valid.add(operation);
        return one;
    }

    private void readAll(JsonParser parser, Fields fields, OrderForm form, Vocabulary vocabulary) {
        if (!isArray) readElement(parser, fields, form, vocabulary);
        while (isArray && parser.nextToken() != JsonToken.END_ARRAY) readElement(parser, fields, form, vocabulary);
        if (parser.nextToken() != null) throw new Invalid("malformed_json", "there is more after the JSON value");
        if (!group.isEmpty()) closeGroup(new Invalid("linked_unfinished", "the last transfer is linked to nothing"));
    }

    /// Reads a body, and throws [Invalid] if it is not JSON or has too many elements.
    public static Orders read(byte[] body, OrderForm form, Vocabulary vocabulary) {
        return read(body, form, vocabulary, () -> {});
    }

    /// The same, where `onInvalid` is told of each invalid element as it is met, and may end the reading with an
    /// exception
    public static Orders read(byte[] body, OrderForm form, Vocabulary vocabulary, Runnable onInvalid) {
        var fields = new Fields(form.fields());
        try {
            return Bodies.read(
                    body,
                    parser -> read(parser, body.length, fields, form, vocabulary, onInvalid),
                    _ -> fields.metOnlyKnownNames());
        } catch (JacksonException e) {
            throw new Invalid("malformed_json", "the body is not JSON: " + e.getOriginalMessage());
        }
    }

    private static Orders read(
            JsonParser parser,
            int bodyBytes,
            Fields fields,
            OrderForm form,
            Vocabulary vocabulary,
            Runnable onInvalid) {
        JsonToken first = parser.nextToken();
        if (first == null) throw new Invalid("malformed_json", "the body is empty");
        var orders = new Orders(
                vocabulary.bank(), 1 + bodyBytes / TYPICAL_ELEMENT_BYTES, first == JsonToken.START_ARRAY, onInvalid);
        orders.readAll(parser, fields, form, vocabulary);
        return orders;
    }

    public boolean isArray() {
        return isArray;
    }

    public List<Order> all() {
        return orders;
    }

    /// The valid operations, in order.
    public OperationsBuilder valid() {
        return valid;
    }

    private void readElement(JsonParser parser, Fields fields, OrderForm form, Vocabulary vocabulary) {
        if (orders.size() + group.size() == MAX_ELEMENTS) {
            throw new Invalid(413, "too_many_elements", "an array may have at most " + MAX_ELEMENTS + " elements");
        }
        fields.read(parser);
        try {
            fields.requireWellFormed();
            group.add(new Linked(fields.textIfAny("id"), null, form.reader().apply(fields, vocabulary)));
        } catch (Invalid invalid) {
            onInvalid.run();
            group.add(new Linked(fields.textIfAny("id"), invalid, null));
        }
        if (!fields.has("linked")) closeGroup(null);
    }

    /// Sending the rest of a group without one of its members would link the wrong transfers.
    private void closeGroup(@Nullable Invalid forAll) {
        Invalid shared = forAll == null && group.size() > 1 ? faultOfGroup() : forAll;
        for (Linked member : group) {
            Invalid invalid = member.invalid != null ? member.invalid : shared;
            orders.add(new Order(member.id, invalid, valid.count()));
            if (invalid == null && member.operation != null) valid.add(member.operation);
        }
        group.clear();
    }

    private @Nullable Invalid faultOfGroup() {
        if (group.getLast().operation != null && !(group.getLast().operation instanceof Operation.Transfer)) {
            return new Invalid("linked_invalid", "only transfers can be linked");
        }
        if (group.size() > MAX_LINKED)
            return new Invalid("linked_too_long", "at most " + MAX_LINKED + " transfers can be linked");
        if (group.stream().allMatch(member -> member.invalid == null)) return null;
        return new Invalid("linked_invalid", "a transfer that is linked to this one is invalid");
    }
}
