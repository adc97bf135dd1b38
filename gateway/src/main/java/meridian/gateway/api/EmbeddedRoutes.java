package meridian.gateway.api;

import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import meridian.client.UnavailableException;
import meridian.client.host.HostedGateway;
import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.iso.DirectoryFile;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.json.Invalid;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.server.http.HttpError;
import meridian.server.http.LocalCall;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Token;
import meridian.server.metrics.Metrics;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// The routes for messages, around a gateway in a bank's own program. So the SDK and HTTP cannot differ in a rule.
public final class EmbeddedRoutes {
    private final String secret = UUID.randomUUID().toString();
    private final Routes routes;

    /// The roster must have the gateway's bank.
    ///
    /// @param token the name under which the bank's gateways count its sum for a day
    public EmbeddedRoutes(
            HostedGateway hosted,
            Roster roster,
            Path paymentKey,
            Path directory,
            IsoSettings iso,
            String token,
            TokenLimits limits) {
        String bank = roster.bank(hosted.gateway().bank()).name();
        // No route here reads a token's file or a gateway key's.
        Path none = Path.of("");
        var tenant = new Tenant(
                bank,
                hosted,
                paymentKey,
                none,
                DirectoryFile.open(directory, hosted.dataFolder(), roster),
                iso,
                SaltFile.open(bank, paymentKey),
                new Metrics(hosted.dataFolder()),
                1);
        var grant = new Grant(token, none, Set.of(Scope.READ, Scope.PAY, Scope.OPERATE));
        Api api = Api.embedded(Token.of(secret), new Caller(tenant, grant, limits));
        TransferRoutes.addReceiptTo(api);
        TransferRoutes.addCancelTo(api);
        routes = api.routes();
    }

    /// The body of a 200 or a 202.
    ///
    /// @param body null for a GET
    /// @throws Invalid if the call is refused for good
    /// @throws UnavailableException if it may be served later, and may have had its effect
    public byte[] call(String pathAndQuery, byte @Nullable [] body) throws InterruptedException {
        Response response;
        try {
            response = LocalCall.make(routes, secret, pathAndQuery, body).get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof HttpError refusal)) throw new IllegalStateException(e.getCause());
            response = refusal.toResponse();
        }
        byte[] content = ((Response.Bytes) response.body()).content();
        if (response.status() < 400) return content;
        JsonNode error = Json.parse(content);
        String message = error.path("message").asString("");
        if (response.status() >= 500 || response.status() == 429) throw new UnavailableException(message);
        throw new Invalid(response.status(), Json.text(error, "error"), message);
    }
}
