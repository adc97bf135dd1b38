package meridian.node;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.roster.Address;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.storage.StorageSettings;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import meridian.server.http.HttpSettings;
import meridian.server.objects.StoreSettings;
import meridian.server.process.SettingsFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A node's settings file. `docs/settings.md` describes each field.
///
/// @param openingBalances the file whose digest is in the genesis
/// @param listen for other nodes and gateways, where that differs from the node's address on the ledger
/// @param tokenFile guards the exports, and off loopback everything but `/health`
/// @param readTokenFile admits to status, metrics and evidence alone
/// @param objectStore where sealed blocks go; without one they stay in the data folder
public record NodeSettings(
        String name,
        Path genesis,
        Path openingBalances,
        Path identityKey,
        Path data,
        @Nullable Address listen,
        HttpSettings http,
        @Nullable Path tokenFile,
        @Nullable Path readTokenFile,
        FollowerSettings follower,
        Timing timing,
        @Nullable StoreSettings objectStore) {
    private static final String FORMAT = "meridian-node/2";

    /// It had no `read_token_file`, and is read as it is.
    private static final String FIRST_FORMAT = "meridian-node/1";

    /// With the default retention, snapshots and timing.
    public NodeSettings(
            String name,
            Path genesis,
            Path openingBalances,
            Path identityKey,
            Path data,
            @Nullable Address listen,
            HttpSettings http,
            @Nullable Path tokenFile,
            @Nullable Path readTokenFile) {
        this(
                name,
                genesis,
                openingBalances,
                identityKey,
                data,
                listen,
                http,
                tokenFile,
                readTokenFile,
                FollowerSettings.defaults(),
                Timing.DEFAULT,
                null);
    }

    public NodeSettings withData(Path folder) {
        return new NodeSettings(
                name,
                genesis,
                openingBalances,
                identityKey,
                folder,
                listen,
                http,
                tokenFile,
                readTokenFile,
                follower,
                timing,
                objectStore);
    }

    /// Null if none is set.
    public @Nullable ObjectStore openObjectStore() {
        return objectStore == null ? null : objectStore.openFor(data);
    }

    /// Every path in the result is absolute.
    public static NodeSettings read(Path file) {
        return new SettingsFile(file).read(FORMAT, FIRST_FORMAT, NodeSettings::fromJson);
    }

    private static NodeSettings fromJson(JsonNode json, SettingsFile file) {
        Json.allowOnly(
                json,
                "format",
                "name",
                "genesis",
                "opening_balances",
                "identity_key",
                "data",
                "listen",
                "http",
                "token_file",
                "read_token_file",
                "retention",
                "tail_bytes",
                "object_store",
                "snapshot_operations",
                "timing_ms");
        return new NodeSettings(
                Json.text(json, "name"),
                file.path(json, "genesis"),
                file.path(json, "opening_balances"),
                file.path(json, "identity_key"),
                file.path(json, "data"),
                Json.optional(json, "listen", Address::parse),
                HttpSettings.fromJson(Json.child(json, "http"), file),
                file.optionalPath(json, "token_file"),
                file.optionalPath(json, "read_token_file"),
                followerIn(json).withStorage(storageIn(json)),
                timingIn(json),
                objectStoreIn(json, file));
    }

    private static @Nullable StoreSettings objectStoreIn(JsonNode json, SettingsFile file) {
        if (!json.has("object_store")) return null;
        MalformedException.require(
                storageIn(json).retention() != Retention.PRUNE,
                "a node that prunes keeps no old blocks, so it takes no 'object_store'");
        return StoreSettings.fromJson(Json.child(json, "object_store"), file);
    }

    private static Timing timingIn(JsonNode json) {
        if (!json.has("timing_ms")) return Timing.DEFAULT;
        JsonNode given = Json.child(json, "timing_ms");
        Json.allowOnly(given, Stream.of(Span.values()).map(Span::code).toArray(String[]::new));
        return new Timing(Stream.of(Span.values())
                .filter(span -> given.has(span.code()))
                .collect(Collectors.toMap(span -> span, span -> Json.integer(given, span.code()))));
    }

    private static FollowerSettings followerIn(JsonNode json) {
        FollowerSettings defaults = FollowerSettings.defaults();
        if (!json.has("snapshot_operations")) return defaults;
        int operations = Json.integer(json, "snapshot_operations", 1000, 100_000_000);
        return defaults.withSizes(operations, defaults.chunkLevel(), defaults.replyBytes());
    }

    private static StorageSettings storageIn(JsonNode json) {
        StorageSettings defaults = StorageSettings.defaults();
        long tailBytes = json.has("tail_bytes") ? Json.integer(json, "tail_bytes") : defaults.tailBytes();
        MalformedException.require(tailBytes >= 0, "'tail_bytes' cannot be negative");
        return defaults.withRetention(
                json.has("retention") ? Json.oneOf(json, "retention", Retention.values()) : defaults.retention(),
                tailBytes);
    }

    /// Writes the paths as they are, so relative ones must start from the folder that the file will be in.
    public byte[] toJson() {
        var json = Json.object()
                .put("format", FORMAT)
                .put("name", name)
                .put("genesis", genesis.toString())
                .put("opening_balances", openingBalances.toString())
                .put("identity_key", identityKey.toString())
                .put("data", data.toString());
        if (listen != null) json.put("listen", listen.toString());
        json.set("http", http.toJson());
        if (tokenFile != null) json.put("token_file", tokenFile.toString());
        if (readTokenFile != null) json.put("read_token_file", readTokenFile.toString());
        if (follower.snapshotWork() != FollowerSettings.defaults().snapshotWork()) {
            json.put("snapshot_operations", follower.snapshotWork());
        }
        for (Span span : Span.values()) {
            if (timing.changed().containsKey(span))
                json.withObjectProperty("timing_ms").put(span.code(), timing.millis(span));
        }
        StorageSettings storage = follower.storage();
        json.put("retention", Json.nameOf(storage.retention())).put("tail_bytes", storage.tailBytes());

        if (objectStore != null) json.set("object_store", objectStore.toJson());
        return Json.toBytes(json);
    }
}
