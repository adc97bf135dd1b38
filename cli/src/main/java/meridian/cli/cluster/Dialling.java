package meridian.cli.cluster;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/// Sends requests to the first of a name's addresses that takes a connection. The JDK's client tries only one.
final class Dialling implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private final SSLContext tls;

    /// By the name that a certificate must have when an address is dialled in its place, or the empty one.
    private final Map<String, HttpClient> clients = new ConcurrentHashMap<>();

    /// By name and port, the position of the address to try first.
    private final Map<String, Integer> positions = new ConcurrentHashMap<>();

    Dialling(SSLContext tls) {
        this.tls = tls;
    }

    static String nameCalledBy(SSLEngine engine) {
        var names = engine.getSSLParameters().getServerNames();
        return names != null && !names.isEmpty() && names.getFirst() instanceof SNIHostName name
                ? name.getAsciiName()
                : engine.getPeerHost();
    }

    <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> body) throws IOException, InterruptedException {
        var coming = sendAsync(request, body);
        try {
            return coming.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            coming.cancel(true);
        }
    }

    /// Cancelling it ends the exchange.
    <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> body) {
        var answer = new CompletableFuture<HttpResponse<T>>();
        attempt(request, body, positions.getOrDefault(request.uri().getAuthority(), 0), 1, answer);
        return answer;
    }

    @Override
    public void close() {
        clients.values().forEach(HttpClient::shutdownNow);
    }

    private <T> void attempt(
            HttpRequest request,
            BodyHandler<T> body,
            int position,
            int attempts,
            CompletableFuture<HttpResponse<T>> answer) {
        String name = request.uri().getHost();
        List<InetAddress> known = position == 0 ? List.of() : addressesOf(name);
        var coming = position >= known.size()
                ? clientFor("").sendAsync(request, body)
                : clientFor(name).sendAsync(sentTo(known.get(position), request), body);
        var _ = answer.whenComplete((_, failure) -> {
            if (failure != null) coming.cancel(true);
        });
        var _ = coming.whenComplete((response, failure) -> {
            if (failure == null) {
                answer.complete(response);
                return;
            }
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            boolean isUnsent = cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
            int count = isUnsent ? addressesOf(name).size() : 0;
            if (count > 1) positions.put(request.uri().getAuthority(), (position + 1) % count);
            if (attempts < count && !answer.isDone())
                attempt(request, body, (position + 1) % count, attempts + 1, answer);
            else answer.completeExceptionally(failure);
        });
    }

    private HttpClient clientFor(String name) {
        return clients.computeIfAbsent(name, _ -> {
            var builder = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .connectTimeout(CONNECT_TIMEOUT)
                    .sslContext(tls);
            if (name.isEmpty()) return builder.build();
            SSLParameters named = tls.getDefaultSSLParameters();
            named.setServerNames(List.of(new SNIHostName(name)));
            return builder.sslParameters(named).build();
        });
    }

    private static HttpRequest sentTo(InetAddress address, HttpRequest request) {
        URI uri = request.uri();
        String literal = address.getHostAddress();
        String host = literal.contains(":") ? "[" + literal + "]" : literal;
        String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
        String port = uri.getPort() < 0 ? "" : ":" + uri.getPort();
        return HttpRequest.newBuilder(request, (_, _) -> true)
                .uri(URI.create(uri.getScheme() + "://" + host + port + uri.getRawPath() + query))
                .build();
    }

    private static List<InetAddress> addressesOf(String name) {
        try {
            return List.of(InetAddress.getAllByName(name));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
