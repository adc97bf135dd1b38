package meridian.gateway.api;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import meridian.client.ActRefusedException;
import meridian.client.GatewayStatus;
import meridian.client.Reasons;
import meridian.client.core.Gateway;
import meridian.gateway.access.Scope;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import meridian.transport.device.DeviceKey;
import meridian.transport.process.KeyFile;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// What keeps a bank paying while its gateways and keys change: takeover, new keys and snapshots.
final class ContinuityRoutes {
    static final String TAKEOVER = "/v1/takeover";

    private static final Duration ROSTER_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration FOR_EVER = Duration.ofDays(365);

    private record Keys(Signer payment, Signer gateway) {}

    private record Reloaded(Keys keys, GatewayStatus status) {}

    private ContinuityRoutes() {}

    static void addTo(Api api) {
        api.add("POST", TAKEOVER, Set.of("timeout_ms"), ContinuityRoutes::takeOver);

        api.add("POST", "/v1/keys/reload", Set.of("timeout_ms"), call -> reload(api, call));
        api.add("POST", "/v1/acts", List.of(Scope.OPERATE), Set.of("timeout_ms"), ContinuityRoutes::enact);
        api.add("POST", "/v1/snapshot", Set.of(), ContinuityRoutes::snapshot);
    }

    /// The keys may have been rotated since a spare started, and taking over with one that cannot pay would stop
    /// the bank. Only the caller's wait ends at its timeout.
    private static CompletionStage<Response> takeOver(Call call) {
        var moved = reloadKeys(call, FOR_EVER).thenCompose(_ -> call.gateway().takeOver(FOR_EVER));
        return status(call, Call.within(call.writeTimeout(), moved.copy(), "the takeover has not ended, and goes on"));
    }

    /// For a gateway that has just been opened, and so has the keys in its files.
    static void takeOverLate(Gateway gateway) {
        var _ = gateway.usePaymentKey(gateway.post().signer(), FOR_EVER).thenCompose(_ -> gateway.takeOver(FOR_EVER));
    }

    private static CompletionStage<Response> enact(Call call) {
        CompletableFuture<Hash> enacted;
        try {
            enacted = call.gateway().enact(new Bytes(call.request().body()), call.writeTimeout());
        } catch (MalformedException e) {
            throw refused(e);
        }
        return call.answer(
                enacted.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof ActRefusedException e ? refused(e) : failure)),
                _ -> Response.json(200, Json.object().put("status", "enacted")));
    }

    private static HttpError refused(RuntimeException cause) {
        return new HttpError(422, "act_refused", String.valueOf(cause.getMessage()));
    }

    /// The files are those that the settings named at the start, so the caller is told what was in them.
    private static CompletionStage<Response> reload(Api api, Call call) {
        var refusals = supplyAsync(
                () -> api.reloadFor(call.tenant().name()), call.request().blockingThreads());
        return call.answer(reloadKeys(call, call.writeTimeout()).thenCombine(refusals, (keys, _) -> keys), now -> {
            ObjectNode json = OperatorRoutes.statusOf(call.tenant(), now.status);
            var refused = json.putArray("not_reloaded");
            refusals.resultNow().forEach(refusal -> refused.add(refusal.getMessage()));
            json.put("payment_key", now.keys.payment.key().toString());
            return Response.json(
                    200, json.put("gateway_key", now.keys.gateway.key().toString()));
        });
    }

    private static CompletableFuture<Reloaded> reloadKeys(Call call, Duration timeout) {
        long startNanos = System.nanoTime();
        Duration rosterTimeout = Collections.min(List.of(ROSTER_TIMEOUT, timeout.dividedBy(2)));
        Tenant tenant = call.tenant();
        Gateway gateway = call.gateway();
        Executor mayBlock = call.request().blockingThreads();
        return supplyAsync(() -> new Keys(read(tenant.paymentKeyFile()), read(tenant.gatewayKeyFile())), mayBlock)
                .thenCompose(keys -> gateway.refreshRoster(roster -> admits(roster, tenant, keys), rosterTimeout)
                        .handleAsync((roster, _) -> reconnect(tenant, keys, roster), mayBlock)
                        .thenCompose(payment ->
                                gateway.usePaymentKey(payment, timeout.minusNanos(System.nanoTime() - startNanos)))
                        .thenApply(status -> new Reloaded(keys, status)))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof IllegalArgumentException ? notInForce("payment") : failure));
    }

    /// With no roster to be had, the present key may be the very one that was revoked, so the new one is tried
    /// anyway.
    private static Signer reconnect(Tenant tenant, Keys keys, @Nullable Roster roster) {
        if (roster != null && !admits(roster, tenant, keys)) throw notInForce("gateway");
        tenant.hosted().useGatewayKey(keys.gateway);
        return keys.payment;
    }

    private static boolean admits(Roster roster, Tenant tenant, Keys keys) {
        int bank = tenant.gateway().bank();
        return roster.hasBank(bank) && roster.bank(bank).gatewayKeys().contains(keys.gateway.key());
    }

    private static Signer read(Path file) {
        try {
            Signer key = KeyFile.read(file);
            DeviceKey.tryOut(key);
            return key;
        } catch (KeyUnavailableException e) {
            throw new HttpError(409, Reasons.KEY_UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (StartupException e) {
            throw new HttpError(409, e.code(), String.valueOf(e.getMessage()));
        }
    }

    private static HttpError notInForce(String kind) {
        return new HttpError(409, "key_not_in_force", "the " + kind + " key in the gateway's files is not in force");
    }

    private static CompletionStage<Response> snapshot(Call call) {
        return call.answer(
                call.tenant().disk().whileItWorks(call.tenant().hosted()::snapshot, _ -> {}),
                folder -> Response.json(
                        200, Json.object().put("folder", folder.toAbsolutePath().toString())));
    }

    private static CompletionStage<Response> status(Call call, CompletionStage<GatewayStatus> status) {
        return call.answer(status, now -> OperatorRoutes.status(call.tenant(), now));
    }
}
