package meridian.node.http;

import meridian.node.monitor.Alarm;
import meridian.node.monitor.Monitor;
import meridian.node.monitor.NodeMetrics;
import meridian.node.monitor.Observation;
import meridian.node.monitor.Stall;
import meridian.protocol.json.Json;
import meridian.replica.Replica;
import meridian.server.http.HttpError;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Handler;
import tools.jackson.databind.JsonNode;

/// Every route of a node, with who may call it.
public final class NodeApi {
    private NodeApi() {}

    /// What `/v1/overview` would say now.
    public static JsonNode overview(Replica replica, Monitor monitor) {
        return new Overview(monitor, new StatusJson(replica.follower().genesis()), replica.follower()).now();
    }

    public static Routes routes(Access access, Replica replica, Monitor monitor, NodeMetrics metrics) {
        var routes = new Routes(access.parties());
        var status = new StatusJson(replica.follower().genesis());
        var overview = new Overview(monitor, status, replica.follower());
        var evidence = new Evidence(replica.accountability()::report);
        var exports = new Exports(replica.follower());
        routes.get("/health", Handler.immediate(_ -> health(monitor)));
        routes.add("GET", "/metrics", access.observer(Handler.blocking(_ -> metrics.scrape())));
        routes.add(
                "GET",
                "/v1/status",
                access.observer(Handler.immediate(_ -> Response.json(200, status.of(monitor.observe())))));
        routes.add("GET", "/v1/overview", access.observer(Handler.blocking(_ -> Response.json(200, overview.now()))));
        routes.add("GET", "/v1/evidence", access.observer(Handler.blocking(_ -> evidence.all())));
        routes.add("GET", "/v1/evidence/{file}", access.observer(Handler.blocking(evidence::one)));
        routes.add("GET", "/v1/exports/balances", access.operator(Handler.blocking(exports::balances)));
        routes.add("GET", "/v1/exports/transfers", access.operator(Handler.blocking(exports::transfers)));
        var acts = new Acts(replica.membership());
        routes.add("GET", "/v1/membership", access.observer(Handler.blocking(_ -> acts.state())));
        routes.add("POST", "/v1/acts", access.operator(Handler.blocking(acts::offer)));
        Page.addTo(routes);
        return routes;
    }

    /// Anyone may ask, so it gives only codes. An alarm leaves the answer at 200, or a supervisor would take down the
    /// last members of a quorum because they are the last.
    private static Response health(Monitor monitor) {
        Observation seen = monitor.observe();
        Stall stall = Stall.diagnose(seen);
        if (stall != null) throw new HttpError(503, stall.reason(), "not serving: " + stall.reason());
        var json = Json.object().put("status", "serving");
        Alarm.raisedBy(seen).stream()
                .map(Alarm::code)
                .distinct()
                .map(Json::nameOf)
                .forEach(json.putArray("alarms")::add);
        return Response.json(200, json);
    }
}
