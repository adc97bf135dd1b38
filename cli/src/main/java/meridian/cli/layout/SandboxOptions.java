package meridian.cli.layout;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.csv.Spellings;
import meridian.protocol.genesis.Genesis;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that `up` and `layout` share. Each is null unless given, so that reopening a cluster can tell a
/// contradiction from a default.
final class SandboxOptions {
    private static final long DEFAULT_ACCOUNTS = 100_000;

    @Option(
            names = "--accounts",
            paramLabel = "N",
            description = "Funded accounts in all, numbered from 1 in each bank (default: 100000).")
    @Nullable
    Long accounts;

    @Option(names = "--accounts-file", paramLabel = "F", description = "CSV with the columns account,balance.")
    @Nullable
    Path accountsFile;

    @Option(names = "--banks", paramLabel = "N", description = "Default: 30.")
    @Nullable
    Integer banks;

    @Option(
            names = "--governors",
            paramLabel = "N",
            description =
                    "The first N banks govern and own the nodes, and the rest have only a gateway (default: 30, at most 64).")
    @Nullable
    Integer governors;

    @Option(
            names = "--shares",
            paramLabel = "rank|national",
            description =
                    "The banks' sizes, as for bench. With national a new cluster shares its accounts by size, and with rank (the default) evenly.")
    BankShares shares = BankShares.RANK;

    @Option(names = "--cores", paramLabel = "N", description = "The committee's size, 3f+1 (default: 7).")
    @Nullable
    Integer cores;

    @Option(names = "--standbys", paramLabel = "N", description = "Default: 7.")
    @Nullable
    Integer standbys;

    @Option(names = "--watchers", paramLabel = "N", description = "Default: 40.")
    @Nullable
    Integer watchers;

    @Option(names = "--gateways", paramLabel = "N", description = "How many processes share the banks' gateways.")
    @Nullable
    Integer gateways;

    @Option(names = "--spare-gateways", description = "Give every bank a second gateway, in as many processes again.")
    @Nullable
    Boolean spareGateways;

    @Option(names = "--currency", paramLabel = "CODE", description = "Default: EUR.")
    @Nullable
    String currency;

    @Option(names = "--base-port", paramLabel = "P", description = "Ports are from P to at most P+999 (default: 9100).")
    @Nullable
    Integer basePort;

    @Option(names = "--drill", negatable = true, description = "Run the test kit's nodes, which 'drill' can corrupt.")
    @Nullable
    Boolean drill;

    int banks() {
        return requireNonNullElse(banks, Size.USUAL_BANKS);
    }

    Size size(int defaultGateways) {
        int bankCount = banks();
        return new Size(
                bankCount,
                requireNonNullElse(governors, Math.min(bankCount, Size.USUAL_BANKS)),
                requireNonNullElse(cores, Size.USUAL_CORES),
                requireNonNullElse(standbys, 7),
                requireNonNullElse(watchers, 40),
                requireNonNullElse(gateways, Math.min(defaultGateways, bankCount)),
                requireNonNullElse(spareGateways, false),
                shares);
    }

    int basePort() {
        return requireNonNullElse(basePort, Ports.USUAL_BASE);
    }

    boolean drill() {
        return requireNonNullElse(drill, false);
    }

    Opening opening(Size size, Path dir) throws IOException {
        String code = requireNonNullElse(currency, "EUR");
        var spellings = new Spellings(code, Opening.decimalsOf(code), size.bankNames());
        requireOneSource();
        return accountsFile != null
                ? Opening.read(accountsFile, spellings, dir)
                : Opening.numbered(requireNonNullElse(accounts, DEFAULT_ACCOUNTS), shares, spellings);
    }

    /// Refuses an option that the existing cluster does not match, where ignoring it would mislead.
    void requireMatch(Cluster cluster) throws IOException {
        requireOneSource();
        Genesis genesis = cluster.genesis();
        match(cluster, "--accounts", accounts, cluster.file().accounts());
        match(cluster, "--banks", banks, genesis.founders().size());
        match(cluster, "--governors", governors, genesis.roster().governors().size());
        match(cluster, "--cores", cores, count(cluster, ProcessKind.CORE));
        match(cluster, "--standbys", standbys, count(cluster, ProcessKind.STANDBY));
        match(cluster, "--watchers", watchers, count(cluster, ProcessKind.WATCHER));
        match(cluster, "--gateways", gateways, (int)
                cluster.gateways().stream().map(Entry::name).distinct().count());
        if (Objects.equals(spareGateways, true) && cluster.file().spares().isEmpty())
            throw mismatch(cluster, "no spare gateways");
        match(cluster, "--currency", currency, genesis.currency());
        match(cluster, "--base-port", basePort, cluster.file().basePort());
        if (accountsFile == null) return;
        try (Opening given = Opening.read(accountsFile, Spellings.of(genesis), cluster.dir())) {
            if (!given.state().equals(genesis.opening()))
                throw mismatch(cluster, "other opening balances than " + accountsFile);
        }
    }

    private void requireOneSource() {
        if (accounts != null && accountsFile != null)
            throw new CommandFailure("give --accounts or --accounts-file, not both");
    }

    private static int count(Cluster cluster, ProcessKind kind) {
        return (int) cluster.processes().stream()
                .filter(process -> process.kind() == kind)
                .count();
    }

    private static <T> void match(Cluster cluster, String option, @Nullable T given, T actual) {
        if (given != null && !Objects.equals(given, actual)) throw mismatch(cluster, option + " " + actual);
    }

    private static CommandFailure mismatch(Cluster cluster, String what) {
        return new CommandFailure("the cluster in " + cluster.dir() + " was created with " + what
                + "; leave the option out to reopen it, or choose another --dir");
    }
}
