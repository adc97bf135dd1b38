package meridian.testkit.load.drive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.gateway.json.OutcomeJson;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One gateway's HTTP API. The gateway verifies each certificate before it answers.
final class HttpGateway {
    private static final String TRANSFERS = "/v1/transfers?timeout_ms=10000&await=";
    static final int MAX_PER_REQUEST = 10_000;

    /// Nothing of the request was sent.
    private static final int TOO_MANY_REQUESTS = 429;

    /// Consecutive transfers of the bank.
    record Transfers(Traffic traffic, int firstSequence, int count) {}

    private final HttpConnections connections;
    private final Spellings spellings;
    private final int bank;
    private final TransferFields transfer = new TransferFields();
    private final StringBuilder body = new StringBuilder();
    private volatile long restarts;

    HttpGateway(IoThreads threads, Entry gateway, @Nullable SslContext tls, int maxConnections, Spellings spellings) {
        this.connections = new HttpConnections(threads::next, gateway, tls, maxConnections);
        this.spellings = spellings;
        this.bank = spellings.bankIndex(gateway.bank());
    }

    boolean isFree() {
        return connections.isFree();
    }

    void keepWarm() {
        connections.keepWarm();
    }

    /// Some thread later gives `listener` the answers in order: fewer or none, if the request failed.
    void pay(List<Transfers> all, Await await, Consumer<List<Answer>> listener) {
        String path = TRANSFERS + await.label();
        connections.send(request(HttpMethod.POST, path, json(all)), response -> {
            var answers = new ArrayList<Answer>();
            try {
                if (response != null && response.status().code() == TOO_MANY_REQUESTS) {
                    int count = all.stream().mapToInt(Transfers::count).sum();
                    answers.addAll(Collections.nCopies(count, Answer.uncertified(Status.REFUSED, Reasons.OVERLOADED)));
                } else if (response != null) {
                    readOutcomes(response, answers::add);
                }
            } finally {
                listener.accept(answers);
            }
        });
    }

    private String json(List<Transfers> all) {
        boolean isArray = all.size() > 1 || all.getFirst().count > 1;
        body.setLength(0);
        if (isArray) body.append('[');
        for (Transfers some : all) {
            for (int i = 0; i < some.count; i++) appendTransfer(some.traffic, some.firstSequence + i);
        }
        body.setLength(body.length() - 1);
        if (isArray) body.append(']');
        return body.toString();
    }

    private void appendTransfer(Traffic traffic, int sequence) {
        traffic.describe(bank, sequence, transfer);
        body.append("{\"id\":\"").append(new UUID(transfer.idHigh, transfer.idLow));
        appendAccount(body.append("\",\"from\":\""), transfer.from);
        appendAccount(body.append("\",\"to\":\""), transfer.to);
        body.append("\",\"amount\":\"")
                .append(spellings.format(transfer.amount))
                .append("\"},");
    }

    void read(long account, long minHeight, Door.BalanceListener listener) {
        String path = appendAccount(new StringBuilder("/v1/accounts/"), account)
                .append("?min_height=")
                .append(minHeight)
                .toString();
        connections.send(request(HttpMethod.GET, path, ""), response -> {
            if (response == null || response.status().code() != 200) {
                listener.failed();
                return;
            }
            JsonNode json = Json.parse(ByteBufUtil.getBytes(response.content()));
            long balance = Amount.parseBalance(Json.text(json, "balance"), spellings.decimals());
            listener.answered(balance, Json.integer(json, "height"));
        });
    }

    /// It learns the number of restart ceremonies from the first answer, which is a refusal if there have been any.
    CompletableFuture<Feed> feed(long fromHeight) {
        var page = new CompletableFuture<byte[]>();
        String path = "/v1/feed?from_height=" + fromHeight + "&restarts=" + restarts;
        connections.send(request(HttpMethod.GET, path, ""), response -> {
            if (response == null) page.completeExceptionally(new IOException("no answer"));
            else page.complete(ByteBufUtil.getBytes(response.content()));
        });
        // A long page must not hold up the answers that share its socket thread.
        return page.thenApplyAsync(bytes -> {
            JsonNode json = Json.parse(bytes);
            restarts = Json.integer(json, "restarts");
            return new FeedJson(spellings).read(json);
        });
    }

    private StringBuilder appendAccount(StringBuilder text, long key) {
        return text.append(spellings.banks().get(AccountId.bankOf(key)))
                .append('-')
                .append(AccountId.numberOf(key));
    }

    private FullHttpRequest request(HttpMethod method, String path, String content) {
        return connections.request(
                method, path, HttpHeaderValues.APPLICATION_JSON, Unpooled.wrappedBuffer(content.getBytes(US_ASCII)));
    }

    /// Takes one outcome or an array. An error that is no outcome leaves the transfers pending.
    private static void readOutcomes(FullHttpResponse response, Consumer<Answer> answers) {
        InputStream content = new ByteBufInputStream(response.content());
        try (JsonParser json = JsonMapper.shared().createParser(content)) {
            OutcomeJson.read(json, answers);
        }
    }
}
