package meridian.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.genesis.Genesis;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// A cluster's folder, and what its `cluster.json` says.
public record Cluster(Path dir, ClusterFile file) {
    public static final String SETTINGS = "settings.json";
    public static final String CERTIFICATE_KEY = "http.key";

    /// Has a folder for each bank, with its keys and its token.
    public static final String BANKS = "banks";

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    /// Does the slow half of a JVM's first [#open], which needs no file.
    static void prepareToOpen() {
        var _ = JSON.readerFor(ClusterFile.class);
    }

    public static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(ClusterFile.NAME));
    }

    public static Cluster open(Path dir) throws IOException {
        if (!existsIn(dir)) throw new CommandFailure("there is no cluster in " + dir + "; 'meridian up' creates one");
        Path path = dir.resolve(ClusterFile.NAME);
        try {
            ClusterFile file = JSON.readValue(Files.readAllBytes(path), ClusterFile.class);
            if (file == null) throw new CommandFailure(path + " is damaged");
            if (file.version() != ClusterFile.VERSION) {
                throw new CommandFailure(path + " has version " + file.version() + ", and this release reads version "
                        + ClusterFile.VERSION);
            }
            return new Cluster(
                    dir.toRealPath(),
                    file.withEach(entry -> OwnSettings.located(dir, OwnSettings.withPresentToken(dir, file, entry))));
        } catch (JacksonException e) {
            throw new CommandFailure(path + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /// A folder with no process, such as the one in which a bank keeps its governance key offline.
    public static Cluster ofGenesisAlone(Path dir, Path genesis) {
        String path = genesis.toAbsolutePath().toString();
        return new Cluster(
                dir,
                new ClusterFile(ClusterFile.VERSION, path, 0, 0, false, null, null, List.of(), List.of(), List.of()));
    }

    /// Writes `cluster.json` in one step, for its owner alone, since it holds tokens.
    public void save() throws IOException {
        byte[] text = (JSON.writeValueAsString(file) + "\n").getBytes(StandardCharsets.UTF_8);
        DurableFiles.replace(dir.resolve(ClusterFile.NAME), text, SecretFiles.ownerOnly());
    }

    public Path genesisFile() {
        return dir.resolve(file.genesis());
    }

    /// Where these processes look for a file that lies beside their genesis, with each place once.
    public List<Path> besideGenesis(List<Entry> processes, String name) throws IOException {
        var places = new LinkedHashSet<Path>();
        for (Entry process : processes) {
            Path genesis = OwnSettings.pathOf(settingsOf(process), "genesis").orElseGet(this::genesisFile);
            places.add(genesis.resolveSibling(".").toRealPath().resolve(name));
        }
        return List.copyOf(places);
    }

    public Genesis genesis() throws IOException {
        return Genesis.fromJson(Files.readAllBytes(genesisFile()));
    }

    /// What the HTTP servers identify themselves with, unless they are all on loopback.
    public Optional<Path> certificateFile() {
        return Optional.ofNullable(file.certificate()).map(dir::resolve);
    }

    public List<Entry> nodes() {
        return file.nodes();
    }

    /// One entry for each bank.
    public List<Entry> gateways() {
        return file.gateways();
    }

    /// One entry for each gateway process.
    public List<Entry> gatewayProcesses() {
        var byName = new LinkedHashMap<String, Entry>();
        Stream.concat(gateways().stream(), file.spares().stream())
                .forEach(gateway -> byName.putIfAbsent(gateway.name(), gateway));
        return List.copyOf(byName.values());
    }

    /// Every node, and then every gateway process.
    public List<Entry> processes() {
        return Stream.concat(nodes().stream(), gatewayProcesses().stream()).toList();
    }

    public Entry process(String name) {
        return named(processes(), name, "process");
    }

    public Entry node(String name) {
        return named(nodes(), name, "node");
    }

    /// The name of the one bank of this folder that is spelt so in some letter case, or else what was written.
    public String ownBank(String written) {
        List<String> alike = gateways().stream()
                .map(Entry::bank)
                .filter(written::equalsIgnoreCase)
                .distinct()
                .toList();
        return alike.size() == 1 ? alike.getFirst() : written;
    }

    public Optional<Entry> gatewayOf(String bank) {
        return gateways().stream().filter(entry -> entry.bank().equals(bank)).findFirst();
    }

    /// The bank's writer, and then its spares.
    public List<Entry> gatewaysOf(String bank) {
        return Stream.concat(gateways().stream(), file.spares().stream())
                .filter(entry -> entry.bank().equals(bank))
                .toList();
    }

    public List<String> hosts() {
        return processes().stream().map(Entry::host).distinct().toList();
    }

    /// The processes that belong on `host`.
    public List<Entry> processesOn(String host) {
        if (!hosts().contains(host)) {
            throw new CommandFailure("the cluster has no host " + host + "; it has " + String.join(", ", hosts()));
        }
        return processes().stream().filter(entry -> entry.host().equals(host)).toList();
    }

    /// The processes that this folder runs.
    public List<Entry> localProcesses() {
        String host = file.thisHost();
        if (host != null) return processesOn(host);
        throw new CommandFailure(dir + " is a layout for several hosts; 'meridian start-host' runs one host's part");
    }

    /// The processes of these names, which must all belong here.
    public List<Entry> localProcesses(List<String> names) {
        List<Entry> named = names.stream().distinct().map(this::process).toList();
        for (Entry process : named) {
            if (!localProcesses().contains(process))
                throw new CommandFailure(process + " belongs on " + process.host());
        }
        return named;
    }

    /// One entry for each bank whose gateway this folder runs.
    public List<Entry> localGateways() {
        String host = localProcesses().getFirst().host();
        return gateways().stream().filter(entry -> entry.host().equals(host)).toList();
    }

    /// One entry for each gateway process that this folder runs.
    public List<Entry> localGatewayProcesses() {
        return gatewayProcesses().stream().filter(localProcesses()::contains).toList();
    }

    public Path tokenFileOf(String bank) {
        return dir.resolve(BANKS, bank, "token");
    }

    /// Holds the process's settings, keys, log and pid file.
    public Path folderOf(Entry process) {
        return dir.resolve(process.name());
    }

    public Path settingsOf(Entry process) {
        return folderOf(process).resolve(SETTINGS);
    }

    public Path logOf(Entry process) {
        return folderOf(process).resolve("log");
    }

    /// A process creates it once it takes calls, with the certificate that it serves.
    Path listeningFileOf(Entry process) {
        return folderOf(process).resolve("listening");
    }

    public Path dataOf(Entry process) {
        return OwnSettings.pathOf(settingsOf(process), "data").orElseGet(() -> dir.resolve(process.data()));
    }

    private static Entry named(List<Entry> entries, String name, String what) {
        return entries.stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("the cluster has no " + what + " named " + name));
    }
}
