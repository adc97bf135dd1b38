package meridian.testkit.simulation.census;

import meridian.cli.layout.BankShares;
import meridian.testkit.simulation.machine.Costs;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/// The consortium, load and fault of one census.
final class Setup {
    enum Fault {
        NONE,
        /// The leader is killed.
        LEADER,
        /// The members at the leader's site are cut off, and nobody is told.
        SITE
    }

    private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";

    @Option(names = "--banks", paramLabel = "N", description = "Banks, each with a gateway" + DEFAULT)
    int banks = 30;

    @Option(names = "--members", paramLabel = "N", description = "Members, any 3f+1" + DEFAULT)
    int members = 7;

    @Option(names = "--standbys", paramLabel = "N", description = "Standbys" + DEFAULT)
    int standbys;

    @Option(names = "--sites", paramLabel = "NAME", description = "The distances: reference (default) or national.")
    Sites sites = Sites.REFERENCE;

    @Option(names = "--shares", paramLabel = "NAME", description = "The banks' sizes: rank (default) or national.")
    BankShares shares = BankShares.RANK;

    @Option(names = "--rate", paramLabel = "N", description = "Transfers a second" + DEFAULT)
    int rate = 20_000;

    @Option(
            names = "--warm-ms",
            paramLabel = "MS",
            description = "Load before the count; 0 counts a step from idle" + DEFAULT)
    int warmMillis = 2100;

    @Option(names = "--window-ms", paramLabel = "MS", description = "How long to count" + DEFAULT)
    int windowMillis = 1000;

    @Option(
            names = "--fail",
            paramLabel = "WHAT",
            description = "A quarter into the count, kill the `leader`, or darken its `site`.")
    Fault fault = Fault.NONE;

    @Option(names = "--down", paramLabel = "N", description = "Members that are down throughout" + DEFAULT)
    int down;

    @Option(names = "--cpus", paramLabel = "N", description = "A member's cores" + DEFAULT)
    int cpus = 8;

    @Option(names = "--frame-us", paramLabel = "US", description = "Microseconds to send or read a frame" + DEFAULT)
    int frameMicros = 20;

    @Option(names = "--check-us", paramLabel = "US", description = "Microseconds to check a signature" + DEFAULT)
    int checkMicros = 45;

    @Option(names = "--seed", paramLabel = "S", description = "The seed" + DEFAULT)
    long seed = 1;

    static Setup of(String options) {
        var setup = new Setup();
        new CommandLine(setup).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(options.split(" ", -1));
        return setup;
    }

    Costs costs() {
        Costs real = Costs.REAL;
        return new Costs(
                1000L * frameMicros,
                real.signing(),
                1000L * checkMicros,
                real.wireByte(),
                real.hashedByte(),
                real.diskByte(),
                real.operation());
    }
}
