package meridian.cli.evidence;

import static java.util.Objects.requireNonNull;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.backup.UnchangedFolder;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.payment.VerifyCommand;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.wire.MalformedException;
import meridian.replica.archive.Archive;
import meridian.replica.follower.Checkpoint;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StorageSettings;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(
        name = "audit",
        description = {
            "Replay a stored history from the genesis with no help from any node, and name the first height that is wrong.",
            "It checks every certificate and batch signature, executes every block and compares every root.",
            "The node must be stopped; or give a backup of its data folder. Neither is changed."
        })
public final class AuditCommand implements Subcommand {
    private static final Parallel ALL_CORES = ((Parallel)
                    (parts, part) -> IntStream.range(0, parts).parallel().forEach(part))
            .keyedBy(() -> new SecureRandom().nextLong());

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(names = "--node", paramLabel = "NAME", description = "A node of the cluster, such as standby-1.")
    @Nullable
    String node;

    @Option(names = "--settings", paramLabel = "FILE", description = "A node's settings, instead of --node.")
    @Nullable
    Path settingsFile;

    @Option(names = "--data", paramLabel = "DIR", description = "Audit this data folder, and not the node's own.")
    @Nullable
    Path data;

    @Option(
            names = "--resume",
            paramLabel = "DIR",
            description =
                    "Go on from the state that the last audit left in this folder of yours, and leave the new one.")
    @Nullable
    Path resume;

    @Override
    public Integer call() throws IOException {
        NodeSettings settings = NodeSettings.read(settingsFile());
        Path folder = data == null ? settings.data() : data;
        if (!Files.isDirectory(folder)) throw new CommandFailure("there is no data folder " + folder);
        Genesis genesis = Genesis.fromJson(Files.readAllBytes(settings.genesis()));
        try (var _ = FolderLock.acquireToRead(folder);
                var files = UnchangedFolder.of(folder);
                var platform = new ThreadPlatform((_, _) -> {}, files.disk(), settings.openObjectStore(), _ -> {})) {
            var store = new BlockStore(platform, StorageSettings.defaults(), _ -> {});
            var archive = new Archive(platform, store);
            archive.open(EpochChain.of(genesis, Ed25519.SCHEME));
            requireNotVoided(
                    store, VerifyCommand.verifierOf(genesis, settings.genesis()).epochs());
            Checkpoint checkpoint = resume == null ? null : new Checkpoint(FileDisk.at(resume));
            Ledger resumed = checkpoint == null ? null : resumed(checkpoint, store.epochs());
            Ledger ledger = resumed != null ? resumed : atGenesis(genesis, settings);
            if (resumed != null) Terminal.note("Heights 1 to " + ledger.height() + " were audited before");
            var run = new AuditRun(store, archive, ledger, ALL_CORES, checkpoint);
            Terminal.out().println(run.toTheEnd(files.isWholeBackupOf(genesis.hash())));
        }
        return 0;
    }

    /// @param finished the restarts that were finished in the genesis file's folder
    private static void requireNotVoided(BlockStore store, EpochChain finished) {
        var newest = store.holdings().newest();
        long bothReach = Math.min(finished.epoch(), store.epochs().epoch());
        if (newest != null
                && (finished.voids(newest.statement()) || finished.lastSharedEpoch(store.epochs()) < bothReach))
            throw new CommandFailure("a restart ceremony has voided this history's height "
                    + newest.statement().height());
    }

    private @Nullable Ledger resumed(Checkpoint checkpoint, EpochChain epochs) {
        try {
            return checkpoint.load(epochs, ALL_CORES);
        } catch (MalformedException e) {
            throw new CommandFailure(
                    requireNonNull(resume).resolve(Checkpoint.NAME) + " is damaged, or not of this history: "
                            + e.getMessage() + "; remove it to audit from the genesis");
        }
    }

    private static Ledger atGenesis(Genesis genesis, NodeSettings settings) throws IOException {
        var balances = PublicFiles.openingBalances(settings.openingBalances());
        return Ledger.open(genesis, Ed25519.SCHEME, balances, ALL_CORES);
    }

    private Path settingsFile() throws IOException {
        if (settingsFile != null && node == null) return settingsFile;
        if (settingsFile != null || node == null) throw new CommandFailure("give either --node or --settings");
        Cluster cluster = dir.open();
        return cluster.settingsOf(cluster.node(node));
    }
}
