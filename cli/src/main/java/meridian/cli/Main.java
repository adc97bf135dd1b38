package meridian.cli;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.TreeMap;
import meridian.server.metrics.Build;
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
        versionProvider = Main.Version.class,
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

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the release, and the rules that it knows.")
    boolean version;

    /// What `--version` prints.
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {Build.THIS.describe()};
        }
    }

    private Main() {}

    public static void main(String[] args) {
        Locale.setDefault(Locale.ROOT); // Scripts read what commands print, so its digits must not vary.
        System.exit(run(args.length == 0 ? new String[] {"--help"} : args));
    }

    /// Runs one command in this JVM and returns its exit code.
    public static int run(String... args) {
        // First, since a command may begin to load what it needs beside the rest of this.
        List<Subcommand> subcommands =
                subcommandsFor(args).stream().map(ServiceLoader.Provider::get).toList();
        var commands = new CommandLine(new Main());
        subcommands.forEach(commands::addSubcommand);
        int exitCode = commands.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setParameterExceptionHandler(Main::reportUsage)
                .setExecutionExceptionHandler(Main::reportFailure)
                .execute(args);
        try {
            Terminal.finish();
            // The help goes past the terminal.
            if (exitCode == 0 && System.out.checkError()) throw new OutputFailure("whole");
            return exitCode;
        } catch (OutputFailure lost) {
            Terminal.note("meridian: " + Causes.describe(lost));
            return FAILURE;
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
        try {
            Terminal.finish();
        } catch (OutputFailure lost) {
            if (!lost.equals(failure) && !lost.equals(failure.getCause()))
                Terminal.note("meridian: " + Causes.describe(lost));
        }
        Terminal.note("meridian: " + Causes.describe(failure));
        return FAILURE;
    }
}
