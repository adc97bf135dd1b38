package meridian.gateway.api;

import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.json.Invalid;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.Spelling;
import meridian.server.http.HttpError;
import meridian.server.http.Request;
import meridian.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// One request, and who made it.
///

record Call(Caller caller, Request request, Proofs proofs, RosterCheck rosterCheck) {
    /// Whether the gateway's roster is known to be no older than the request.
    enum RosterCheck {
        NOT_MADE,
        PASSED,
        FAILED
    }

    /// Ends an attempt at a call that has changed nothing yet. It is made again once the roster is confirmed.
    static final class NeedsCurrentRoster extends RuntimeException {
        private NeedsCurrentRoster() {
            super(null, null, false, false);
        }
    }

    static final Set<String> READ_PARAMETERS = Set.of("min_height", "own_floor", "timeout_ms");
    static final Set<String> PROOF_PARAMETERS = Set.of("min_height", "own_floor", "timeout_ms", Proofs.KNOWN_EPOCH);
    static final Set<String> WRITE_PARAMETERS = Set.of("await", "receipts", "timeout_ms", Proofs.KNOWN_EPOCH);
    static final Set<String> ARRAY_PARAMETERS =
            Set.of("await", "receipts", "timeout_ms", "label", "after", Proofs.KNOWN_EPOCH);

    private static final long WRITE_MILLIS = 10_000;
    private static final long READ_MILLIS = 2_000;
    static final long MAX_MILLIS = 600_000;

    Call(Caller caller, Request request) {
        this(caller, request, Proofs.of(request), RosterCheck.NOT_MADE);
    }

    Call after(RosterCheck check) {
        return new Call(caller, request, proofs, check);
    }

    /// Comes before any answer that calls a bank unknown, since it may have joined a moment ago.
    void requireCurrentRoster() {
        if (rosterCheck != RosterCheck.PASSED) throw new NeedsCurrentRoster();
    }

    /// The refusal for a gateway that knows of no switch, once a quorum has confirmed that there is none.
    Invalid rulesNotSwitched() {
        requireCurrentRoster();
        return new Invalid(
                409,
                "rules_not_switched",
                "payment messages need version 4 of the rules, to which this ledger has not switched;"
                        + " this request did nothing");
    }

    Tenant tenant() {
        return caller.tenant();
    }

    Gateway gateway() {
        Gateway gateway = tenant().gateway();
        return request.queryFlag("own_floor") ? gateway.withOwnFloor() : gateway;
    }

    Vocabulary vocabulary() {
        return new Vocabulary(
                gateway().roster(), gateway().bank(), gateway().genesis().decimals(), this::requireCurrentRoster);
    }

    Spelling spelling() {
        return Spelling.of(gateway().genesis(), gateway().roster());
    }

    long pathNumber(String name, long min, long max) {
        String text = request.pathParameter(name);
        long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
        if (value < min || value > max) throw new Invalid("invalid_position", "'" + name + "' is not a valid " + name);
        return value;
    }

    long minHeight() {
        return request.queryNumber("min_height", 0, Long.MAX_VALUE);
    }

    static Duration timeoutOf(Request request, boolean isRead) {
        return Duration.ofMillis(request.queryNumber("timeout_ms", isRead ? READ_MILLIS : WRITE_MILLIS, MAX_MILLIS));
    }

    /// What is left of it, so that all the steps of a call end by one deadline.
    Duration readTimeout() {
        return request.leftOf(timeoutOf(request, true));
    }

    Duration writeTimeout() {
        return request.leftOf(timeoutOf(request, false));
    }

    Await await() {
        String label = request.query("await");
        if (label == null) return Await.DEFAULT;
        for (Await await : Await.values()) {
            if (await.label().equals(label)) return await;
        }
        throw new HttpError(400, "bad_parameter", "'await' is first or commit");
    }

    @Nullable
    Turn turn() {
        String label = request.query("label");
        String after = request.query("after");
        if (label == null && after == null) return null;
        return new Turn(
                label == null ? UUID.randomUUID() : Vocabulary.id(label), after == null ? null : Vocabulary.id(after));
    }

    /// Call it for the last answer to a write. If that met a full queue, it has the next refused by their heads.
    void noteReason(String reason) {
        if (reason.equals(Reasons.OVERLOADED)) request.turnedAway();
    }

    /// Builds the response on the connection's thread. The SDK's futures complete on the bank's one loop, which must
    /// not spend its time on JSON.
    <T> CompletionStage<Response> answer(CompletionStage<T> result, Function<T, Response> render) {
        return result.thenApplyAsync(render, request.thread());
    }

    ObjectNode toJson(Receipt receipt) {
        return proofs.next(receipt).toJson(gateway().genesis(), gateway().roster());
    }

    ObjectNode toJson(BalanceProof proof) {
        return proofs.next(proof).toJson(gateway().genesis(), gateway().roster());
    }

    /// Fails it with an [UnavailableException] once the time is over.
    static <T> CompletableFuture<T> within(Duration time, CompletableFuture<T> answer, String otherwise) {
        return answer.orTimeout(time.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException ? new UnavailableException(otherwise) : failure));
    }

    /// Says that something is proven not to exist at a certified height.
    static Response notFound(String code, String message, long asOf) {
        return Response.json(404, json -> {
            json.writeStartObject();
            json.writeStringProperty("error", code);
            json.writeStringProperty("message", message);
            json.writeNumberProperty("as_of", asOf);
            json.writeEndObject();
        });
    }
}
