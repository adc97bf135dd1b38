package meridian.cli.payment;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.client.Answer;
import meridian.client.Turn;
import meridian.gateway.access.Scope;
import meridian.gateway.json.OutcomeJson;
import meridian.protocol.chain.Limits;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One bank's gateway, through its HTTP API.
public final class BankGateway {
    /// The gateway's limit is a little higher. This many fill a batch.
    public static final int MAX_PER_REQUEST = Limits.BATCH_OPERATIONS;

    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Duration SLACK = Duration.ofSeconds(10);
    private static final int TYPICAL_ORDER_BYTES = 112;

    private final Cluster cluster;
    private final ClusterHttp http;
    private final Entry gateway;

    public BankGateway(Cluster cluster, ClusterHttp http, String bank) {
        this.cluster = cluster;
        this.http = http;
        this.gateway = cluster.gatewayOf(bank).orElseThrow(() -> new CommandFailure("unknown bank " + bank));
    }

    /// A request's body, which can be made while an earlier request is being answered.
    public record Body(String path, Scope scope, int count, byte[] json) {
        static Body ofTransfers(int count, IntFunction<Order> orders) {
            var bytes = new ByteArrayOutputStream(count * TYPICAL_ORDER_BYTES);
            try (JsonGenerator json = JSON.createGenerator(bytes)) {
                json.writeStartArray();
                for (int i = 0; i < count; i++) orders.apply(i).writeTo(json);
                json.writeEndArray();
            }
            return new Body("/v1/transfers", Scope.PAY, count, bytes.toByteArray());
        }

        /// The operations must all need the same scope.
        public static Body ofOperations(List<? extends JsonNode> operations) {
            Scope scope = Scope.of(Json.oneOf(operations.getFirst(), "kind", Kind.values()));
            return new Body("/v1/operations", scope, operations.size(), JSON.writeValueAsBytes(operations));
        }
    }

    public List<Answer> send(List<Order> orders, Duration wait) throws InterruptedException {
        return send(Body.ofTransfers(orders.size(), orders::get), null, wait);
    }

    /// Returns an answer for each element, once all are certified or `wait` has passed.
    ///
    /// @throws ClusterHttp.Unanswered if the gateway is down, in which case they may still apply
    public List<Answer> send(Body body, @Nullable Turn turn, Duration wait) throws InterruptedException {
        return send(body, turn, wait, _ -> {});
    }

    /// The same, for a caller that needs more of the outcomes' JSON than the answers.
    List<Answer> send(Body body, @Nullable Turn turn, Duration wait, Consumer<byte[]> outcomes)
            throws InterruptedException {
        String query = "?timeout_ms=" + wait.toMillis();
        if (turn != null) query += "&label=" + turn.label() + (turn.after() == null ? "" : "&after=" + turn.after());
        HttpRequest.Builder request = ClusterHttp.request(
                        BankTokens.forScope(cluster, gateway, body.scope), body.path + query, wait.plus(SLACK))
                .POST(BodyPublishers.ofByteArray(body.json));
        var answers = new ArrayList<Answer>(body.count);
        byte[] response = http.exchange(gateway, request);
        try (JsonParser json = JSON.createParser(response)) {
            OutcomeJson.read(json, answers::add);
        }
        if (answers.size() != body.count) {
            throw new CommandFailure(gateway + " answered " + answers.size() + " of " + body.count + " transfers");
        }
        outcomes.accept(response);
        return answers;
    }

    /// The file that `verify` checks.
    public byte[] receipt(UUID id) throws InterruptedException {
        return get("/v1/transfers/" + id + "/receipt");
    }

    /// The `account`, `balance` and `height`, and with `withProof` the file that `verify` checks, as `proof`.
    public JsonNode balance(String account, long minHeight, boolean withProof) throws InterruptedException {
        return JSON.readTree(
                get("/v1/accounts/" + account + "?min_height=" + minHeight + (withProof ? "&proof=true" : "")));
    }

    /// The body of any read.
    public byte[] get(String path) throws InterruptedException {
        return http.exchange(gateway, ClusterHttp.request(gateway, path, SLACK));
    }
}
