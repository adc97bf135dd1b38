package meridian.cli.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.GatewaySettings;
import meridian.node.NodeSettings;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpSettings;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// How commands reach a process of this folder whose settings have been given TLS since `cluster.json` was written.
final class OwnTls extends X509ExtendedTrustManager {
    private final Set<Certificate> own;
    private final X509ExtendedTrustManager others;

    private OwnTls(Set<Certificate> own, X509ExtendedTrustManager others) {
        this.own = own;
        this.others = others;
    }

    /// The entry, with the address at which the process now listens.
    static Entry located(Path dir, Entry entry) {
        HttpSettings http = entry.url().startsWith("http:") ? settingsWithTls(dir, entry) : null;
        if (http == null) return entry;
        Address listen = http.listen();
        boolean isAny = List.of("0.0.0.0", "::").contains(listen.host());
        return entry.withUrl("https://" + (isAny ? new Address("127.0.0.1", listen.port()) : listen));
    }

    /// Also trusts the very certificates that the folder's settings name, whichever host they are made out to.
    static TrustManager[] beside(TrustManager[] others, Cluster cluster) throws IOException, CertificateException {
        var own = new HashSet<Certificate>();
        for (Entry process : cluster.processes()) {
            HttpSettings http = process.url().startsWith("https:") ? settingsWithTls(cluster.dir(), process) : null;
            HttpSettings.Tls tls = http == null ? null : http.tls();
            if (tls == null || !Files.isReadable(tls.certificate())) continue;
            try (InputStream pem = Files.newInputStream(tls.certificate())) {
                own.add(CertificateFactory.getInstance("X.509").generateCertificate(pem));
            }
        }
        return new TrustManager[] {new OwnTls(own, (X509ExtendedTrustManager) others[0])};
    }

    private static @Nullable HttpSettings settingsWithTls(Path dir, Entry process) {
        Path file = dir.resolve(process.name()).resolve(Cluster.SETTINGS);
        try {
            if (!Files.readString(file).contains("tls_certificate")) return null;
            return process.kind() == ProcessKind.GATEWAY
                    ? GatewaySettings.read(file).http()
                    : NodeSettings.read(file).http();
        } catch (IOException | StartupException _) {
            // It is on another host, or names the mistake when it starts.
            return null;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        if (!own.contains(chain[0])) others.checkServerTrusted(chain, type, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        if (!own.contains(chain[0])) others.checkServerTrusted(chain, type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        if (!own.contains(chain[0])) others.checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        others.checkClientTrusted(chain, type, engine);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        others.checkClientTrusted(chain, type, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        others.checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return others.getAcceptedIssuers();
    }
}
