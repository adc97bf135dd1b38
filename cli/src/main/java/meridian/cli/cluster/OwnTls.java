package meridian.cli.cluster;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.wire.Bytes;
import meridian.transport.process.StartupException;

/// Trusts the very certificates that this folder's processes serve, whichever host they are made out to.
final class OwnTls extends X509ExtendedTrustManager {
    private final Cluster cluster;
    private final X509ExtendedTrustManager others;
    private volatile Set<Bytes> own = Set.of();

    private OwnTls(Cluster cluster, X509ExtendedTrustManager others) {
        this.cluster = cluster;
        this.others = others;
    }

    static TrustManager[] beside(TrustManager[] others, Cluster cluster) {
        return new TrustManager[] {new OwnTls(cluster, (X509ExtendedTrustManager) others[0])};
    }

    /// A process serves the last certificate that it could use, and may take up its file's at any moment.
    private Set<Bytes> served() {
        var own = new HashSet<Bytes>();
        for (Entry process : cluster.processes()) {
            if (!process.url().startsWith("https:")) continue;
            add(own, () -> Files.readAllBytes(cluster.listeningFileOf(process)));
            OwnSettings.httpOf(cluster.settingsOf(process)).ifPresent(http -> add(own, http::certificate));
        }
        return own;
    }

    private interface Source {
        byte[] read() throws IOException;
    }

    private static void add(Set<Bytes> own, Source certificate) {
        try {
            own.add(new Bytes(certificate.read()));
        } catch (IOException | StartupException _) {
            // The process is on another host or has not started, and names a mistake when it starts.
        }
    }

    private boolean isOwn(X509Certificate[] chain) throws CertificateException {
        var shown = new Bytes(chain[0].getEncoded());
        if (!own.contains(shown)) own = served();
        return own.contains(shown);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        if (!isOwn(chain)) others.checkServerTrusted(chain, type, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        if (!isOwn(chain)) others.checkServerTrusted(chain, type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        if (!isOwn(chain)) others.checkServerTrusted(chain, type);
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
