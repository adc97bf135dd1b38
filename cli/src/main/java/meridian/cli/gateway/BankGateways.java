package meridian.cli.gateway;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.consortium.OwnPorts;
import meridian.client.ClientSettings;
import meridian.gateway.GatewaySettings;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.liquidity.AccountFloor;
import meridian.protocol.crypto.Hash;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.server.process.SettingsFile;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderStore;
import meridian.transport.process.SecretFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// One bank's writer and spares, as a cluster's folder describes them. Settings are edited as JSON, which keeps their
/// paths relative.
record BankGateways(Cluster cluster, String bank) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    /// The settings that name a file which a spare shares with its writer.
    private static final List<String> SHARED_PATHS = List.of(
            "genesis",
            "payment_key",
            "gateway_key",
            "token_file",
            "file",
            "tls_certificate",
            "tls_key",
            "client_ca",
            "folder",
            "secret_key_file");

    Entry writer() {
        return cluster.gatewayOf(bank).orElseThrow(() -> new CommandFailure("unknown bank " + bank));
    }

    Entry named(String name) {
        return all().stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandFailure(bank + " has no gateway " + name + "; it has " + all()));
    }

    Entry requireLocal(Entry gateway) {
        if (isLocal(gateway)) return gateway;
        throw new CommandFailure(gateway + " belongs on " + gateway.host());
    }

    Entry anyLocal() {
        return requireLocal(all().stream().filter(this::isLocal).findFirst().orElseGet(this::writer));
    }

    /// The first gateway on this host that answers, beginning with the writer.
    Entry runningHere(ClusterHttp http) {
        List<Entry> local = all().stream().filter(this::isLocal).toList();
        if (local.size() == 1) return local.getFirst();
        return local.stream()
                .filter(gateway -> http.probe(
                                BankTokens.forScope(cluster, gateway, Scope.OPERATE), "/v1/status", PROBE_TIMEOUT)
                        .join()
                        .filter(answer -> answer.statusCode() == 200)
                        .isPresent())
                .findFirst()
                .orElseGet(() -> requireLocal(writer()));
    }

    Hash ledger() throws IOException {
        return cluster.genesis().hash();
    }

    int index() throws IOException {
        Path genesis = cluster.dir().resolve(cluster.file().genesis());
        Bank listed = SettingsFile.readRosterBeside(genesis, cluster.genesis())
                .roster()
                .bankNamed(bank);
        if (listed == null) throw new CommandFailure("unknown bank " + bank);
        return listed.index();
    }

    /// A process beside the writer's, with the same keys and token. Run again, it returns the same one.
    Entry addSpare(int port) throws IOException, InterruptedException {
        Entry writer = requireLocal(writer());
        String name = unusedName();
        ObjectNode settings = settingsOf(writer).put("name", name).put("data", "data");
        ObjectNode part = partIn(settings).put("spare", true);
        settings.putArray("banks").add(part);
        dropNeighboursAccounts(settings);
        rebasePaths(settings, Path.of("..", writer.name()));
        ObjectNode http = settings.withObjectProperty("http");
        http.put("listen", new Address(Address.parse(Json.text(http, "listen")).host(), port).toString());

        URI base = URI.create(writer.url());
        String url = base.getScheme() + "://" + base.getHost() + ":" + port;

        for (Entry earlier : cluster.file().spares()) {
            if (earlier.bank().equals(bank) && earlier.url().equals(url)) return earlier;
        }
        OwnPorts.requireFree(cluster, name, port);
        if (all().size() >= ClientSettings.MAX_GATEWAYS)
            throw new CommandFailure("the nodes admit " + ClientSettings.MAX_GATEWAYS + " gateways of a bank");
        var spare = new Entry(name, bank, writer.host(), name + "/data", name + "/pid", url, writer.token());
        SecretFiles.createFolder(cluster.folderOf(spare));
        Path writersData = GatewaySettings.read(cluster.settingsOf(writer)).data();
        FolderStore.passNotesOn(writersData, cluster.folderOf(spare));
        save(spare, settings);
        save(
                cluster.gateways(),
                Stream.concat(cluster.file().spares().stream(), Stream.of(spare))
                        .toList());

        return spare;
    }

    private static void rebasePaths(ObjectNode settings, Path writersFolder) {
        for (String field : SHARED_PATHS) {
            for (JsonNode parent : settings.findParents(field)) {
                Path path = writersFolder.resolve(Json.text(parent, field)).normalize();
                parent.asObject().put(field, path.toString());
            }
        }
    }

    /// Every other gateway becomes a spare first, so that only this one opens unasked after an outage.
    void makeWriter(Entry next) throws IOException {
        for (Entry gateway : all()) {
            if (!gateway.equals(next) && isLocal(gateway)) setSpare(gateway, true);
        }
        setSpare(requireLocal(next), false);
        Entry last = writer();
        var writers = new ArrayList<>(cluster.gateways());
        var spares = new ArrayList<>(cluster.file().spares());
        writers.replaceAll(entry -> entry.equals(last) ? next : entry);
        spares.replaceAll(entry -> entry.equals(next) ? last : entry);
        save(writers, spares);
    }

    List<Entry> all() {
        return cluster.gatewaysOf(writer().bank());
    }

    boolean isLocal(Entry gateway) {
        return gateway.host().equals(cluster.file().thisHost());
    }

    private String unusedName() {
        List<String> taken = cluster.processes().stream().map(Entry::name).toList();
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> "gateway-" + number)
                .filter(name -> !taken.contains(name))
                .findFirst()
                .orElseThrow();
    }

    private void dropNeighboursAccounts(ObjectNode settings) {
        Predicate<String> isOwn = Pattern.compile(Pattern.quote(bank) + "-\\d+").asMatchPredicate();
        if (settings.get(IsoSettings.DEFAULT_ACCOUNTS) instanceof ArrayNode accounts)
            accounts.removeIf(account -> !isOwn.test(account.asString()));
        if (settings.get(AccountFloor.FIELD) instanceof ObjectNode floors)
            floors.retain(floors.propertyNames().stream().filter(isOwn).toList());
    }

    private void setSpare(Entry gateway, boolean spare) throws IOException {
        ObjectNode settings = settingsOf(gateway);
        partIn(settings).put("spare", spare);
        save(gateway, settings);
    }

    private ObjectNode settingsOf(Entry gateway) throws IOException {
        return Json.parse(Files.readAllBytes(cluster.settingsOf(gateway))).asObject();
    }

    private ObjectNode partIn(ObjectNode settings) {
        return settings.path("banks")
                .valueStream()
                .filter(part -> Json.text(part, "bank").equals(bank))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("the gateway's settings do not list " + bank))
                .asObject();
    }

    private void save(Entry gateway, ObjectNode settings) throws IOException {
        DurableFiles.replace(cluster.settingsOf(gateway), Json.toBytes(settings));
    }

    private void save(List<Entry> writers, List<Entry> spares) throws IOException {
        new Cluster(cluster.dir(), cluster.file().withGateways(writers, spares)).save();
    }
}
