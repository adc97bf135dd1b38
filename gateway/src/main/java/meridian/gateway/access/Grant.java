package meridian.gateway.access;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.server.process.SettingsFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// One of a bank's tokens, as the settings describe it.
///
/// @param name stands for the token in the log
/// @param file holds the secret
public record Grant(String name, Path file, Set<Scope> scopes) {
    public Grant {
        require(name.matches("[A-Za-z0-9._-]{1,64}"), "a token's name is up to 64 letters, digits, dots and dashes");
        require(!scopes.isEmpty(), "the token '" + name + "' has no scopes");
        scopes = Set.copyOf(scopes);
    }

    /// The token that a bank gives to its payment application.
    public static Grant payments(Path file) {
        return new Grant("payments", file, Set.of(Scope.READ, Scope.PAY));
    }

    /// The further tokens that every generated layout has, in a bank's folder: one for each other scope, which can
    /// also read.
    public static List<Grant> standard(Path folder) {
        return Stream.of(Scope.READ, Scope.TREASURY, Scope.OPERATE)
                .map(scope ->
                        new Grant(scope.label(), standardFile(folder, scope), Set.copyOf(List.of(Scope.READ, scope))))
                .toList();
    }

    /// Where a generated layout keeps the token for this scope.
    public static Path standardFile(Path folder, Scope scope) {
        return folder.resolve(scope == Scope.PAY ? "token" : scope.label() + ".token");
    }

    public static Grant fromJson(JsonNode json, SettingsFile file) {
        Json.allowOnly(json, "name", "file", "scopes");
        return new Grant(
                Json.text(json, "name"),
                file.path(json, "file"),
                Set.copyOf(Json.texts(json, "scopes", Scope.values().length, Scope::labelled)));
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.object().put("name", name).put("file", file.toString());
        scopes.stream().sorted().map(Scope::label).forEach(json.putArray("scopes")::add);
        return json;
    }
}
