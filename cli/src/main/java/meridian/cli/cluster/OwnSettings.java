package meridian.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.access.TokenFile;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpSettings;
import meridian.server.process.SettingsFile;
import meridian.transport.process.StartupException;
import tools.jackson.databind.JsonNode;

/// What a process's settings say of the things that `cluster.json` lists too. The process goes by its settings, so
/// commands must.
final class OwnSettings {
    private OwnSettings() {}

    /// The entry of a process that has been given TLS, with the address at which it now listens. Any other address
    /// stays as listed, since it may be a proxy's.
    static Entry located(Path dir, Entry entry) {
        if (!entry.url().startsWith("http:")) return entry;
        return httpOf(dir.resolve(entry.name()).resolve(Cluster.SETTINGS))
                .filter(http -> http.tls() != null)
                .map(http -> entry.withUrl("https://" + reachable(http.listen())))
                .orElse(entry);
    }

    /// The entry with the token that its file holds now, if this folder runs the process.
    static Entry withPresentToken(Path dir, ClusterFile cluster, Entry entry) {
        if (!entry.host().equals(cluster.thisHost())) return entry;
        boolean isNode = cluster.nodes().stream().anyMatch(node -> node.name().equals(entry.name()));
        Path folder = isNode ? dir.resolve(entry.name()) : dir.resolve(Cluster.BANKS, entry.bank());
        try {
            String token = TokenFile.secretIn(folder.resolve("token"));
            return token.matches("\\p{Print}+") ? entry.withToken(token) : entry;
        } catch (StartupException _) {
            return entry;
        }
    }

    private static Address reachable(Address listen) {
        return List.of("0.0.0.0", "::").contains(listen.host()) ? new Address("127.0.0.1", listen.port()) : listen;
    }

    /// None if the process is on another host, or has a mistake that it names when it starts.
    static Optional<HttpSettings> httpOf(Path settings) {
        try {
            return read(settings, (json, file) -> HttpSettings.fromJson(Json.child(json, "http"), file));
        } catch (StartupException _) {
            return Optional.empty();
        }
    }

    /// None if the process is on another host.
    ///
    /// @throws StartupException if the settings do not say, since a guess could name an old copy
    static Optional<Path> pathOf(Path settings, String field) {
        return read(settings, (json, file) -> file.path(json, field));
    }

    private static <T> Optional<T> read(Path settings, BiFunction<JsonNode, SettingsFile, T> field) {
        if (Files.notExists(settings)) return Optional.empty();
        return Optional.of(SettingsFile.parse(
                settings, "bad_settings", bytes -> field.apply(Json.parse(bytes), new SettingsFile(settings))));
    }
}
