package meridian.server.objects;

import static meridian.protocol.wire.MalformedException.require;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Set;
import meridian.protocol.json.Json;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.wire.MalformedException;
import meridian.server.process.SettingsFile;
import meridian.transport.process.FolderStore;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The `object_store` object of a settings file.
public sealed interface StoreSettings {
    /// Contacts nothing yet, so a store that is down holds up no start.
    ///
    /// @throws StartupException if the secret cannot be read
    ObjectStore open();

    /// The same for the process of a data folder, which notices when a store that it has used is not mounted.
    default ObjectStore openFor(Path data) {
        return open();
    }

    ObjectNode toJson();

    static StoreSettings fromJson(JsonNode json, SettingsFile file) {
        if (json.has("folder")) {
            Json.allowOnly(json, "folder");
            return new Folder(file.path(json, "folder"));
        }
        Json.allowOnly(json, "endpoint", "region", "bucket", "access_key", "secret_key_file");
        return new Bucket(
                Json.parsed(json, "endpoint", StoreSettings::parseEndpoint),
                json.has("region") ? Json.text(json, "region") : Bucket.DEFAULT_REGION,
                Json.text(json, "bucket"),
                Json.text(json, "access_key"),
                file.path(json, "secret_key_file"));
    }

    private static URI parseEndpoint(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new MalformedException("it is not a URL: " + e.getReason());
        }
    }

    record Folder(Path path) implements StoreSettings {
        @Override
        public ObjectStore open() {
            return FolderStore.in(path);
        }

        @Override
        public ObjectStore openFor(Path data) {
            return FolderStore.in(path, data);
        }

        @Override
        public ObjectNode toJson() {
            return Json.object().put("folder", path.toString());
        }
    }

    record Bucket(URI endpoint, String region, String bucket, String accessKey, Path secretKeyFile)
            implements StoreSettings {
        public static final String DEFAULT_REGION = "us-east-1";
        private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");

        public Bucket {
            require(
                    endpoint.getHost() != null && endpoint.getUserInfo() == null && endpoint.getQuery() == null,
                    "'endpoint' must be like https://HOST:PORT");
            require(
                    "https".equals(endpoint.getScheme())
                            || ("http".equals(endpoint.getScheme()) && LOOPBACK.contains(endpoint.getHost())),
                    "'endpoint' must begin with https://, or with http:// on loopback");
            // The client would take a bucket that is named like one of Amazon's special kinds for that kind.
            require(
                    bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]") && !bucket.matches(".*--[a-z]+-s3"),
                    "'bucket' must be a plain name of 3 to 63 lower-case letters, digits, dots and dashes");
            require(region.matches("[A-Za-z0-9-]{1,63}"), "'region' must be a name like " + DEFAULT_REGION);
            require(!accessKey.isBlank(), "'access_key' is empty");
        }

        @Override
        public ObjectStore open() {
            String secret = SecretFiles.read(secretKeyFile);
            if (secret.isEmpty()) throw new StartupException("bad_secret_file", secretKeyFile + " is empty");
            return new BucketStore(this, secret);
        }

        @Override
        public ObjectNode toJson() {
            return Json.object()
                    .put("endpoint", endpoint.toString())
                    .put("region", region)
                    .put("bucket", bucket)
                    .put("access_key", accessKey)
                    .put("secret_key_file", secretKeyFile.toString());
        }
    }
}
