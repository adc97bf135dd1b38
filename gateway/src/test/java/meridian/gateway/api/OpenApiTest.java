package meridian.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import meridian.server.http.Response;
import meridian.server.metrics.Metrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenApiTest {
    @Test
    void theFileDescribesExactlyTheRoutesThatAreServed(@TempDir Path data) {
        var file = (Response.Bytes)
                Response.resource(Api.class, "openapi.yaml", "text/plain").body();
        var described = new TreeSet<String>();
        String path = "";
        for (String line : new String(file.content(), UTF_8).lines().toList()) {
            String key = line.strip().replaceFirst(":$", "");
            if (line.startsWith("  /")) path = key;
            else if (line.matches(" {4}(get|post|put|delete):"))
                described.add(key.toUpperCase(Locale.ROOT) + " " + path);
        }
        assertEquals(
                new TreeSet<>(
                        new Api(true, new Metrics(data), Map.of()).routes().describe()),
                described);
    }
}
