package meridian.gateway.json;

import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/// Parsers for what callers send.
public final class Bodies {
    private static final JsonFactory TEMPLATE = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private Bodies() {}

    /// A factory keeps the field names that its parsers have met, and copies them all for each new one. So every body
    /// has its own.
    public static JsonParser parser(byte[] body) {
        return TEMPLATE.copy().createParser(ObjectReadContext.empty(), body);
    }
}
