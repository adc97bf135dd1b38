package meridian.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.RemovedNodes;
import meridian.cli.csv.Spellings;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.Endorsement;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Json;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.OpeningBalances;
import meridian.server.http.HttpSettings;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// One real bank's folder. It ends up shaped like a sandbox that holds only this bank's processes, so the same
/// commands start, stop and use them. Their HTTP servers listen on loopback.
public final class BankFolder {
    private static final Pattern NODE = Pattern.compile("((core|standby|watcher)-[^=]+)=([^@]+)(?:@(.*))?");
    private static final String DESCRIPTION = ".bank.json";

    private final Path dir;
    private final ProcessFiles files;
    private final BankDescription bank;

    private BankFolder(Path dir, BankDescription bank) {
        this.dir = dir;
        this.files = new ProcessFiles(dir);
        this.bank = bank;
    }

    /// Makes every key, and publishes the description. A bank with no node asks to be a participant.
    static void describe(Path dir, String name, @Nullable String bic, List<String> nodes) throws IOException {
        List<NodePlan> plans = nodes.stream().map(BankFolder::plan).toList();
        if (plans.stream().filter(plan -> plan.role() == Role.CORE).count() > 1)
            throw new CommandFailure("a bank runs at most one core node");
        if (plans.stream().map(NodePlan::name).distinct().count() < plans.size())
            throw new CommandFailure("two nodes have the same name");
        SecretFiles.createFolder(dir);
        try (Stream<Path> present = Files.list(dir)) {
            if (present.findAny().isPresent()) throw new CommandFailure(dir + " is not empty; choose another --dir");
        }
        PublicFiles.publish(
                dir.resolve(name + DESCRIPTION),
                new ProcessFiles(dir)
                        .createBank(name, bic, plans, Charter.asked(!plans.isEmpty(), null))
                        .toJson());
    }

    /// A folder that has been described and does not yet belong to a ledger.
    static BankFolder described(Path dir) throws IOException {
        if (Cluster.existsIn(dir)) throw new CommandFailure(dir + " already belongs to a ledger");
        Path banks = dir.resolve(ProcessFiles.BANKS);
        if (!Files.isDirectory(banks))
            throw new CommandFailure(dir + " holds no bank; 'meridian genesis describe' makes one");
        try (Stream<Path> keyFolders = Files.list(banks)) {
            Path description = dir.resolve(keyFolders.findFirst().orElseThrow().getFileName() + DESCRIPTION);
            return new BankFolder(
                    dir,
                    PublicFiles.read(
                            description,
                            json -> SignedDescription.fromJson(json).verified(Ed25519.SCHEME)));
        }
    }

    /// Makes the keys and settings of one more node in a running folder, which `start` then knows.
    public static NodeDescription addNode(Cluster cluster, String bank, String spec) throws IOException {
        NodePlan plan = plan(spec);
        if (plan.role() == Role.CORE) throw new CommandFailure("a new node is a standby or a watcher");
        // A new identity key would not be bound by what the bank signs there.
        if (Files.exists(cluster.dir().resolve(RosterFile.RESTART_PENDING)))
            throw new CommandFailure("finish or cancel the restart ceremony first");
        Path described = cluster.dir().resolve(plan.name()).resolve("description.json");
        if (cluster.nodes().stream().anyMatch(node -> node.name().equals(plan.name())))
            return describedBefore(plan, described);
        if (Files.exists(cluster.dir().resolve(plan.name()))) {
            // One that has never run is what an interrupted attempt left.
            if (hasRun(described)) throw new CommandFailure(cluster.dir() + " already holds " + plan.name());
            RemovedNodes.setAside(cluster, plan.name());
        }
        var files = new ProcessFiles(cluster.dir());
        NodeDescription node = files.createNode(plan);
        DurableFiles.replace(described, Json.toBytes(node.toJson()));
        var http = loopback(node.address().port() + 1, cluster.file().thisHost());
        Entry entry = files.writeNode(node.name(), bank, node.address(), http);
        new Cluster(cluster.dir(), cluster.file().withNode(entry)).save();
        return node;
    }

    /// For a proposal that was not written, or has expired. A node that has run may have changed its keys.
    private static NodeDescription describedBefore(NodePlan plan, Path described) {
        if (Files.exists(described) && !hasRun(described)) {
            NodeDescription node = PublicFiles.read(described, json -> NodeDescription.fromJson(Json.parse(json)));
            if (node.address().equals(plan.address()) && node.location().equals(plan.location())) return node;
        }
        throw new CommandFailure(
                "the folder already holds " + plan.name() + "; 'meridian bank remove-node' takes it out");
    }

    private static boolean hasRun(Path described) {
        return Files.exists(described.resolveSibling("log"));
    }

    /// Where a node that others reach at this address listens.
    public static Address listening(Address advertised) {
        return ProcessFiles.listening(advertised);
    }

    static Genesis writeGenesis(Path dir, Opening opening, Parameters parameters, List<SignedDescription> founders)
            throws IOException {
        Spellings spellings = opening.spellings();
        Genesis genesis = Genesis.found(
                spellings.currency(), spellings.decimals(), opening.state(), parameters, founders, Ed25519.SCHEME);
        install(dir, genesis, opening.balances());
        return genesis;
    }

    /// Builds the genesis and endorses it. Until the bank accepts one, it may build again.
    Genesis build(Opening opening, Parameters parameters, List<SignedDescription> founders) throws IOException {
        if (founders.stream().map(SignedDescription::bank).noneMatch(bank::equals)) {
            throw new CommandFailure("the descriptions do not include this folder's own, " + bank.name() + DESCRIPTION);
        }
        Genesis genesis = writeGenesis(dir, opening, parameters, founders);
        var endorsement = Endorsement.sign(genesis, bank.name(), files.governanceKey(bank.name()), Ed25519.SCHEME);
        PublicFiles.publish(dir.resolve(bank.name() + ".endorsement.json"), endorsement.toJson());
        return genesis;
    }

    void accept(List<Endorsement> endorsements, int gatewayPort, @Nullable String settlementAccount)
            throws IOException {
        Genesis genesis = PublicFiles.read(dir.resolve(ProcessFiles.GENESIS), Genesis::fromJson);
        Endorsement.requireUnanimous(genesis, endorsements, Ed25519.SCHEME);
        writeProcesses(genesis, gatewayPort, defaultAccounts(settlementAccount));
    }

    /// Makes the folder part of a running ledger that has admitted this bank.
    void join(
            Genesis genesis,
            @Nullable Path balancesFile,
            RosterFile roster,
            int gatewayPort,
            @Nullable String settlementAccount)
            throws IOException {
        Map<String, Long> defaults = defaultAccounts(settlementAccount);
        OpeningBalances balances = balancesForNodes(genesis, balancesFile);
        Bank admitted = roster.roster().bankNamed(bank.name());
        if (admitted == null || !isAsDescribed(admitted, roster.roster())) {
            throw new CommandFailure("the roster does not list " + bank.name()
                    + " with these keys; export it after the admission took effect");
        }
        install(dir, genesis, balances);
        DurableFiles.replace(dir.resolve(RosterFile.NAME), roster.toJson());
        writeProcesses(genesis, gatewayPort, defaults);
        Terminal.note(
                settlementAccount == null
                        ? "Each customer then needs an account and a row in directory.csv; see docs/joining.md"
                        : "Then open its account with 'meridian account open --dir " + dir + " " + settlementAccount
                                + "'");
    }

    private Map<String, Long> defaultAccounts(@Nullable String settlementAccount) {
        if (settlementAccount == null) return Map.of();
        try {
            AccountId own = AccountId.parse(settlementAccount, name -> name.equals(bank.name()) ? 0 : -1);
            return Map.of(bank.name(), own.number());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("--settlement-account takes one of your own, such as " + bank.name() + "-1", e);
        }
    }

    /// Null for a bank with no node, which is not to know the others' accounts.
    private @Nullable OpeningBalances balancesForNodes(Genesis genesis, @Nullable Path file) {
        if (bank.nodes().isEmpty()) {
            if (file != null) Terminal.note(bank.name() + " has no node, so " + file + " was not used; delete it");
            return null;
        }
        if (file == null) throw new CommandFailure(bank.name() + " has a node, which needs --opening-balances");
        OpeningBalances balances = PublicFiles.openingBalances(file);
        if (!balances.state().equals(genesis.opening()))
            throw new CommandFailure("the opening balances are not those of this genesis");
        return balances;
    }

    private boolean isAsDescribed(Bank admitted, Roster roster) {
        return admitted.withStanding(false, false)
                        .equals(bank.toBank(admitted.index()).with(admitted.charter()))
                && roster.nodes().stream()
                        .filter(node -> node.bank() == admitted.index())
                        .map(Node::identityKey)
                        .toList()
                        .equals(bank.nodes().stream()
                                .map(NodeDescription::identityKey)
                                .toList());
    }

    private static void install(Path dir, Genesis genesis, @Nullable OpeningBalances balances) throws IOException {
        if (balances != null) DurableFiles.replace(dir.resolve(ProcessFiles.OPENING_BALANCES), balances::writeTo);
        DurableFiles.replace(dir.resolve(ProcessFiles.GENESIS), genesis.toJson());
    }

    private void writeProcesses(Genesis genesis, int gatewayPort, Map<String, Long> defaultAccounts)
            throws IOException {
        ProcessFiles.Http gatewayHttp = loopback(gatewayPort, null);
        var nodes = new ArrayList<Entry>();
        for (NodeDescription node : bank.nodes()) {
            nodes.add(files.writeNode(
                    node.name(),
                    bank.name(),
                    node.address(),
                    loopback(node.address().port() + 1, null)));
        }
        files.createTokens(bank.name());
        var gateways = new ProcessFiles(dir, defaultAccounts)
                .writeGateway("gateway-" + bank.name(), List.of(bank.name()), gatewayHttp, Duration.ZERO);
        var file = new ClusterFile(
                ClusterFile.VERSION,
                ProcessFiles.GENESIS,
                genesis.opening().accounts(),
                gatewayPort,
                false,
                null,
                Placement.LOOPBACK,
                nodes,
                gateways,
                List.of());
        new Cluster(dir.toRealPath(), file).save();
        Terminal.note(bank.name() + " is ready for the ledger " + genesis.hash()
                + "; start it with 'meridian start --dir " + dir + " "
                + String.join(
                        " ",
                        Stream.concat(nodes.stream(), gateways.stream())
                                .map(Entry::name)
                                .toList()) + "'");
    }

    private static ProcessFiles.Http loopback(int port, @Nullable String host) {
        var address = new Address(Placement.LOOPBACK, port);
        return new ProcessFiles.Http(
                new HttpSettings(address, null),
                Objects.requireNonNullElse(host, Placement.LOOPBACK),
                "http://" + address);
    }

    private static NodePlan plan(String spec) {
        var parts = NODE.matcher(spec);
        if (!parts.matches())
            throw new CommandFailure(
                    "a node is NAME=HOST:PORT[@SITE], and its name begins with core-, standby- or watcher-");
        return new NodePlan(
                parts.group(1),
                Role.valueOf(parts.group(2).toUpperCase(Locale.ROOT)),
                Address.parse(parts.group(3)),
                parts.group(4) == null ? Location.UNKNOWN : Location.parse(parts.group(4)));
    }
}
