package meridian.server.http;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/// Trusts what the authorities of `client_ca` have issued. It also trusts the server's own certificate, which the
/// commands in its folder show.
final class CallerTrust implements X509TrustManager {
    private final X509Certificate own;
    private final X509TrustManager issued;

    CallerTrust(X509Certificate own, List<X509Certificate> authorities) throws GeneralSecurityException, IOException {
        this.own = own;
        var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
        anchors.load(null, null);
        for (X509Certificate authority : authorities) anchors.setCertificateEntry("" + anchors.size(), authority);
        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(anchors);
        issued = (X509TrustManager) factory.getTrustManagers()[0];
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        if (chain[0].equals(own)) return;
        // The JDK does not look at the dates of a certificate that is itself listed.
        chain[0].checkValidity();
        issued.checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        throw new CertificateException("only callers are judged here");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return issued.getAcceptedIssuers();
    }
}
