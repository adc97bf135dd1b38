package meridian.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.message.OverHttp;
import meridian.gateway.GatewaySettings;
import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenFile;
import meridian.gateway.sdk.Messages;
import meridian.protocol.json.Json;
import meridian.transport.process.SecretFiles;
import tools.jackson.databind.JsonNode;

/// Signs a bank off and on, and sets and shows its tokens' limits.
record Controls(BankGateways gateways) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final String LIFTED = "none";

    /// Any of the bank's gateways does it for all.
    void sign(boolean isOff) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(gateways.cluster())) {
            if (isOff) atAny(http, Scope.OPERATE).signOff();
            else atAny(http, Scope.OPERATE).signOn();
        }
        Terminal.out().println(gateways.bank() + " is signed " + (isOff ? "off" : "on"));
    }

    /// One may be down, or of a release that lacks the route.
    private Messages atAny(ClusterHttp http, Scope scope) {
        return new Messages(new OverHttp(
                http,
                gateways.all().stream()
                        .map(gateway -> BankTokens.forScope(gateways.cluster(), gateway, scope))
                        .toList()));
    }

    private JsonNode post(ClusterHttp http, Entry gateway, String path) throws InterruptedException {
        Entry operated = BankTokens.forScope(gateways.cluster(), gateway, Scope.OPERATE);
        return Json.parse(http.exchange(
                operated, ClusterHttp.request(operated, path, PATIENCE).POST(BodyPublishers.noBody())));
    }

    /// Changes the token's file for each gateway on this host, and has those that run take it up.
    ///
    /// @param changes by the name of each line. An empty one leaves that as it is
    void limit(String token, Map<String, String> changes) throws IOException, InterruptedException {
        if (changes.values().stream().allMatch(String::isEmpty))
            throw new CommandFailure("give --accounts, --max-amount or --max-per-day");
        var _ = gateways.anyLocal();
        List<Entry> local = gateways.all().stream().filter(gateways::isLocal).toList();
        var files = new LinkedHashSet<Path>();
        for (Entry gateway : local) files.add(fileOf(token, gateway).toRealPath());
        var texts = new LinkedHashMap<Path, String>();
        for (Path file : files) texts.put(file, changed(file, changes));
        for (var each : texts.entrySet()) {
            SecretFiles.replace(each.getKey(), each.getValue().getBytes(UTF_8));
            List<String> limits = each.getValue().lines().skip(1).toList();
            Terminal.out()
                    .println(each.getKey() + " has " + (limits.isEmpty() ? "no limits" : String.join(", ", limits)));
        }
        try (var http = new ClusterHttp(gateways.cluster())) {
            for (Entry gateway : gateways.all()) {
                if (local.contains(gateway)) takeUp(http, gateway);
                else Terminal.note(gateway + " is on " + gateway.host() + ", so run this command there too");
            }
        }
    }

    private void takeUp(ClusterHttp http, Entry gateway) throws InterruptedException {
        try {
            for (JsonNode refusal : post(http, gateway, "/v1/keys/reload").path("not_reloaded"))
                Terminal.note(gateway + ": " + refusal.asString());
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
            Terminal.note(gateway + " takes it up by itself: " + Causes.describe(e));
        }
    }

    private Path fileOf(String token, Entry gateway) {
        List<Grant> grants = GatewaySettings.read(gateways.cluster().settingsOf(gateway)).banks().stream()
                .filter(each -> each.bank().equals(gateways.bank()))
                .flatMap(each -> each.grants().stream())
                .toList();
        return grants.stream()
                .filter(each -> each.name().equals(token))
                .findFirst()
                .orElseThrow(() -> new CommandFailure(gateway + " has no token '" + token + "'; it has "
                        + grants.stream().map(Grant::name).toList()))
                .file();
    }

    private String changed(Path file, Map<String, String> changes) throws IOException {
        String bank = gateways.bank();
        int decimals = gateways.cluster().genesis().decimals();
        TokenFile before = TokenFile.read(file, bank, () -> decimals);
        var values = new HashMap<>(before.values(bank, decimals));
        changes.forEach((name, value) -> {
            if (value.equals(LIFTED)) values.remove(name);
            else if (!value.isEmpty()) values.put(name, value);
        });
        try {
            return new TokenFile(before.secret(), TokenFile.limitsOf(values, bank, () -> decimals))
                    .text(bank, decimals);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(e.getMessage() + "; nothing was changed", e);
        }
    }

    void showLimits() throws IOException, InterruptedException {
        JsonNode tokens;
        try (var http = new ClusterHttp(gateways.cluster())) {
            tokens = atAny(http, Scope.READ).limits().path("tokens");
        }
        if (tokens.isEmpty()) Terminal.out().println("No token of " + gateways.bank() + " is limited");
        for (JsonNode token : tokens) Terminal.out().println(describe(token));
    }

    private static String describe(JsonNode token) {
        return token.properties().stream()
                .filter(field -> !field.getKey().equals("name"))
                .map(field -> field.getKey() + " " + wordsOf(field.getValue()))
                .collect(Collectors.joining(", ", Json.text(token, "name") + ": ", ""));
    }

    private static String wordsOf(JsonNode value) {
        return value.isArray()
                ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(" "))
                : value.asString();
    }
}
