package meridian.cli.cluster;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.api.Api;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Calls the HTTP servers of a cluster's nodes and gateways, each with its token.
public final class ClusterHttp implements AutoCloseable {

    private static final Duration BODY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_ERROR_BYTES = 4096;

    /// A command's first call spends a third of this on loading classes.
    public static final Duration SILENCE = Duration.ofMillis(300);

    private final Dialling dialling;
    private final Duration silence;
    private final AtomicLong floor = new AtomicLong();

    public ClusterHttp(Cluster cluster) throws IOException {
        this(cluster, SILENCE);
    }

    /// @param silence after this long with no answer from a gateway, the bank's next one is called too
    public ClusterHttp(Cluster cluster, Duration silence) throws IOException {
        this.silence = silence;
        dialling = new Dialling(trusting(cluster));
    }

    public Duration silence() {
        return silence;
    }

    /// A GET, unless the caller makes it something else.
    ///
    /// @param timeout until the answer's headers
    public static HttpRequest.Builder request(Entry target, String pathAndQuery, Duration timeout) {
        return HttpRequest.newBuilder(URI.create(target.url() + pathAndQuery))
                .header("Authorization", "Bearer " + target.token())
                .header("Content-Type", "application/json")
                .timeout(timeout);
    }

    /// Sends a request that must succeed, and returns the whole answer.
    ///
    /// @throws Unanswered if there was none
    /// @throws CommandFailure with the server's reason, if it answered with an error
    public byte[] exchange(Entry target, HttpRequest.Builder request) throws InterruptedException {
        return fetch(target, request).body();
    }

    /// Like [#exchange], with the headers.
    public HttpResponse<byte[]> fetch(Entry target, HttpRequest.Builder request) throws InterruptedException {
        return fetch(target, request, ChronoUnit.FOREVER.getDuration());
    }

    /// The same, for a caller that waits no longer than `limit` for all of it.
    public HttpResponse<byte[]> fetch(Entry target, HttpRequest.Builder request, Duration limit)
            throws InterruptedException {
        // A request's own timeout ends with the headers, and a host can lose power in the middle of a body.
        HttpRequest built = request.build();
        var coming = dialling.sendAsync(built, BodyHandlers.ofByteArray());
        try {
            long patience = Collections.min(
                            List.of(limit, built.timeout().orElseThrow().plus(BODY_TIMEOUT)))
                    .toMillis();
            HttpResponse<byte[]> answer = coming.get(patience, TimeUnit.MILLISECONDS);
            if (answer.statusCode() == 200) return answer;
            throw failure(target, answer, answer.body());
        } catch (TimeoutException e) {
            throw new Unanswered(target, new HttpTimeoutException("the answer did not end"));
        } catch (ExecutionException e) {
            throw new Unanswered(
                    target, e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause()));
        } finally {
            coming.cancel(true);
        }
    }

    /// Like [#exchange], for an answer of any length. The caller closes the body.
    public HttpResponse<InputStream> open(Entry target, HttpRequest.Builder request) throws InterruptedException {
        try {
            HttpResponse<InputStream> answer = dialling.send(request.build(), BodyHandlers.ofInputStream());
            if (answer.statusCode() == 200) return answer;
            try (InputStream body = answer.body()) {
                throw failure(target, answer, body.readNBytes(MAX_ERROR_BYTES));
            }
        } catch (IOException e) {
            throw new Unanswered(target, e);
        }
    }

    /// Asks without waiting. The future ends within `timeout`, and is empty if there was no whole answer by then.
    public CompletableFuture<Optional<HttpResponse<byte[]>>> probe(Entry target, String path, Duration timeout) {
        return dialling.sendAsync(request(target, path, timeout).build(), BodyHandlers.ofByteArray())
                .thenApply(Optional::of)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty());
    }

    /// The highest certified height that this command has seen, at any bank and any gateway.
    public long floor() {
        return floor.get();
    }

    public void raiseFloor(long height) {
        floor.accumulateAndGet(height, Math::max);
    }

    /// Whether the gateway that answered sees no quorum, so that another may know better.
    public static boolean isStale(HttpResponse<?> answer) {
        return answer.headers().firstValue(Api.STALE_HEADER).isPresent();
    }

    private static CommandFailure failure(Entry target, HttpResponse<?> answer, byte[] body) {
        int status = answer.statusCode();
        String cause = target + " answered " + status + reasonIn(body);
        if (status == 404) {
            String asOf = isStale(answer) ? fieldIn(body, "as_of") : "";
            String when = asOf.isEmpty() ? "" : " (at height " + asOf + ")";
            return new Absent(cause + when, fieldIn(body, "error"), isStale(answer));
        }
        if (status == 401 || status == 403) return new Denied(cause);
        if (status == 429 && fieldIn(body, "error").equals("overloaded")) return new Overloaded(cause);
        if (status == 202) return new Pending(cause, body);
        return status == 408 || status == 429 || status >= 500 ? new NotNow(cause) : new CommandFailure(cause);
    }

    private static String fieldIn(byte[] body, String name) {
        try {
            return JsonMapper.shared().readTree(body).path(name).asString("");
        } catch (JacksonException notJson) {
            return "";
        }
    }

    private static String reasonIn(byte[] body) {
        try {
            JsonNode error = JsonMapper.shared().readTree(body);
            return ": " + error.path("message").asString(error.toString());
        } catch (JacksonException notJson) {
            return "";
        }
    }

    /// Also without a certificate, since the JDK's own context would spend a tenth of a second on its public roots.
    private static SSLContext trusting(Cluster cluster) throws IOException {
        Optional<Path> certificate = cluster.certificateFile();
        try {
            var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            if (certificate.isPresent()) {
                var pem = new ByteArrayInputStream(Files.readAllBytes(certificate.get()));
                anchors.setCertificateEntry(
                        "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(anchors);
            var context = SSLContext.getInstance("TLS");
            context.init(
                    new KeyManager[] {new OwnKeys(cluster)}, OwnTls.beside(trust.getTrustManagers(), cluster), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new CommandFailure(
                    certificate.map(Path::toString).orElse("a tls_certificate") + " is not a certificate: "
                            + Causes.describe(e),
                    e);
        }
    }

    @Override
    public void close() {
        dialling.close();
    }

    /// The process serves, and has no such thing.
    public static final class Absent extends CommandFailure {
        private final String error;
        private final boolean isStale;

        Absent(String cause, String error, boolean isStale) {
            super(cause);
            this.error = error;
            this.isStale = isStale;
        }

        /// See [ClusterHttp#isStale].
        public boolean isStale() {
            return isStale;
        }

        /// The server's code, such as `unknown_id`, or empty.
        public String error() {
            return error;
        }
    }

    /// The process does not take this token, which another of the bank's may.
    public static final class Denied extends CommandFailure {
        public Denied(String cause) {
            super(cause);
        }
    }

    /// The process is starting, busy or failing, and may serve the same request in a moment. A request that changes
    /// something may still have had its effect.
    public static sealed class NotNow extends CommandFailure {
        NotNow(String cause) {
            super(cause);
        }
    }

    /// The request is under way, and the body says how far.
    public static final class Pending extends NotNow {
        private final byte[] body;

        Pending(String cause, byte[] body) {
            super(cause);
            this.body = body;
        }

        public byte[] body() {
            return body;
        }
    }

    /// The process has too much to do. This request did nothing, which says nothing of an earlier one.
    public static final class Overloaded extends NotNow {
        Overloaded(String cause) {
            super(cause);
        }
    }

    /// The process is down, paused or out of reach. A request that changes something may still have had its effect.
    public static final class Unanswered extends RuntimeException {
        Unanswered(Entry target, IOException cause) {
            super(
                    target + " does not answer at " + target.url() + ": "
                            + (cause instanceof HttpTimeoutException ? "timed out" : Causes.describe(cause)),
                    cause);
        }
    }
}
