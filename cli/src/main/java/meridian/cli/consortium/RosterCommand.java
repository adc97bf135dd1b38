package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.csv.CsvOutput;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.MembershipState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "roster", description = "List the ledger's banks, nodes, agents or parameters as they are now, as CSV.")
public final class RosterCommand extends CommandGroup {
    @Command(description = "Each bank's standing, public keys, class and quotas.")
    void banks(@Mixin ClusterOption dir) throws IOException {
        Roster roster = KnownRoster.requireSeen(dir.open());
        var csv = new CsvOutput(
                Terminal.out(),
                "bank",
                "bic",
                "suspended",
                "barred",
                "payment_keys",
                "gateway_keys",
                "governance_key",
                "treasury_key",
                "class",
                "new_accounts",
                "open_holds",
                "bytes_per_day",
                "recent_credits");
        for (Bank bank : roster.banks()) {
            csv.row(
                    bank.name(),
                    bank.bic(),
                    bank.suspended(),
                    bank.barred(),
                    spaced(bank.paymentKeys()),
                    spaced(bank.gatewayKeys()),
                    bank.governanceKey(),
                    bank.treasuryKey(),
                    bank.governs() ? "governor" : "participant",
                    roster.quotasOf(bank.index()).accounts(),
                    roster.quotasOf(bank.index()).holds(),
                    roster.bytesPerDayOf(bank.index()),
                    roster.creditsOf(bank.index()));
        }
    }

    @Command(description = "Each node's role, address, location and public keys.")
    void nodes(@Mixin ClusterOption dir) throws IOException {
        Roster roster = KnownRoster.requireSeen(dir.open());
        var csv = new CsvOutput(
                Terminal.out(), "node", "bank", "role", "resting", "address", "location", "identity_key", "voting_key");
        for (Node node : roster.nodes()) {
            csv.row(
                    node.name(),
                    roster.bank(node.bank()).name(),
                    Json.nameOf(roster.roleOf(node)),
                    node.resting(),
                    node.address(),
                    node.location(),
                    node.identityKey(),
                    node.votingKey());
        }
    }

    @Command(
            description =
                    "The register of agents: which bank pays for each BIC and member id, from which settlement date.")
    void agents(@Mixin ClusterOption dir) throws IOException {
        if (OwnGateways.areTheOnlyWayFrom(dir.open())) {
            printAgentsOfGateway(dir.open());
            return;
        }
        AgentRecords agents = OwnNodes.stateOf(dir.open()).agents();
        if (agents == null) {
            throw new CommandFailure("the register of agents begins with version " + NewForms.RULES
                    + " of the rules; see 'meridian propose rules'");
        }
        var csv = agentsTable();
        for (AgentEntry entry : agents.register().entries()) {
            AgentKey key = entry.key();
            boolean isDated = !entry.firstDay().equals(AgentEntry.EARLIEST);
            csv.row(Json.nameOf(key.kind()), key.id(), key.system(), entry.bank(), isDated ? entry.firstDay() : null);
        }
    }

    @Command(description = "The parameters, and where the folder has a node, the version of the rules.")
    void parameters(@Mixin ClusterOption dir) throws IOException {
        MembershipState state = OwnGateways.areTheOnlyWayFrom(dir.open()) ? null : OwnNodes.stateOf(dir.open());
        Roster roster = state == null ? KnownRoster.requireSeen(dir.open()) : state.roster();
        var csv = new CsvOutput(Terminal.out(), "parameter", "value");
        for (Parameter parameter : Parameter.values())
            csv.row(parameter, roster.parameters().get(parameter));
        var closing = roster.parameters().calendar().closing();
        if (closing != null) csv.row("day_close", closing.label());
        if (state == null) return;
        csv.row("rules_version", state.rules().version());
        csv.row("rules_from_height", state.rules().fromHeight());
    }

    @Command(
            description =
                    "Write the roster to a file, for a bank that joins or a process that can reach nobody it knows.")
    void export(@Mixin ClusterOption dir, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        PublicFiles.publish(file, OwnNodes.rosterOf(dir.open()).toJson());
    }

    private static CsvOutput agentsTable() {
        return new CsvOutput(Terminal.out(), "type", "identifier", "clearing_system", "bank", "from");
    }

    private static void printAgentsOfGateway(Cluster cluster) throws IOException {
        byte[] register = ConfirmedRoster.firstAnswer(cluster, "/v1/agents", Duration.ofSeconds(4))
                .orElseThrow(() -> OwnNodes.noneServes(cluster));
        var csv = agentsTable();
        for (var entry : Json.parse(register).path("entries")) {
            csv.row(Stream.of("type", "identifier", "system", "bank", "first_day")
                    .map(field -> entry.hasNonNull(field) ? entry.get(field).asString() : "")
                    .toArray());
        }
    }

    private static String spaced(List<PublicKey> keys) {
        return keys.stream().map(PublicKey::toString).collect(Collectors.joining(" "));
    }
}
