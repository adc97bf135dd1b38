package meridian.server.http;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/// Demands a certificate of one connection's caller, if the server has a `client_ca`. The handshake alone would not
/// do: probes have no certificate, and a connection can outlast its certificate or that one's authority.
final class CallerCertificate {
    private static final Pattern PROBES = Pattern.compile("/livez|/health(/[^/]+)?");
    private static final long CHECK_EVERY_MILLIS = 60_000;

    private final ServerTls tls;
    private final SSLEngine engine;
    private final X509Certificate serversOwn;
    private @Nullable CallerTrust checkedBy;
    private long checkedUntilMillis;

    CallerCertificate(ServerTls tls, SSLEngine engine) {
        this.tls = tls;
        this.engine = engine;
        serversOwn = tls.chain().getFirst();
    }

    /// `party` is that of the request's token.
    void require(Request request, @Nullable String party) {
        CallerTrust trust = tls.identity().callers();
        if (trust == null) return;
        long nowMillis = System.currentTimeMillis();
        if (trust.equals(checkedBy) && nowMillis <= checkedUntilMillis) return;
        if (PROBES.matcher(request.path()).matches()) return;
        try {
            var chain = (X509Certificate[]) engine.getSession().getPeerCertificates();
            // A command that is under way must not be cut off by a renewal.
            if (chain[0].equals(serversOwn)) return;
            trust.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
            if (party == null) return;
            tls.saw(party, chain[0]);
            checkedBy = trust;
            long expiryMillis = chain[0].getNotAfter().toInstant().toEpochMilli();
            checkedUntilMillis = Math.min(expiryMillis, nowMillis + CHECK_EVERY_MILLIS);
        } catch (SSLPeerUnverifiedException | CertificateException _) {
            throw new HttpError(403, "certificate_required", "connect with a valid certificate of a listed authority");
        }
    }
}
