package meridian.cli.payment;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Status;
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

/// One bank's gateways, through their HTTP API.
public final class BankGateway {
    /// The gateway's limit is a little higher. This many fill a batch.
    public static final int MAX_PER_REQUEST = Limits.BATCH_OPERATIONS;

    private static final JsonMapper JSON = JsonMapper.shared();
    private static final Duration SLACK = Duration.ofSeconds(10);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /// Longer than a gateway searches for a hold, so that its own answer comes first.
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(12);

    /// For a command with no `--timeout`, each of whose calls has a limit of its own.
    private static final Duration NO_DEADLINE = Duration.ofDays(10_000);

    /// The most that the API takes as `timeout_ms`.
    private static final Duration LONGEST_CALL = Duration.ofMinutes(10);

    private static final int TYPICAL_ORDER_BYTES = 112;

    private final Cluster cluster;
    private final ClusterHttp http;
    private final Addresses addresses;
    private final Await await;
    private final Deadline deadline;

    /// Its writes wait for the COMMIT certificate.
    public BankGateway(Cluster cluster, ClusterHttp http, String bank) {
        this(cluster, http, bank, Await.COMMIT, new Deadline(NO_DEADLINE));
    }

    public BankGateway(Cluster cluster, ClusterHttp http, String bank, Await await, Deadline deadline) {
        this.deadline = deadline;
        this.await = await;
        this.cluster = cluster;
        this.http = http;
        List<Entry> gateways = cluster.gatewaysOf(cluster.ownBank(bank));
        if (gateways.isEmpty())
            throw new CommandFailure("unknown bank " + bank + ": " + cluster.dir() + " has no gateway of it");
        addresses = new Addresses(gateways, http.silence());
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

    /// Returns an answer for each element, once all are certified or `wait` or the deadline has passed.
    ///
    /// @throws ClusterHttp.Unanswered if the gateways are down, in which case the elements may still apply
    /// @throws ClusterHttp.NotNow likewise, if they cannot serve
    public List<Answer> send(Body body, @Nullable Turn turn, Duration wait) throws InterruptedException {
        return send(body, turn, wait, _ -> {});
    }

    /// The same, for a caller that needs more of the outcomes' JSON than the answers. It is given none if the
    /// gateway has read nothing.
    List<Answer> send(Body body, @Nullable Turn turn, Duration wait, Consumer<byte[]> outcomes)
            throws InterruptedException {
        String query = "?await=" + await.label();
        if (turn != null) query += "&label=" + turn.label() + (turn.after() == null ? "" : "&after=" + turn.after());
        String path = body.path + query;
        var patience = new Deadline(wait);
        Addresses.Result<Outcomes> result;
        boolean hasOpenAttempt = false;
        do {
            Duration left = patience.forGateway();
            result = addresses.call(
                    gateway -> post(gateway, path, body, left),
                    Outcomes::showService,
                    Outcomes::finalAnswers,
                    Outcomes::cover);
            hasOpenAttempt |= result.hasOpenAttempt();
        } while (result.value().wasUnread && pausesAfterOverload(patience));
        List<Answer> answers = result.value().answers;
        http.raiseFloor(answers.stream().mapToLong(Answer::height).max().orElse(0));
        if (hasOpenAttempt) answers.replaceAll(Answer::besideOpenAttempt);
        if (!result.value().wasUnread) outcomes.accept(result.value().json);
        return answers;
    }

    /// Waits as `Retry-After` asks, and says whether there was time for that and another attempt.
    private boolean pausesAfterOverload(Deadline patience) throws InterruptedException {
        if (Collections.min(List.of(patience.left(), deadline.left())).compareTo(RETRY_AFTER) <= 0) return false;
        Thread.sleep(RETRY_AFTER);
        return true;
    }

    private Outcomes post(Entry gateway, String path, Body body, Duration wait) throws InterruptedException {
        Duration allowed = Collections.min(List.of(wait, deadline.forGateway(), LONGEST_CALL));
        var request = ClusterHttp.request(
                BankTokens.forScope(cluster, gateway, body.scope),
                path + "&timeout_ms=" + allowed.toMillis(),
                allowed.plus(SLACK));
        byte[] response;
        try {
            response = http.fetch(gateway, request.POST(BodyPublishers.ofByteArray(body.json)), deadline.forAnswer())
                    .body();
        } catch (ClusterHttp.Overloaded _) {
            return Outcomes.unread(body.count);
        }
        var answers = new ArrayList<Answer>(body.count);
        try (JsonParser json = JSON.createParser(response)) {
            OutcomeJson.read(json, answers::add);
        }
        if (answers.size() != body.count) {
            throw new CommandFailure("the gateway answered " + answers.size() + " of " + body.count + " transfers");
        }
        return new Outcomes(response, answers, false);
    }

    /// The file that `verify` checks.
    public byte[] receipt(UUID id) throws InterruptedException {
        return get("/v1/transfers/" + id + "/receipt");
    }

    /// The `account`, `balance` and `height`, and with `withProof` the file that `verify` checks, as `proof`.
    ///
    /// @param ownFloor the user has seen nothing above `minHeight`, so no quorum need confirm the height
    public JsonNode balance(String account, long minHeight, boolean ownFloor, boolean withProof)
            throws InterruptedException {
        http.raiseFloor(minHeight);
        JsonNode answer = JSON.readTree(get("/v1/accounts/" + account + (withProof ? "?proof=true" : ""), ownFloor));
        http.raiseFloor(answer.path("height").asLong(0));
        return answer;
    }

    /// The body of any read of the ledger, which holds at the command's [floor][ClusterHttp#floor] or later. A command
    /// that has seen no height yet leaves it to the gateway to confirm the newest.
    public byte[] get(String path) throws InterruptedException {
        return get(path, true);
    }

    private byte[] get(String path, boolean ownFloor) throws InterruptedException {
        long floor = http.floor();
        String atFloor = floor == 0
                ? path
                : path + (path.contains("?") ? "&" : "?") + "min_height=" + floor + "&own_floor=" + ownFloor;
        var patience = new Deadline(READ_TIMEOUT);
        while (true) {
            try {
                return addresses
                        .call(gateway -> read(gateway, atFloor), found -> !found.isStale, _ -> true)
                        .value()
                        .body
                        .get();
            } catch (ClusterHttp.Overloaded e) {
                if (!pausesAfterOverload(patience)) throw e;
            }
        }
    }

    private record Found(Supplier<byte[]> body, boolean isStale) {}

    /// That there is no such thing is an answer too, so the other gateway's trouble must not hide it.
    private Found read(Entry gateway, String path) throws InterruptedException {
        try {
            var answer = http.fetch(gateway, ClusterHttp.request(gateway, path, READ_TIMEOUT), deadline.forAnswer());
            return new Found(answer::body, ClusterHttp.isStale(answer));
        } catch (ClusterHttp.Absent absent) {
            return new Found(
                    () -> {
                        throw absent;
                    },
                    absent.isStale());
        }
    }

    /// The certified outcome of an id, or empty if it is proven unused.
    ///
    /// @throws ClusterHttp.NotNow if it is pending, or nothing could be proven
    public Optional<Answer> outcome(UUID id) throws InterruptedException {
        var answers = new ArrayList<Answer>();
        try (JsonParser json = JSON.createParser(get("/v1/transfers/" + id))) {
            OutcomeJson.read(json, answers::add);
            return Optional.of(answers.getFirst());
        } catch (ClusterHttp.Absent e) {
            if (e.error().equals("unknown_id")) return Optional.empty();
            throw e;
        }
    }

    /// @param wasUnread the gateway refused the request as a whole, without a look at its ids
    private record Outcomes(byte[] json, List<Answer> answers, boolean wasUnread) {
        static Outcomes unread(int count) {
            var answers = Collections.nCopies(count, Answer.uncertified(Status.REFUSED, Reasons.OVERLOADED));
            return new Outcomes(new byte[0], new ArrayList<>(answers), true);
        }

        /// The other gateway shares an overload, and may not share any other trouble. One that is cut off still
        /// answers the ids that it knows.
        boolean showService() {
            return answers.stream().allMatch(answer -> !answer.status().isOpen() || isBusy(answer.reason()));
        }

        long finalAnswers() {
            return answers.stream().filter(answer -> !answer.status().isOpen()).count();
        }

        /// Whether the other attempt turned away all that these leave open.
        boolean cover(Outcomes other) {
            return IntStream.range(0, answers.size())
                    .filter(at -> answers.get(at).status().isOpen())
                    .allMatch(at -> other.answers.get(at).status().isTurnedAway());
        }

        private static boolean isBusy(String reason) {
            return reason.equals(Reasons.OVERLOADED) || reason.equals(Reasons.TIMEOUT);
        }
    }
}
