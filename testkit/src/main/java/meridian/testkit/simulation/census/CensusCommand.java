package meridian.testkit.simulation.census;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.csv.CsvOutput;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "census",
        description = {
            "Count a simulated consortium's trips, syncs, frames, bytes and signature checks, and its banks' waits.",
            "The same options on the same build print the same CSV."
        })
public final class CensusCommand implements Callable<Integer> {
    @Mixin
    Setup setup = new Setup();

    @Option(names = "--messages", description = "Also count each kind of message.")
    boolean byMessage;

    @Option(
            names = "--write-table",
            paramLabel = "FILE",
            description = "Run the four fixed setups of testkit/census.csv instead, and write their table.")
    @Nullable
    Path table;

    @Override
    public Integer call() throws IOException {
        if (table != null) {
            Files.write(table, CostTable.measure());
            return 0;
        }
        requireWithin("--banks", setup.banks, 1, Roster.MAX_BANKS);
        requireWithin("--members", setup.members, 1, 31);
        if (setup.members % 3 != 1) throw new CommandFailure("--members must be 3f+1, such as 4, 7 or 13");
        requireWithin("--standbys", setup.standbys, 0, 31);
        requireWithin("--down", setup.down, 0, setup.members / 3);
        requireWithin("--rate", setup.rate, 0, 1_000_000);
        requireWithin("--warm-ms", setup.warmMillis, 0, 600_000);
        requireWithin("--window-ms", setup.windowMillis, 1, 600_000);
        requireWithin("--cpus", setup.cpus, 1, 1024);
        requireWithin("--frame-us", setup.frameMicros, 0, 1000);
        requireWithin("--check-us", setup.checkMicros, 0, 1000);
        var census = new Census(setup);
        var figures = census.run();
        if (byMessage) figures.putAll(census.messages());
        var out = new CsvOutput(Terminal.out(), "measure", "value");
        figures.forEach((name, value) -> out.row(name, CostTable.format(value)));
        return 0;
    }

    private static void requireWithin(String option, int value, int least, int most) {
        if (value < least || value > most) throw new CommandFailure(option + " must be from " + least + " to " + most);
    }
}
