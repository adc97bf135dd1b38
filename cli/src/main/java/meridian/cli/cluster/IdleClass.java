package meridian.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// Wrappers that put a command in Linux's idle scheduling class, and keep it off a quarter of the cores.
final class IdleClass {
    private static final int CORES = Machine.current().cores();

    /// Without any that is missing or not allowed here. Each replaces itself with the command.
    static final List<String> WRAPPERS = Stream.of(List.of("chrt", "--idle", "0"), pinning())
            .filter(IdleClass::works)
            .flatMap(List::stream)
            .toList();

    private IdleClass() {}

    /// None if this command was itself confined to other cores than the first ones, or to a share of more.
    private static List<String> pinning() {
        try {
            if (!Files.readAllLines(Path.of("/proc/self/status")).contains("Cpus_allowed_list:\t0-" + (CORES - 1)))
                return List.of();
            return List.of("taskset", "--cpu-list", CORES / 4 + "-" + (CORES - 1));
        } catch (IOException notLinux) {
            return List.of();
        }
    }

    private static boolean works(List<String> wrapper) {
        var words = new ArrayList<>(wrapper);
        words.add("true");
        try {
            Process trial =
                    new ProcessBuilder(words).redirectError(Redirect.DISCARD).start();
            return trial.onExit().join().exitValue() == 0;
        } catch (IOException missing) {
            return false;
        }
    }
}
