package meridian.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Machine;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.layout.Placement.Spot;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Role;
import meridian.server.http.HttpSettings;
import meridian.transport.process.SecretFiles;

/// Writes a new cluster's folder, by holding the genesis ceremony for all the banks in one place.
final class Sandbox {
    static final String GENESIS = ProcessFiles.GENESIS;
    static final String OPENING_BALANCES = ProcessFiles.OPENING_BALANCES;
    static final String BANKS = ProcessFiles.BANKS;
    static final String CERTIFICATE = "http.crt";
    static final String CERTIFICATE_KEY = "http.key";
    private static final long ACCOUNTS_OF_THE_LARGEST = 1_500_000;
    private static final Duration CROWDED_TICK = Duration.ofMillis(20);

    private final Path dir;
    private final Placement placement;
    private final ProcessFiles files;

    private Sandbox(Path dir, Placement placement, boolean hasMadeUpAccounts) {
        this.dir = dir;
        this.placement = placement;
        var firstAccounts = new HashMap<String, Long>();
        if (hasMadeUpAccounts) {
            for (Spot gateway : placement.gateways()) gateway.banks().forEach(bank -> firstAccounts.put(bank, 1L));
        }
        this.files = new ProcessFiles(dir, firstAccounts);
    }

    /// `cluster.json` comes last, so a folder that has one is complete. Closes the opening.
    static Cluster create(Path dir, Placement placement, Opening opening, SandboxOptions options) throws IOException {
        for (String name : List.of(GENESIS, BANKS, placement.nodes().getFirst().name())) {
            if (Files.exists(dir.resolve(name))) {
                throw new CommandFailure(dir + " already holds " + name + "; choose another folder, or empty it");
            }
        }
        SecretFiles.createFolder(dir);
        var sandbox = new Sandbox(dir, placement, options.accountsFile == null);
        try (opening) {
            sandbox.writeGenesis(opening);
        }
        boolean isLocal = placement.isLoopback();
        if (!isLocal) HttpCertificate.create(placement.hosts(), dir.resolve(CERTIFICATE), dir.resolve(CERTIFICATE_KEY));
        List<Entry> gateways = sandbox.writeGateways();
        var file = new ClusterFile(
                ClusterFile.VERSION,
                GENESIS,
                opening.state().accounts(),
                placement.basePort(),
                options.drill(),
                isLocal ? null : CERTIFICATE,
                isLocal ? Placement.LOOPBACK : null,
                sandbox.writeNodes(),
                gateways,
                sandbox.writeSpares(gateways));
        var cluster = new Cluster(dir.toRealPath(), file);
        cluster.save();
        return cluster;
    }

    private void writeGenesis(Opening opening) throws IOException {
        List<String> banks = opening.spellings().banks();
        List<SignedDescription> founders =
                AtOnce.map(banks, bank -> createBank(bank, charterOf(banks.indexOf(bank), banks.size())));
        BankFolder.writeGenesis(dir, opening, Parameters.defaults(), founders);
    }

    /// Among participants the first bank is a national scheme's largest, for which an equal share is too little.
    private Charter charterOf(int index, int banks) {
        int governors = placement.governors();
        if (index > 0 || governors == banks) return Charter.asked(index < governors, null);
        long accounts = Math.max(ACCOUNTS_OF_THE_LARGEST, Parameter.NEW_ACCOUNTS.byDefault() / governors);
        return Charter.asked(
                true, new Quotas(accounts, Parameter.OPEN_HOLDS.byDefault() / governors, Quotas.USUAL_BYTES));
    }

    private SignedDescription createBank(String bank, Charter charter) throws IOException {
        SignedDescription description = files.createBank(bank, null, plansOf(bank), charter);
        files.createTokens(bank);
        return description;
    }

    private List<NodePlan> plansOf(String bank) {
        return placement.nodes().stream()
                .filter(node -> node.banks().contains(bank))
                .map(node -> new NodePlan(
                        node.name(), Role.valueOf(node.kind().name()), node.peers(), placement.locationOf(node)))
                .toList();
    }

    private List<Entry> writeNodes() throws IOException {
        var entries = new ArrayList<Entry>();
        for (Spot node : placement.nodes())
            entries.add(files.writeNode(node.name(), node.banks().getFirst(), node.peers(), http(node)));
        return entries;
    }

    private List<Entry> writeGateways() throws IOException {
        var entries = new ArrayList<Entry>();

        for (Spot gateway : placement.gateways())
            entries.addAll(files.writeGateway(gateway.name(), gateway.banks(), http(gateway), batchTick()));
        entries.sort(Comparator.comparing(Entry::bank));
        return entries;
    }

    private List<Entry> writeSpares(List<Entry> writers) throws IOException {
        var entries = new ArrayList<Entry>();
        for (Spot spare : placement.spares()) {
            var own = writers.stream()
                    .filter(writer -> spare.banks().contains(writer.bank()))
                    .toList();
            entries.addAll(files.writeSpare(spare.name(), own, http(spare), batchTick()));
        }
        return entries;
    }

    /// Every watcher checks a signature for each batch and several for each block. They give way to the members, so the
    /// gateways never see the delay that would make them send fewer.
    private Duration batchTick() {
        long watchers = placement.nodes().stream()
                .filter(node -> node.kind() == ProcessKind.WATCHER)
                .count();
        return placement.isLoopback() && watchers > Machine.current().cores() ? CROWDED_TICK : Duration.ZERO;
    }

    private ProcessFiles.Http http(Spot process) {
        var tls = new HttpSettings.Tls(ProcessFiles.UP.resolve(CERTIFICATE), ProcessFiles.UP.resolve(CERTIFICATE_KEY));
        var settings = new HttpSettings(ProcessFiles.listening(process.http()), placement.isLoopback() ? null : tls);
        String url = (placement.isLoopback() ? "http://" : "https://") + process.http();
        return new ProcessFiles.Http(settings, process.peers().host(), url);
    }
}
