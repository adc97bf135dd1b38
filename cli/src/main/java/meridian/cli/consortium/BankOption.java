package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Whose governance key a command uses, as a picocli `@Mixin`. The folder may be a bank's whole one, or hold no more
/// than the genesis and that key.
final class BankOption {
    private static final String KEY = "governance.key";

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(
            names = "--bank",
            paramLabel = "BANK",
            description = "Needed only where the folder or the key does not tell.")
    @Nullable
    String bank;

    @Option(names = "--key", paramLabel = "FILE", description = "The governance key, if it is kept outside D.")
    @Nullable
    Path key;

    @Option(names = "--genesis", paramLabel = "FILE", description = "With --key, in place of --dir.")
    @Nullable
    Path genesis;

    OwnBank open() throws IOException {
        if (isOffline()) return offline();
        Cluster cluster = dir.open();
        return withKey(OwnBank.in(cluster, bank));
    }

    /// The bank of this node.
    OwnBank owning(String node) throws IOException {
        Names.checkNode(node);
        if (isOffline()) return offline();
        OwnBank own = OwnBank.owning(dir.open(), node);
        if (bank != null && !bank.equalsIgnoreCase(own.name()))
            throw new CommandFailure(node + " belongs to " + own.name() + ", not to " + bank);
        return withKey(own);
    }

    private OwnBank withKey(OwnBank own) {
        return key == null ? own : new OwnBank(own.cluster(), own.name(), own.domain(), own.folder(), key);
    }

    private boolean isOffline() {
        return genesis != null || (!Cluster.existsIn(dir.dir()) && Files.exists(genesisFile()));
    }

    private Path genesisFile() {
        return genesis != null ? genesis : dir.dir().resolve("genesis.json");
    }

    private OwnBank offline() throws IOException {
        Cluster cluster = Cluster.ofGenesisAlone(dir.dir(), genesisFile());
        Roster founders = cluster.genesis().roster();
        Path file = (key != null ? key : keyInFolder()).toAbsolutePath();
        return new OwnBank(
                cluster,
                holderOf(file, founders),
                cluster.genesis().domain(Ed25519.SCHEME),
                file.resolveSibling(""),
                file);
    }

    private Path keyInFolder() throws IOException {
        Path banks = dir.dir().resolve(Cluster.BANKS);
        if (!Files.isDirectory(banks)) {
            if (Files.exists(dir.dir().resolve(KEY))) return dir.dir().resolve(KEY);
            throw new CommandFailure(dir.dir() + " holds no " + KEY + "; name the file with --key");
        }
        try (Stream<Path> folders = Files.list(banks)) {
            List<Path> keys = folders.filter(folder -> bank == null || bank.equalsIgnoreCase(nameOf(folder)))
                    .map(folder -> folder.resolve(KEY))
                    .filter(Files::exists)
                    .toList();
            if (keys.size() == 1) return keys.getFirst();
            throw new CommandFailure(
                    keys.isEmpty()
                            ? banks + " holds no such " + KEY + "; name the file with --key"
                            : banks + " holds several banks; name one with --bank");
        }
    }

    /// The file keeps the keys that it has replaced, so a founder is known by its first one.
    private String holderOf(Path file, Roster founders) {
        List<PublicKey> held = KeyFile.readAll(file).stream().map(Signer::key).toList();
        for (Bank founder : founders.banks()) {
            if (!held.contains(founder.governanceKey())) continue;
            if (bank == null || bank.equalsIgnoreCase(founder.name())) return founder.name();
            throw new CommandFailure(file + " is the key of " + founder.name() + ", not of " + bank);
        }
        if (key == null && !Files.exists(dir.dir().resolve(KEY))) return nameOf(file.resolveSibling(""));
        if (bank == null) throw new CommandFailure(file + " is no founder's key; name its bank with --bank");
        Names.checkBank(bank);
        return bank;
    }

    private static String nameOf(Path folder) {
        return String.valueOf(folder.getFileName());
    }
}
