package meridian.testkit.chaos.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.gateway.access.Scope;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.Status;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A bank's gateways. Every call ends within a few seconds, with whatever came of it.
///
/// @param chosen the gateway for the next call
/// @param patience how long a write is waited for, before its connection is closed
record Api(Cluster cluster, ClusterHttp http, Gateways gateways, Supplier<Entry> chosen, Duration patience) {
    private static final String WAIT = "timeout_ms=3000";
    private static final String RELOAD = "/v1/directory/reload";
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int HASTY_ONE_IN = 16;
    private static final int MAX_HASTY_MILLIS = 100;

    Api(Cluster cluster, ClusterHttp http, Gateways gateways) {
        this(cluster, http, gateways, gateways::any, PATIENCE);
    }

    /// For one write at one gateway. Now and then its caller hangs up before the answer can come.
    Api attempt(SplittableRandom dice) {
        Entry gateway = gateways.any();
        boolean isHasty = dice.nextInt(HASTY_ONE_IN) == 0;
        Duration wait = isHasty ? Duration.ofMillis(dice.nextInt(MAX_HASTY_MILLIS)) : PATIENCE;
        return new Api(cluster, http, gateways, () -> gateway, wait);
    }

    /// For a second write beside this one, at the other gateway if there is one.
    Api beside() {
        Entry gateway = gateways.otherThan(chosen.get());
        return new Api(cluster, http, gateways, () -> gateway, PATIENCE);
    }

    /// @param otherwise what to record if the body holds no outcome
    record Reply(int code, String text, Status otherwise) {
        JsonNode body() {
            return JsonMapper.shared().readTree(text);
        }
    }

    /// @param query empty, or ending in `&`
    Reply get(String path, String query) {
        return http.probe(chosen.get(), path + "?" + query + WAIT, PATIENCE)
                .join()
                .map(answer -> reply(answer.statusCode(), answer.body()))
                .orElse(none(Status.FAILED));
    }

    /// Makes a call that waits for long, and leaves at once.
    void hangUpOn(String path) {
        var _ = http.probe(chosen.get(), path + "?timeout_ms=10000", Duration.ofMillis(MAX_HASTY_MILLIS))
                .join();
    }

    /// At each gateway that answers soon.
    void reloadDirectory() throws InterruptedException {
        for (Entry gateway : gateways.all()) {
            var _ = new Api(cluster, http, gateways, () -> gateway, Duration.ofSeconds(1))
                    .post(Scope.OPERATE, RELOAD, "");
        }
    }

    Reply post(String path, String body) throws InterruptedException {
        return post(Scope.PAY, path, body);
    }

    /// Sends operations that all need the same scope.
    Reply operate(List<ObjectNode> operations) throws InterruptedException {
        Scope scope = Scope.of(Json.oneOf(operations.getFirst(), "kind", Kind.values()));
        return post(scope, "/v1/operations", operations.toString());
    }

    /// The request's own timeout ends with the headers, and a host can lose power in the middle of a body.
    private Reply post(Scope scope, String path, String body) throws InterruptedException {
        Entry gateway = BankTokens.forScope(cluster, chosen.get(), scope);
        String wait = path.equals(RELOAD) ? "" : (path.contains("?") ? "&" : "?") + WAIT;
        var request = ClusterHttp.request(gateway, path + wait, PATIENCE).POST(BodyPublishers.ofString(body));
        var exchange = new FutureTask<>(() -> http.exchange(gateway, request));
        Thread.startVirtualThread(exchange);
        try {
            return reply(200, exchange.get(patience.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException e) {
            return none(Status.TIMED_OUT);
        } catch (ExecutionException e) {
            return switch (e.getCause()) {
                case ClusterHttp.Unanswered lost ->
                    none(lost.getCause() instanceof HttpTimeoutException ? Status.TIMED_OUT : Status.FAILED);
                // It did nothing, and says nothing of an earlier attempt.
                case ClusterHttp.Overloaded _ -> none(Status.UNKNOWN);
                case ClusterHttp.Pending pending when path.equals("/v1/messages") -> reply(202, pending.body());
                case CommandFailure _ -> none(Status.FAILED);
                case null, default -> throw new IllegalStateException(e);
            };
        } finally {
            exchange.cancel(true);
        }
    }

    private static Reply reply(int code, byte[] body) {
        return new Reply(code, new String(body, UTF_8), Status.FAILED);
    }

    private static Reply none(Status status) {
        return new Reply(0, "", status);
    }
}
