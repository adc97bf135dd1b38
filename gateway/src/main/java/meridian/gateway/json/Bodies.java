package meridian.gateway.json;

import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/// Parsers for what callers send.
public final class Bodies {
    private static final JsonFactory TEMPLATE = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    /// Factories that have met none but the API's own names.
    private static final ThreadLocal<@Nullable JsonFactory> UNSPOILT = new ThreadLocal<>();

    private Bodies() {}

    /// Reads with the factory of this thread's last body, unless that may have left a caller's own names in it. A new
    /// one makes more garbage than all else in reading a transfer.
    static <T> T read(byte[] body, Function<JsonParser, T> reader, Predicate<T> hadOnlyKnownNames) {
        JsonFactory factory = Objects.requireNonNullElseGet(UNSPOILT.get(), TEMPLATE::copy);
        UNSPOILT.set(null);
        try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), body)) {
            T read = reader.apply(parser);
            if (hadOnlyKnownNames.test(read)) UNSPOILT.set(factory);
            return read;
        }
    }

    /// A factory keeps the field names that its parsers have met, and copies them all for each new one. So every body
    /// has its own.
    public static JsonParser parser(byte[] body) {
        return TEMPLATE.copy().createParser(ObjectReadContext.empty(), body);
    }
}
