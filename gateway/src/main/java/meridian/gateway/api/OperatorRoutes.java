package meridian.gateway.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import meridian.client.GatewayStatus;
import meridian.client.store.BackupStatus;
import meridian.gateway.access.Scope;
import meridian.gateway.presence.Presence;
import meridian.gateway.store.InboxProgress;
import meridian.protocol.json.Json;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import meridian.server.http.Routes.Handler;
import meridian.server.metrics.Build;
import meridian.server.metrics.Liveness;
import meridian.server.metrics.Metrics;
import tools.jackson.databind.node.ObjectNode;

/// For whoever runs the gateway: health, metrics and status.
final class OperatorRoutes {
    private OperatorRoutes() {}

    static void addTo(Api api, boolean loopback, Metrics metrics) {
        api.routes()
                .get(
                        "/health",
                        Handler.immediate(_ -> health(
                                api, api.banks().stream().map(api::tenant).toList())));
        Liveness.addTo(
                api.routes(),
                () -> onceHalfAreStill(api.tenants().stream()
                        .collect(Collectors.toMap(
                                Tenant::name, tenant -> tenant.hosted().still()))));
        api.routes().get("/health/{bank}", Handler.immediate(request -> healthOf(api, request.pathParameter("bank"))));
        api.routes()
                .get(
                        "/openapi.yaml",
                        Handler.blocking(_ -> Response.resource(Api.class, "openapi.yaml", "application/yaml")));
        api.routes().add("GET", "/metrics", request -> {
            String bank = loopback
                    ? null
                    : api.authorize(request, List.of(Scope.READ)).tenant().name();
            request.allowOnly(Set.of());
            return Handler.blocking(_ -> bank == null ? metrics.scrape() : metrics.scrapeOnly("bank", bank));
        });
        api.add(
                "GET",
                "/v1/status",
                Set.of(),
                call -> CompletableFuture.completedFuture(
                        status(call.tenant(), call.gateway().status())));
    }

    /// A restart stops every bank, so none counts as still for longer than half of them have been.
    static Map<String, Duration> onceHalfAreStill(Map<String, Duration> stills) {
        List<Duration> sorted = stills.values().stream().sorted().toList();
        var capped = new HashMap<>(stills);
        capped.replaceAll((_, still) -> Collections.min(List.of(still, sorted.get(sorted.size() / 2))));
        return capped;
    }

    /// For a load balancer, which must not drop a process for all its banks because one cannot pay.
    private static Response healthOf(Api api, String bank) {
        if (!api.banks().contains(bank)) throw new HttpError(404, "unknown_bank", "this process serves no such bank");
        return health(api, List.of(api.tenant(bank)));
    }

    /// Green only if every one of these banks can pay. The code is the first bank's problem, and the message has them
    /// all.
    private static Response health(Api api, Collection<Tenant> tenants) {
        if (api.isStopping()) throw new HttpError(503, "stopping", "the gateway is stopping");
        var codes = new ArrayList<String>();
        var messages = new ArrayList<String>();
        for (Tenant tenant : tenants) {
            GatewayStatus status = tenant.gateway().status();
            if (status.canPay()) continue;
            codes.add(status.problem());
            messages.add(tenant.name() + " cannot pay: " + status.problem() + (status.quorum() ? "" : hint(tenant)));
        }
        if (!codes.isEmpty()) throw new HttpError(503, codes.getFirst(), String.join("; ", messages));
        Response serving = Response.json(200, Json.object().put("status", "serving"));
        return api.isWarming() ? serving.withHeader(Api.WARMING_HEADER, "true") : serving;
    }

    /// Only the code, since anyone may ask for the health.
    private static String hint(Tenant tenant) {
        var problem = tenant.hosted().network().problems().firstEntry();
        return problem == null
                ? ""
                : " (" + problem.getKey() + ": " + problem.getValue().split(":", 2)[0] + ")";
    }

    static Response status(Tenant tenant, GatewayStatus status) {
        return Response.json(200, statusOf(tenant, status));
    }

    static ObjectNode statusOf(Tenant tenant, GatewayStatus status) {
        var json = Json.object()
                .put("bank", tenant.name())
                .put("state", status.state().label())
                .put("can_pay", status.canPay())
                .put("problem", status.canPay() ? null : status.problem())
                .put("quorum", status.quorum())
                .put("epoch", status.epoch())
                .put("height", status.height())
                .put("indexed_batches", status.indexedBatches())
                .put("chain_batches", status.chainBatches());
        Build.THIS.addTo(json);
        BackupStatus backup = tenant.hosted().backupStatus();
        json.putObject("backup")
                .put("stale", backup.isStale())
                .put("age_s", backup.age().toSeconds())
                .put("height", backup.height())
                .put("pending_bytes", backup.pendingBytes())
                .put("problem", backup.problem());
        Presence presence = tenant.presence();
        json.put("signed_off", presence == Presence.UNKNOWN ? null : (Boolean) (presence == Presence.SIGNED_OFF));
        InboxProgress inbox = tenant.inboxProgress();
        json.putObject("inbox")
                .put("state", inbox.stage().label())
                .put("done", inbox.done())
                .put("of", inbox.of());
        tenant.hosted().network().problems().forEach(json.putObject("unreachable")::put);
        return json;
    }
}
