package meridian.cli.backup;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.node.NodeSettings;
import meridian.protocol.genesis.Genesis;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "node", description = "Back a node up while it runs, check a backup, or restore one.")
public final class NodeCommand extends CommandGroup {
    /// The node and the backup's folder, as a picocli `@Mixin`.
    static final class Target {
        @Mixin
        ClusterOption dir = new ClusterOption();

        @Parameters(index = "0", paramLabel = "NAME", description = "A node on this machine, such as standby-1.")
        String name = "";

        @Parameters(index = "1", paramLabel = "FOLDER", description = "The backup.")
        Path folder = Path.of("");

        NodeSettings settings() throws IOException {
            Cluster cluster = dir.open();
            return NodeSettings.read(cluster.settingsOf(cluster.node(name)));
        }

        Genesis genesis() throws IOException {
            return dir.open().genesis();
        }

        String check(Backup backup) throws IOException {
            return BackupCheck.run(backup, genesis(), settings()).contents();
        }
    }

    @Command(
            name = "backup",
            description = "Copy a node's data, without its voting key, to a new or empty folder, and check it.")
    void backUp(
            @Mixin Target target,
            @Option(
                            names = "--since",
                            paramLabel = "EARLIER",
                            description =
                                    "An earlier backup. On the same file system, unchanged files are shared with it.")
                    @Nullable
                    Path earlier)
            throws IOException {
        var ledger = target.genesis().hash();
        Backup since = earlier == null ? null : Backup.open(earlier, ledger);
        String contents = NodeBackups.make(target.settings(), target.genesis(), target.folder, since);
        Terminal.out().println(target.folder + " holds " + contents);
    }

    @Command(name = "check-backup", description = "Read all of a backup, without changing it, and say what it holds.")
    void checkBackup(@Mixin Target target) throws IOException {
        Backup backup = Backup.open(target.folder, target.genesis().hash());
        Terminal.out().println(target.folder + " holds " + target.check(backup));
    }

    @Command(
            name = "restore",
            description = {
                "Check a backup and copy it into a stopped node's empty data folder. Any node's backup will do.",
                "When the node starts, it fetches the newer blocks and has a fresh voting key ordered."
            })
    void restore(@Mixin Target target) throws IOException {
        Backup backup = Backup.open(target.folder, target.genesis().hash());
        NodeSettings settings = target.settings();
        Terminal.out().println(settings.data() + " holds " + NodeBackups.restore(backup, settings, target.genesis()));
    }
}
