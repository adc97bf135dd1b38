package meridian.server.http;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Optional;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.server.process.SettingsFile;
import meridian.transport.io.Addresses;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The `http` object of a settings file.
public record HttpSettings(Address listen, @Nullable Tls tls) {
    /// PEM files: the certificate chain, and its PKCS#8 private key, which only its owner may read.
    ///
    /// @param clientCa the authorities of which every caller must show a certificate, or null
    public record Tls(Path certificate, Path key, @Nullable Path clientCa) {
        public Tls(Path certificate, Path key) {
            this(certificate, key, null);
        }

        List<Path> all() {
            return clientCa == null ? List.of(certificate, key) : List.of(certificate, key, clientCa);
        }
    }

    public boolean isLoopback() {
        return Addresses.resolve(listen).getAddress().isLoopbackAddress();
    }

    /// For a process to call before it does anything that it cannot take back.
    ///
    /// @throws StartupException if a server could not work with these settings
    public void check() {
        var _ = identity();
    }

    /// The server's own certificate in DER, or no bytes without TLS.
    public byte[] certificate() {
        try {
            return tls == null
                    ? new byte[0]
                    : PemFiles.chain(tls.certificate).getFirst().getEncoded();
        } catch (IOException | GeneralSecurityException e) {
            throw new StartupException("bad_tls_files", "cannot read tls_certificate: " + e);
        }
    }

    /// What the commands in the server's folder show to it as their client certificate.
    public Optional<KeyStore.PrivateKeyEntry> ownKey() {
        return Optional.ofNullable(tls).map(files -> new ServerIdentity(files).entry());
    }

    @Nullable
    ServerIdentity identity() {
        if (tls != null) return new ServerIdentity(tls);
        if (isLoopback()) return null;
        throw new StartupException("tls_required", listen.host() + " is not loopback, so it needs TLS");
    }

    public static HttpSettings fromJson(JsonNode json, SettingsFile file) {
        Json.allowOnly(json, "listen", "tls_certificate", "tls_key", "client_ca");
        boolean hasTls = json.has("tls_certificate") || json.has("tls_key") || json.has("client_ca");
        return new HttpSettings(
                Json.parsed(json, "listen", Address::parse),
                hasTls
                        ? new Tls(
                                file.path(json, "tls_certificate"),
                                file.path(json, "tls_key"),
                                file.optionalPath(json, "client_ca"))
                        : null);
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.object().put("listen", listen.toString());
        if (tls != null) {
            json.put("tls_certificate", tls.certificate.toString()).put("tls_key", tls.key.toString());
            if (tls.clientCa != null) json.put("client_ca", tls.clientCa.toString());
        }
        return json;
    }
}
