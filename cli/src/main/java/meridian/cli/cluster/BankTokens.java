package meridian.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.GatewaySettings;
import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenFile;
import meridian.protocol.json.Json;
import meridian.protocol.wire.MalformedException;
import meridian.server.http.Token;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The tokens in a bank's folder. `cluster.json` holds only the one for payments, since applications are pointed at
/// that file.
public final class BankTokens {
    private BankTokens() {}

    /// The gateway's entry with a token that has this scope.
    public static Entry forScope(Cluster cluster, Entry gateway, Scope scope) {
        if (scope == Scope.READ || scope == Scope.PAY) return gateway;
        Path file = Grant.standardFile(cluster.dir().resolve(Cluster.BANKS, gateway.bank()), scope);
        if (!Files.exists(file)) {
            throw new CommandFailure("this takes " + gateway.bank() + "'s " + scope.label() + " token, and there is no "
                    + file + "; run the command where the bank's gateway is");
        }
        return gateway.withToken(TokenFile.secretIn(file));
    }

    /// Makes those of the standard tokens that a bank's folder lacks.
    public static void createMissing(Path bankFolder) throws IOException {
        SecretFiles.createFolder(bankFolder);
        for (Grant grant : Grant.standard(bankFolder)) {
            if (!Files.exists(grant.file())) Token.create(grant.file());
        }
        DurableFiles.sync(bankFolder);
    }

    /// Gives the standard tokens to a gateway whose settings are from before tokens had scopes. The settings are
    /// edited as JSON, which keeps their paths relative.
    static void upgrade(Cluster cluster, Entry gateway) throws IOException {
        Path file = cluster.settingsOf(gateway);
        try {
            ObjectNode settings = Json.parse(Files.readAllBytes(file)).asObject();
            if (!Json.text(settings, "format").equals(GatewaySettings.FIRST_FORMAT)) return;
            for (JsonNode part : Json.list(settings, "banks", Integer.MAX_VALUE, bank -> bank)) {
                if (part.has("tokens")) continue;
                Path folder = Path.of("..", Cluster.BANKS, Json.text(part, "bank"));
                createMissing(file.resolveSibling(folder));
                Grant.standard(folder).stream()
                        .map(Grant::toJson)
                        .forEach(part.asObject().putArray("tokens")::add);
            }
            DurableFiles.replace(file, Json.toBytes(settings.put("format", GatewaySettings.FORMAT)));
        } catch (MalformedException _) {
            // The gateway names the mistake when it starts.
        }
    }
}
