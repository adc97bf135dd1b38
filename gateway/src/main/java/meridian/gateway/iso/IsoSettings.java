package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import meridian.protocol.json.Json;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The fields of a gateway's settings that say how a message's times are read.
///
/// @param instantLimit from an instant payment's acceptance to its deadline
/// @param stampZone of a `CreDtTm` that has no offset, or null if that is not known
public record IsoSettings(Duration instantLimit, @Nullable ZoneId stampZone) {
    public static final String INSTANT_LIMIT = "instant_limit_ms";
    public static final String STAMP_ZONE = "stamp_zone";
    public static final IsoSettings DEFAULT = new IsoSettings(Route.INSTANT_LIMIT, null);

    private static final int MIN_LIMIT_MILLIS = 1_000;
    private static final int MAX_LIMIT_MILLIS = 3_600_000;

    /// Reads them from among the settings' other fields.
    public static IsoSettings fromJson(JsonNode json) {
        return new IsoSettings(
                json.has(INSTANT_LIMIT)
                        ? Duration.ofMillis(Json.integer(json, INSTANT_LIMIT, MIN_LIMIT_MILLIS, MAX_LIMIT_MILLIS))
                        : DEFAULT.instantLimit,
                json.has(STAMP_ZONE) ? zone(Json.text(json, STAMP_ZONE)) : null);
    }

    private static ZoneId zone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException _) {
            throw new MalformedException("'" + STAMP_ZONE + "' is a time zone such as Europe/Berlin, or Z for UTC");
        }
    }

    /// Leaves out the defaults, so that the previous release can read a file that sets neither.
    public void addTo(ObjectNode json) {
        if (!instantLimit.equals(DEFAULT.instantLimit)) json.put(INSTANT_LIMIT, instantLimit.toMillis());
        if (stampZone != null) json.put(STAMP_ZONE, stampZone.getId());
    }
}
