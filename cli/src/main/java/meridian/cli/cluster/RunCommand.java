package meridian.cli.cluster;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// A JVM cannot replace itself with another. So this prints the process's folder, its log and the words of its command,
/// one on each line, and the `meridian` script replaces itself with that command.
@AutoService(Subcommand.class)
@Command(
        name = "run",
        description = "Become a node or gateway, in the foreground. This is for a supervisor, such as systemd.")
public final class RunCommand implements Subcommand {
    /// In the place of a log's path.
    private static final String CONSOLE = "-";

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "NAME", description = "Such as core-3 or gateway-1.")
    String name = "";

    @Option(
            names = "--unit",
            paramLabel = "U",
            description = "The systemd unit that runs this. Other commands then stop and start the process through it.")
    @Nullable
    String unit;

    @Option(
            names = "--console",
            description =
                    "Log to standard error, and not to the file 'log'. It does so anyway if its folder is read-only.")
    boolean console;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Long launcher = Long.getLong("meridian.launcher");
        if (launcher == null) throw new CommandFailure("'run' works only through the meridian script");
        Cluster cluster = dir.open();
        Entry process = cluster.localProcesses(List.of(name)).getFirst();
        var processes = new Processes(cluster);
        if (processes.find(process).isPresent())
            throw new CommandFailure(process + " is already running; 'meridian down " + process + "' stops it");
        boolean isWritable = Files.isWritable(cluster.folderOf(process));
        boolean logsToFile = isWritable && !console;
        if (!isWritable && unit != null)
            throw new CommandFailure("--unit must be noted in " + cluster.folderOf(process) + ", which is read-only");
        new Startup(cluster).prepareForSupervisor(process, logsToFile);
        List<String> command = JavaCommand.inForeground(cluster, process);
        if (isWritable) {
            Unit.record(cluster, process, unit);
            processes.expect(process, launcher);
        }
        Terminal.out().println(cluster.folderOf(process));
        Terminal.out().println(logsToFile ? cluster.logOf(process) : CONSOLE);
        command.forEach(Terminal.out()::println);
        return 0;
    }
}
