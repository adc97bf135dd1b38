package meridian.cli.layout;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.Spellings;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.Endorsement;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Parameter;
import meridian.replica.membership.Crowding;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "genesis", description = "Found or join a ledger as one bank, with keys that never leave its folder.")
public final class GenesisCommand extends CommandGroup {
    private static final String GATEWAY_PORT = "For the gateway's HTTP API, on loopback (default: ${DEFAULT-VALUE}).";
    private static final String SETTLEMENT_ACCOUNT =
            "Such as Oak-1. It pays and is paid for every customer whom the directory does not list.";

    @Command(description = "Step 1: make the bank's keys, and the signed description to give to the other banks.")
    void describe(
            @Mixin ClusterOption dir,
            @Option(
                            names = "--bank",
                            required = true,
                            paramLabel = "NAME",
                            description = "A letter, then letters, digits or '_'.")
                    String bank,
            @Option(names = "--bic", paramLabel = "BIC") @Nullable String bic,
            @Option(
                            names = "--node",
                            paramLabel = "NAME=HOST:PORT[@SITE]",
                            description =
                                    "Once for each node; with none the bank is a participant, which has only a gateway and no vote. The name begins with core-, standby- or watcher-. Its HTTP server takes PORT+1 on loopback. Swaps spread the seats over the sites.")
                    @Nullable
                    List<String> nodes)
            throws IOException {
        BankFolder.describe(dir.dir(), bank, bic, nodes == null ? List.of() : nodes);
    }

    @Command(description = "Step 2: build the genesis from every bank's description, and sign its hash.")
    void build(
            @Mixin ClusterOption dir,
            @Option(names = "--currency", required = true, paramLabel = "CODE", description = "By ISO 4217.")
                    String currency,
            @Option(
                            names = "--accounts-file",
                            required = true,
                            paramLabel = "F",
                            description = "CSV with the columns account,balance.")
                    Path accounts,
            @Option(names = "--set", paramLabel = "PARAMETER=VALUE", description = "In place of a default.") @Nullable
                    Map<String, Long> settings,
            @Parameters(paramLabel = "DESCRIPTION", arity = "1..*") List<Path> descriptions)
            throws IOException {
        BankFolder folder = BankFolder.described(dir.dir());
        List<SignedDescription> founders = PublicFiles.readAll(descriptions, SignedDescription::fromJson);
        var names = Genesis.inIndexOrder(
                        founders.stream().map(SignedDescription::bank).toList())
                .stream()
                .map(BankDescription::name)
                .toList();
        var values =
                new TreeMap<>(meridian.protocol.roster.Parameters.defaults().values());
        if (settings != null) values.putAll(settings);
        values.forEach((name, value) -> Parameter.named(name).checkProposed(value));
        Opening opening =
                Opening.read(accounts, new Spellings(currency, Opening.decimalsOf(currency), names), dir.dir());
        Genesis genesis = folder.build(opening, new meridian.protocol.roster.Parameters(values), founders);
        opening.close();
        Terminal.note("The genesis %s has %d banks, %d seats, and %s %s in %d accounts"
                .formatted(
                        genesis.hash(),
                        names.size(),
                        genesis.roster().committee().size(),
                        opening.spellings().format(genesis.opening().supply()),
                        currency,
                        genesis.opening().accounts()));
        if (Crowding.of(genesis.roster()).inSites() > 0) {
            Terminal.note("More than %d seats share a site, or name none. Losing such a site stops the ledger"
                    .formatted(genesis.roster().committee().faults()));
        }
    }

    @Command(description = "Step 3: check that every bank signed the same genesis, and set up the processes.")
    void accept(
            @Mixin ClusterOption dir,
            @Option(names = "--gateway-port", defaultValue = "9200", paramLabel = "PORT", description = GATEWAY_PORT)
                    int gatewayPort,
            @Option(names = "--settlement-account", paramLabel = "ACCOUNT", description = SETTLEMENT_ACCOUNT) @Nullable
                    String account,
            @Parameters(paramLabel = "ENDORSEMENT", arity = "1..*") List<Path> endorsements)
            throws IOException {
        BankFolder.described(dir.dir())
                .accept(PublicFiles.readAll(endorsements, Endorsement::fromJson), gatewayPort, account);
    }

    @Command(description = "In place of steps 2 and 3, for a bank that a running ledger has admitted.")
    void join(
            @Mixin ClusterOption dir,
            @Option(names = "--genesis", required = true, paramLabel = "G") Path genesisFile,
            @Option(
                            names = "--opening-balances",
                            paramLabel = "F",
                            description = "Any node's opening.balances. A bank with no node needs none.")
                    @Nullable
                    Path balances,
            @Option(
                            names = "--roster",
                            required = true,
                            paramLabel = "R",
                            description = "From a member's 'meridian roster export'.")
                    Path roster,
            @Option(names = "--gateway-port", defaultValue = "9200", paramLabel = "PORT", description = GATEWAY_PORT)
                    int gatewayPort,
            @Option(names = "--settlement-account", paramLabel = "ACCOUNT", description = SETTLEMENT_ACCOUNT) @Nullable
                    String account)
            throws IOException {
        Genesis genesis = PublicFiles.read(genesisFile, Genesis::fromJson);
        BankFolder.described(dir.dir())
                .join(
                        genesis,
                        balances,
                        PublicFiles.read(roster, json -> RosterFile.fromJson(json, genesis)),
                        gatewayPort,
                        account);
    }
}
