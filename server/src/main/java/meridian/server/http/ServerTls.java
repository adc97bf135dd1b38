package meridian.server.http;

import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import meridian.server.process.Launch;
import meridian.server.process.Reload;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// What a server's TLS files last held that could serve. A connection keeps the certificate with which it began.
public final class ServerTls {
    private static final System.Logger LOG = System.getLogger(ServerTls.class.getName());
    private static final long CALLER_MEMORY_MILLIS = Duration.ofDays(8).toMillis();
    private static final int MAX_CALLERS = 4096;

    /// The holder of a client certificate, and the party whose token it showed.
    public record Subject(String party, String name) {}

    private record Sighting(X509Certificate certificate, long timeMillis) {}

    private record Loaded(ServerIdentity identity, TlsEngines engines) {
        Loaded(ServerIdentity identity) {
            this(identity, identity.engines());
        }
    }

    private final Reload reload = new Reload();
    private final Map<Subject, Sighting> callers = new ConcurrentHashMap<>();
    private volatile Loaded loaded;

    ServerTls(ServerIdentity first) {
        loaded = new Loaded(first);
        first.keepKeyForCommands();
    }

    ServerIdentity identity() {
        return loaded.identity;
    }

    SSLEngine newEngine() {
        return loaded.engines.next();
    }

    /// Takes up these files if they have changed. Returns why they cannot serve, as halfway through a renewal, or null.
    public synchronized @Nullable StartupException follow(HttpSettings.Tls files) {
        reload.ifChanged(files.all(), () -> {
            var next = new ServerIdentity(files);
            if (next.chain().equals(chain()) && next.authorities().equals(authorities())) return;
            loaded = new Loaded(next);
            next.keepKeyForCommands();
            Launch.announceListening(next.certificate());
            LOG.log(Level.INFO, "took up " + files.all());
        });
        return reload.refusal();
    }

    public List<X509Certificate> chain() {
        return identity().chain();
    }

    /// Those of `client_ca`.
    public List<X509Certificate> authorities() {
        return identity().authorities();
    }

    void saw(String party, X509Certificate certificate) {
        var subject = new Subject(party, certificate.getSubjectX500Principal().getName());
        if (callers.size() < MAX_CALLERS || callers.containsKey(subject))
            callers.put(subject, new Sighting(certificate, System.currentTimeMillis()));
    }

    /// The certificate that each recent caller showed last.
    public Map<Subject, X509Certificate> callers() {
        callers.values().removeIf(seen -> System.currentTimeMillis() - seen.timeMillis > CALLER_MEMORY_MILLIS);
        return callers.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().certificate));
    }
}
