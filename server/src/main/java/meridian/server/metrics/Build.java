package meridian.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import meridian.protocol.genesis.Genesis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Which release a process is, as it tells its operators.
///
/// @param rulesKnown the highest version of the rules that it knows. It knows all those below
public record Build(String release, int rulesKnown) {
    public static final Build THIS = new Build(ownRelease(), Genesis.LATEST_RULES);

    /// The last release that reported none, and the only one of those that can run beside this one.
    private static final Build SILENT = new Build("3.0.0", 2);

    /// That of the process which gave this answer to `/v1/status`.
    public static Build reportedIn(JsonNode status) {
        return new Build(
                status.path("build").asString(SILENT.release),
                status.path("rules_known").asInt(SILENT.rulesKnown));
    }

    public ObjectNode addTo(ObjectNode status) {
        return status.put("build", release).put("rules_known", rulesKnown);
    }

    /// What `meridian --version` prints.
    public String describe() {
        return "meridian " + release + ", which knows versions 1 to " + rulesKnown + " of the rules";
    }

    private static String ownRelease() {
        try (InputStream text = requireNonNull(Build.class.getResourceAsStream("release"))) {
            return new String(text.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
