package meridian.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.roster.Address;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.server.http.HttpError;
import meridian.server.http.HttpLimits;
import meridian.server.http.HttpServer;
import meridian.server.http.HttpSettings;
import meridian.server.http.Request;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Token;
import meridian.testkit.load.drive.Load;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// The first load host, which starts all hosts together and collects their transcripts. One host's banks cannot be
/// checked alone, since each outcome depends on what the others paid in.
final class Convener implements AutoCloseable {
    static final String CLOCK = "/v1/clock/";
    static final String JOIN = "/v1/join/";
    static final String END = "/v1/end/";
    static final String TRANSCRIPTS = "/v1/transcripts/";
    static final Duration PATIENCE = Duration.ofMinutes(3);

    /// Time for every host to hear of the start, and for its payees to begin to listen.
    private static final Duration LEAD = Duration.ofSeconds(2);

    private static final String BYTES = "application/octet-stream";
    private static final HttpLimits LIMITS = new HttpLimits(1 << 30, 8L << 30, 1024, PATIENCE.toMillis());

    private final Map<String, CompletableFuture<byte[]>> arrivals = new TreeMap<>();
    private final Map<String, CompletableFuture<byte[]>> heights = new TreeMap<>();
    private final Map<String, CompletableFuture<byte[]>> transcripts = new TreeMap<>();
    private final CompletableFuture<Response> started = new CompletableFuture<>();
    private final CompletableFuture<Response> ended = new CompletableFuture<>();
    private final CompletableFuture<Response> received = new CompletableFuture<>();
    private final IoThreads threads = new IoThreads("convener", 1);
    private final @Nullable HttpServer server;

    /// It listens only if other hosts offer the load of banks that are not its own.
    Convener(Cluster cluster, List<Entry> own) {
        Entry first = cluster.gateways().getFirst();
        for (Entry gateway : cluster.gateways()) {
            if (own.contains(gateway)) continue;
            arrivals.put(gateway.host(), new CompletableFuture<>());
            heights.put(gateway.host(), new CompletableFuture<>());
            transcripts.put(gateway.host(), new CompletableFuture<>());
        }
        server = arrivals.isEmpty() ? null : listen(cluster, Token.read(cluster.tokenFileOf(first.bank())));
    }

    private HttpServer listen(Cluster cluster, Token token) {
        var routes = new Routes(Map.of(token, "bench"));
        routes.add("POST", CLOCK + "{host}", request -> {
            if (!token.equals(Token.shownBy(request))) throw Token.unauthorized();
            return Routes.Handler.immediate(_ ->
                    Response.of(200, BYTES, new Writer().i64(System.nanoTime()).toBytes()));
        });
        routes.add("POST", JOIN + "{host}", request -> admit(request, token, arrivals, started));
        routes.add("POST", END + "{host}", request -> admit(request, token, heights, ended));
        routes.add("POST", TRANSCRIPTS + "{host}", request -> admit(request, token, transcripts, received));
        var tls = new HttpSettings.Tls(
                cluster.certificateFile().orElseThrow(), cluster.dir().resolve(Cluster.CERTIFICATE_KEY));
        var settings = new HttpSettings(new Address("0.0.0.0", cluster.file().basePort()), tls);
        return new HttpServer(threads, settings, LIMITS, routes);
    }

    private static Routes.Handler admit(
            Request head,
            Token token,
            Map<String, CompletableFuture<byte[]>> bodies,
            CompletionStage<Response> answer) {
        if (!token.equals(Token.shownBy(head))) throw Token.unauthorized();
        CompletableFuture<byte[]> body = bodies.get(head.pathParameter("host"));
        if (body == null) throw new HttpError(404, "unknown_host", "that host has no gateways");
        return request -> {
            body.complete(request.body());
            return answer;
        };
    }

    /// Waits until every host has come with the same terms, and lets them go. Returns the start with its time.
    Start start(String terms, Start start) throws InterruptedException, ExecutionException {
        for (var arrival : arrivals.entrySet()) {
            if (terms.equals(new String(await(arrival), UTF_8))) continue;
            throw new CommandFailure("bench on " + arrival.getKey() + " was given other options than here");
        }
        Start timed = start.at(System.nanoTime() + LEAD.toNanos());
        started.complete(Response.of(200, BYTES, timed.encoded()));
        return timed;
    }

    /// Waits until the load of every host is over, and tells them the highest height that any has seen.
    long end(long ownHeight) throws InterruptedException, ExecutionException {
        long highest = ownHeight;
        for (var height : heights.entrySet()) highest = Math.max(highest, Reader.decode(await(height), Reader::u64));
        ended.complete(Response.of(200, BYTES, new Writer().u64(highest).toBytes()));
        return highest;
    }

    /// Adds the other hosts' parts to this one. They keep their gateways open until this is called.
    void collect(Load own) throws InterruptedException, ExecutionException {
        received.complete(Response.of(200, BYTES, new byte[0]));
        for (var part : transcripts.entrySet()) own.addAll(new Reader(await(part)));
    }

    private static byte[] await(Map.Entry<String, CompletableFuture<byte[]>> expected)
            throws InterruptedException, ExecutionException {
        String host = expected.getKey();
        CompletableFuture<byte[]> body = expected.getValue();
        if (!body.isDone()) Terminal.note("Waiting for bench on " + host);
        try {
            return body.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new CommandFailure(
                    "nothing came from " + host + "; run the same bench command on each gateway host", e);
        }
    }

    @Override
    public void close() {
        var calledOff = new HttpError(409, "called_off", "the first host called the run off");
        started.completeExceptionally(calledOff);
        ended.completeExceptionally(calledOff);
        received.completeExceptionally(calledOff);
        if (server != null) server.close();
        threads.close();
    }
}
