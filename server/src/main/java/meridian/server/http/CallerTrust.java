package meridian.server.http;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/// Trusts what the authorities of `client_ca` have issued. It also trusts the server's own certificate, which the
/// commands in its folder show.
final class CallerTrust implements X509TrustManager {
    private final X509Certificate own;
    private final List<X509Certificate> authorities;

    CallerTrust(X509Certificate own, List<X509Certificate> authorities) {
        this.own = own;
        this.authorities = List.copyOf(authorities);
    }

    /// The JDK does not look at the dates of a certificate that is itself listed.
    private X509TrustManager ofThoseInDate() throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
        anchors.load(null, null);
        for (X509Certificate authority : authorities) {
            if (!now.isBefore(authority.getNotBefore().toInstant())
                    && !now.isAfter(authority.getNotAfter().toInstant()))
                anchors.setCertificateEntry("" + anchors.size(), authority);
        }
        if (anchors.size() == 0) throw new CertificateException("no authority of client_ca is valid now");

        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(anchors);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        if (chain[0].equals(own)) return;
        chain[0].checkValidity();
        try {
            ofThoseInDate().checkClientTrusted(chain, type);
        } catch (GeneralSecurityException | IOException e) {
            throw e instanceof CertificateException refusal ? refusal : new CertificateException(e);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        throw new CertificateException("only callers are judged here");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }
}
