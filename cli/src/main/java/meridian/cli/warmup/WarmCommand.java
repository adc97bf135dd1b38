package meridian.cli.warmup;

import com.google.auto.service.AutoService;
import java.io.IOException;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.StartupCache;
import picocli.CommandLine.Command;

@AutoService(Subcommand.class)
@Command(
        name = "warm",
        description = {
            "Make the cache with which this build's processes and commands start quickly, and print its path.",
            "Starting a process does this too. After an upgrade, run it first so that the first restart is quick."
        })
public final class WarmCommand implements Subcommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
        StartupCache cache = StartupCache.ofThisBuild()
                .orElseThrow(() -> new CommandFailure("there is no start-up cache with this JDK or MERIDIAN_CACHE"));
        Terminal.out().println(cache.make());
        return 0;
    }
}
