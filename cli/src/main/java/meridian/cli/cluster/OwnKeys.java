package meridian.cli.cluster;

import static java.util.Objects.requireNonNull;

import java.net.Socket;
import java.net.URI;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.server.http.HttpSettings;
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
        String host = engine.getPeerHost();
        for (Entry process : cluster.processes()) {
            URI url = URI.create(process.url());
            if (url.getPort() != engine.getPeerPort()
                    || !List.of(host, "[" + host + "]").contains(url.getHost())) continue;
            var key = OwnSettings.httpOf(cluster.settingsOf(process)).flatMap(HttpSettings::ownKey);
            if (key.isEmpty()) continue;
            byProcess.put(process.name(), key.get());
            return process.name();
        }
        return null;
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
