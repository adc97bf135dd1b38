package meridian.server.metrics;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import meridian.protocol.json.Json;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Handler;

/// `GET /livez`, which fails only when a restart would help. A busy loop moves from task to task, and so does one
/// without a quorum, so neither counts as stuck.
public final class Liveness {
    /// Far longer than any task of a loop that payments wait for, and than a sync of a disk that will recover.
    private static final Duration STUCK = Duration.ofSeconds(15);

    private Liveness() {}

    /// Adds the route.
    ///
    /// @param stills for how long each loop has had work without finishing any, by name
    public static void addTo(Routes routes, Supplier<Map<String, Duration>> stills) {
        routes.get("/livez", Handler.immediate(_ -> answer(stills.get())));
    }

    static Response answer(Map<String, Duration> stills) {
        List<String> stuck = stills.entrySet().stream()
                .filter(loop -> loop.getValue().compareTo(STUCK) > 0)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (!stuck.isEmpty()) throw new HttpError(503, "stuck", "not moving: " + String.join(", ", stuck));
        return Response.json(200, Json.object().put("status", "alive"));
    }
}
