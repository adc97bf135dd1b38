package meridian.server.metrics;

import io.micrometer.core.instrument.Tags;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.server.http.ServerTls;
import meridian.server.http.ServerTls.Subject;
import org.jspecify.annotations.Nullable;

/// When a server's certificates expire, and whether its files could be taken up. With no certificate it is `NaN`.
public final class CredentialMetrics {
    private final @Nullable ServerTls tls;
    private final String partyTag;
    private final Metrics metrics;
    private volatile Map<Subject, X509Certificate> callers = Map.of();
    private volatile int refusals;

    /// `partyTag` is the label for whose token a caller showed.
    public CredentialMetrics(Metrics metrics, @Nullable ServerTls tls, String partyTag) {
        this.tls = tls;
        this.partyTag = partyTag;
        this.metrics = metrics;
        metrics.gauge("reload.refusals", "Changed files that could not be taken up", Tags.empty(), () -> refusals);
        showCaller(new Subject("", ""));
        String name = "tls.expiry.timestamp.seconds";
        String help = "When the first certificate of that file expires";
        metrics.gauge(
                name,
                help,
                Tags.of("file", "tls_certificate"),
                () -> firstExpiry(tls == null ? List.of() : tls.chain()));
        metrics.gauge(
                name,
                help,
                Tags.of("file", "client_ca"),
                () -> firstExpiry(tls == null ? List.of() : tls.authorities()));
    }

    /// Call after each look at the files.
    public void update(int refused) {
        refusals = refused;
        if (tls == null) return;
        Map<Subject, X509Certificate> before = callers;
        callers = tls.callers();
        for (Subject old : before.keySet()) {
            if (!callers.containsKey(old)) metrics.forget("subject", old.name());
        }
        callers.keySet().forEach(this::showCaller);
    }

    private void showCaller(Subject subject) {
        metrics.gaugeIfAbsent(
                "tls.caller.expiry.timestamp.seconds",
                "Of the certificate that a caller last showed",
                Tags.of(partyTag, subject.party(), "subject", subject.name()),
                () -> firstExpiry(
                        Optional.ofNullable(callers.get(subject)).stream().toList()));
    }

    private static double firstExpiry(List<X509Certificate> certificates) {
        return certificates.stream()
                .mapToDouble(each -> each.getNotAfter().toInstant().getEpochSecond())
                .min()
                .orElse(Double.NaN);
    }
}
