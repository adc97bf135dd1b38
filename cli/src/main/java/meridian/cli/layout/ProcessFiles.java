package meridian.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.GatewaySettings;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Grant;
import meridian.gateway.access.TokenFile;
import meridian.gateway.iso.IsoSettings;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Role;
import meridian.replica.signing.SigningRecord;
import meridian.server.http.HttpSettings;
import meridian.server.http.Token;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Writes the keys and settings of a folder's processes, for a sandbox and for a real bank alike. Every path in them
/// is relative, so the folder can be moved.
final class ProcessFiles {
    static final String GENESIS = "genesis.json";
    static final String OPENING_BALANCES = "opening.balances";
    static final String BANKS = Cluster.BANKS;
    static final Path UP = Path.of("..");

    private static final String IDENTITY_KEY = "identity.key";
    private static final String PAYMENT_KEY = "payment.key";
    private static final String GATEWAY_KEY = "gateway.key";
    private static final String TREASURY_KEY = "treasury.key";
    private static final String GOVERNANCE_KEY = "governance.key";
    private static final String TOKEN = "token";
    private static final String READ_TOKEN = "read.token";
    private static final String DATA = "data";

    /// A process's HTTP server.
    ///
    /// @param host the machine that runs the process
    /// @param url at which commands reach it
    record Http(HttpSettings settings, String host, String url) {}

    private final Path dir;
    private final Map<String, Long> defaultAccounts;
    private final SecureRandom random = new SecureRandom();

    ProcessFiles(Path dir) {
        this(dir, Map.of());
    }

    /// @param defaultAccounts by a bank's name, the number of its account for any customer that a message has
    ProcessFiles(Path dir, Map<String, Long> defaultAccounts) {
        this.defaultAccounts = defaultAccounts;
        this.dir = dir;
    }

    SignedDescription createBank(String bank, @Nullable String bic, List<NodePlan> plans, Charter charter)
            throws IOException {
        Names.checkBank(bank);
        Names.checkBic(bic);
        for (NodePlan plan : plans) SecretFiles.createFolder(dir.resolve(plan.name()));
        BankSecrets secrets = BankSecrets.create(bank, bic, plans, this::createVotingKey, Ed25519.SCHEME, random)
                .asking(charter, Ed25519.SCHEME);
        Path folder = dir.resolve(BANKS, bank);
        SecretFiles.createFolder(folder);
        KeyFile.write(folder.resolve(PAYMENT_KEY), secrets.paymentSeed());
        KeyFile.write(folder.resolve(GATEWAY_KEY), secrets.gatewaySeed());
        KeyFile.write(folder.resolve(GOVERNANCE_KEY), secrets.governanceSeed());
        KeyFile.write(folder.resolve(TREASURY_KEY), secrets.treasurySeed());
        secrets.identitySeeds().forEach((node, seed) -> KeyFile.write(dir.resolve(node, IDENTITY_KEY), seed));
        return secrets.description();
    }

    /// Makes the keys of a node that joins a bank later.
    NodeDescription createNode(NodePlan plan) throws IOException {
        SecretFiles.createFolder(dir.resolve(plan.name()));
        PublicKey identity =
                KeyFile.create(dir.resolve(plan.name(), IDENTITY_KEY)).key();
        PublicKey voting = plan.role() == Role.WATCHER ? null : createVotingKey(plan.name());
        return new NodeDescription(plan.name(), plan.role(), identity, voting, plan.address(), plan.location());
    }

    Signer governanceKey(String bank) {
        return KeyFile.read(dir.resolve(BANKS, bank, GOVERNANCE_KEY));
    }

    Entry writeNode(String name, String bank, Address peers, Http http) throws IOException {
        var settings = new NodeSettings(
                name,
                UP.resolve(GENESIS),
                UP.resolve(OPENING_BALANCES),
                Path.of(IDENTITY_KEY),
                Path.of(DATA),
                listening(peers),
                http.settings(),
                Path.of(TOKEN),
                Path.of(READ_TOKEN));
        token(dir.resolve(name, READ_TOKEN));
        DurableFiles.replace(dir.resolve(name, Cluster.SETTINGS), settings.toJson());
        return entry(name, bank, http, token(dir.resolve(name, TOKEN)));
    }

    void createTokens(String bank) throws IOException {
        BankTokens.createMissing(dir.resolve(BANKS, bank));
        token(dir.resolve(BANKS, bank, TOKEN));
    }

    /// Returns an entry for each bank, which must have its tokens.
    List<Entry> writeGateway(String name, List<String> banks, Http http, Duration batchTick) throws IOException {
        var entries = new ArrayList<Entry>();
        for (String bank : banks) entries.add(entry(name, bank, http, token(dir.resolve(BANKS, bank, TOKEN))));
        writeGatewaySettings(name, banks, http, batchTick, false);
        return entries;
    }

    /// A second gateway for the banks of these entries, with their keys and tokens.
    List<Entry> writeSpare(String name, List<Entry> writers, Http http, Duration batchTick) throws IOException {
        writeGatewaySettings(name, writers.stream().map(Entry::bank).toList(), http, batchTick, true);
        return writers.stream()
                .map(writer -> entry(name, writer.bank(), http, writer.token()))
                .toList();
    }

    private void writeGatewaySettings(String name, List<String> banks, Http http, Duration batchTick, boolean spare)
            throws IOException {
        var hosted = new ArrayList<HostedBank>();
        for (String bank : banks) {
            Path keys = UP.resolve(BANKS, bank);
            hosted.add(new HostedBank(
                    bank,
                    keys.resolve(PAYMENT_KEY),
                    keys.resolve(GATEWAY_KEY),
                    keys.resolve(TOKEN),
                    Grant.standard(keys),
                    spare));
        }
        var settings = new GatewaySettings(name, UP.resolve(GENESIS), Path.of(DATA), http.settings(), hosted, batchTick)
                .withIso(
                        IsoSettings.DEFAULT.withDefaultAccounts(defaultAccounts).forBanks(banks));
        SecretFiles.createFolder(dir.resolve(name));
        DurableFiles.replace(dir.resolve(name, Cluster.SETTINGS), settings.toJson());
    }

    /// An attempt that was interrupted may have made it.
    private static String token(Path file) {
        return Files.exists(file) ? TokenFile.secretIn(file) : Token.create(file);
    }

    /// A host's name may stand for an address that is not its own, as behind NAT, so it listens on all that are.
    static Address listening(Address advertised) {
        return advertised.host().startsWith("127.") ? advertised : new Address("0.0.0.0", advertised.port());
    }

    private PublicKey createVotingKey(String node) {
        return SigningRecord.create(FileDisk.at(dir.resolve(node, DATA)), Ed25519.SCHEME, random);
    }

    private static Entry entry(String name, String bank, Http http, String token) {
        return new Entry(name, bank, http.host(), name + "/" + DATA, name + "/pid", http.url(), token);
    }
}
