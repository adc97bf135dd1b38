package meridian.cli.cluster;

import static java.util.Objects.requireNonNull;

import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.server.http.HttpSettings;
import meridian.server.process.Launch;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Shows a process that demands a client certificate its own, which only its folder can.
final class OwnKeys extends X509ExtendedKeyManager {
    private final Cluster cluster;
    private final Map<String, PrivateKeyEntry> byProcess = new ConcurrentHashMap<>();

    OwnKeys(Cluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
        String host = Dialling.nameCalledBy(engine);
        for (Entry process : cluster.processes()) {
            URI url = URI.create(process.url());
            if (url.getPort() != engine.getPeerPort()
                    || !List.of(host, "[" + host + "]").contains(url.getHost())) continue;
            var key = OwnSettings.httpOf(cluster.settingsOf(process)).flatMap(http -> servedBy(process, http));
            if (key.isEmpty()) continue;
            byProcess.put(process.name(), key.get());
            return process.name();
        }
        return null;
    }

    /// The pair that it has taken up last, or for one that keeps no copy, that of its settings.
    private Optional<PrivateKeyEntry> servedBy(Entry process, HttpSettings http) {
        Path listening = cluster.listeningFileOf(process);
        try {
            return new HttpSettings(http.listen(), new HttpSettings.Tls(listening, Launch.keyBeside(listening)))
                    .ownKey();
        } catch (StartupException _) {
            return inSettings(http);
        }
    }

    private static Optional<PrivateKeyEntry> inSettings(HttpSettings http) {
        try {
            return http.ownKey();
        } catch (StartupException e) {
            Terminal.note("There is no client certificate to show: " + e.getMessage());
            return Optional.empty();
        }
    }

    @Override
    public X509Certificate[] getCertificateChain(String process) {
        return (X509Certificate[]) requireNonNull(byProcess.get(process)).getCertificateChain();
    }

    @Override
    public PrivateKey getPrivateKey(String process) {
        return requireNonNull(byProcess.get(process)).getPrivateKey();
    }

    @Override
    public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
        return new String[0];
    }
}
