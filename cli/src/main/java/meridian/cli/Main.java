package meridian.cli;

import java.util.Collection;
import java.util.List;
import java.util.ServiceLoader;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/// Finds the subcommands on the class path and runs one. Exits with 0 on success, 1 on failure and 2 on wrong usage.
@Command(
        name = "meridian",
        description = "A Byzantine fault-tolerant payment ledger for a consortium of banks.",
        footer = "%nIn a checkout, 'test' runs the format check, lint and all tests, and 'package' makes the archive.")
public final class Main {
    private static final int FAILURE = 1;
    private static final int WRONG_USAGE = 2;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    private Main() {}

    public static void main(String[] args) {
        int exitCode = run(args.length == 0 ? new String[] {"--help"} : args);
        // PrintWriter and PrintStream hide errors, and a result lost to a full disk must not look like success.
        if ((Terminal.out().checkError() || System.out.checkError()) && exitCode == 0) {
            Terminal.note("meridian: the output could not be written");
            exitCode = FAILURE;
        }
        System.exit(exitCode);
    }

    /// Runs one command in this JVM and returns its exit code.
    public static int run(String... args) {
        // First, since a command may begin to load what it needs beside the rest of this.
        List<Subcommand> subcommands =
                subcommandsFor(args).stream().map(ServiceLoader.Provider::get).toList();
        var commands = new CommandLine(new Main());
        subcommands.forEach(commands::addSubcommand);
        try {
            return commands.setCaseInsensitiveEnumValuesAllowed(true)
                    .setExpandAtFiles(false)
                    .setUsageHelpWidth(110)
                    .setParameterExceptionHandler(Main::reportUsage)
                    .setExecutionExceptionHandler(Main::reportFailure)
                    .execute(args);
        } finally {
            Terminal.out().flush();
        }
    }

    /// Setting up every command takes longer than running most, so all are needed only to list them.
    private static Collection<ServiceLoader.Provider<Subcommand>> subcommandsFor(String[] args) {
        var byName = new TreeMap<String, ServiceLoader.Provider<Subcommand>>();
        ServiceLoader.load(Subcommand.class).stream()
                .forEach(provider -> byName.put(nameOf(provider.type()), provider));
        ServiceLoader.Provider<Subcommand> named = args.length == 0 ? null : byName.get(args[0]);
        return named == null ? byName.values() : List.of(named);
    }

    private static String nameOf(Class<?> type) {
        return type.getAnnotation(Command.class).name();
    }

    private static int reportUsage(ParameterException failure, String[] args) {
        String command = failure.getCommandLine().getCommandSpec().qualifiedName();
        String cause = failure instanceof UnmatchedArgumentException unmatched && command.equals("meridian")
                ? "there is no command '" + unmatched.getUnmatched().getFirst() + "'"
                : Causes.describe(failure);
        Terminal.note("meridian: " + cause + " (see '" + command + " --help')");
        return WRONG_USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) {
        if (System.getenv("MERIDIAN_DEBUG") != null) {
            System.getLogger(Main.class.getName()).log(System.Logger.Level.ERROR, "The command failed", failure);
        }
        Terminal.note("meridian: " + Causes.describe(failure));
        return FAILURE;
    }
}
