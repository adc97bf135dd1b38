package meridian.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// The systemd unit that last ran a process. A process that a command started behind systemd's back would have
/// nobody to start it again after a crash, so commands stop and start it through the unit.
///
/// @param file holds the unit's name and then the process's folder, so that a copy of the folder is not the unit's
record Unit(String name, Path file) {
    private static final String FILE_NAME = "unit";

    static Optional<Unit> of(Cluster cluster, Entry process) throws IOException {
        Path folder = cluster.folderOf(process);
        Path file = folder.resolve(FILE_NAME);
        if (!Files.exists(file)) return Optional.empty();
        List<String> lines = Files.readAllLines(file);
        boolean isThisFolders = lines.size() == 2 && lines.getLast().equals(folder.toString());
        return isThisFolders ? Optional.of(new Unit(lines.getFirst(), file)) : Optional.empty();
    }

    /// The units of those processes that have one.
    static List<Unit> of(Cluster cluster, List<Entry> processes) throws IOException {
        var units = new ArrayList<Unit>();
        for (Entry process : processes) of(cluster, process).ifPresent(units::add);
        return units;
    }

    /// Notes the process's unit, or that it now has none.
    static void record(Cluster cluster, Entry process, @Nullable String name) throws IOException {
        Path folder = cluster.folderOf(process);
        Path file = folder.resolve(FILE_NAME);
        if (name == null) Files.deleteIfExists(file);
        else if (of(cluster, process).filter(unit -> unit.name.equals(name)).isEmpty())
            DurableFiles.replace(file, (name + "\n" + folder + "\n").getBytes(UTF_8));
    }

    /// Returns once their processes take calls. It leaves a running one alone.
    static void start(List<Unit> units) {
        try {
            systemctl("reset-failed", units);
        } catch (CommandFailure _) {
            // That only clears the limit on starts, which few units have reached. The start says what is wrong.
        }
        systemctl("start", units);
    }

    /// Returns once their processes are gone.
    static void stop(List<Unit> units) {
        systemctl("stop", units);
    }

    private static void systemctl(String verb, List<Unit> units) {
        if (units.isEmpty()) return;
        List<String> names = units.stream().map(Unit::name).toList();
        var words = new ArrayList<>(List.of("systemctl", "--no-ask-password", verb, "--"));
        words.addAll(names);
        String reason;
        try {
            Process call = new ProcessBuilder(words)
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .start();
            reason = new String(call.getInputStream().readAllBytes(), UTF_8);
            if (call.onExit().join().exitValue() == 0) return;
        } catch (IOException e) {
            reason = String.valueOf(e.getMessage());
        }
        throw new CommandFailure("systemd did not " + verb + " " + String.join(" ", names) + ": "
                + reason.strip().replace('\n', ' ') + " (if it no longer runs this process, delete "
                + units.getFirst().file() + ")");
    }
}
