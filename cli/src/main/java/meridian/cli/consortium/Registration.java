package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.DirectoryAgents;
import meridian.protocol.act.AgentPlan;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Bank;
import meridian.replica.membership.MembershipState;

/// What the ledger's register of agents lacks of a directory's `bic` and `member` rows.
public final class Registration {
    /// For a proposal that is enacted at once.
    static final Duration BRIEF_LIFE = Duration.ofMinutes(10);

    private Registration() {}

    /// For `up`. Where the folder holds every bank's key, it enters the agents of its directory.
    public static void keepUpInSandbox(Cluster cluster) throws IOException, InterruptedException {
        Path file = directoryOf(cluster);
        if (!Files.exists(file)
                || cluster.gateways().size() < cluster.genesis().founders().size()) return;
        MembershipState state = OwnNodes.awaitStateOf(cluster);
        if (!Sandboxed.canEnact(cluster, state.roster())) return;
        long expiresMillis = Expiry.after(BRIEF_LIFE, Proposal.MAX_LIFE, cluster);
        var parts = partsFor(file, state, AgentRegister.firstDayWithNotice(expiresMillis));
        if (parts.isEmpty()) return;
        if (!state.hasNewForms()) {
            Terminal.note("To switch to version " + NewForms.RULES + " of the rules, with the agents of " + file
                    + ", run 'meridian propose rules " + NewForms.RULES + " --enact --dir " + cluster.dir() + "'");
            return;
        }
        Motion motion = Motion.of(cluster.genesis().hash(), parts, null, expiresMillis);
        Terminal.note("Entering " + motion.agents().size() + " agents of " + file + " in the ledger's register");
        Sandboxed.enact(cluster, List.of(motion));
    }

    static Path directoryOf(Cluster cluster) {
        return cluster.genesisFile().resolveSibling(Directory.NAME);
    }

    /// Before the switch, the one with which the ledger would begin.
    static AgentRegister registerOf(MembershipState state) {
        AgentRecords agents = state.agents();
        return agents != null ? agents.register() : AgentRegister.founding(state.roster());
    }

    /// The changes after which the register says what the file does. Agents that the file omits stay as they are.
    ///
    /// @param moveDay the first settlement date at its new bank, for an agent that already has one
    static List<Change.RegisterAgents> partsFor(Path file, MembershipState state, LocalDate moveDay) {
        var wanted = new LinkedHashMap<>(DirectoryAgents.read(file, state.roster()));
        for (Bank bank : state.roster().banks()) AgentKey.ownOf(bank).forEach(key -> dropOwn(wanted, key, bank, file));
        AgentRegister register = registerOf(state);
        List<AgentEntry> entries = AgentPlan.entries(register, wanted, moveDay, !state.hasNewForms());
        register.with(entries).requireRoomForAdmissions();
        return AgentPlan.inParts(entries);
    }

    /// The register has a bank's own name and BIC from the roster, and takes no entry for them.
    private static void dropOwn(Map<AgentKey, Optional<String>> wanted, AgentKey key, Bank bank, Path file) {
        Optional<String> other = wanted.getOrDefault(key, Optional.empty()).filter(name -> !name.equals(bank.name()));
        if (other.isPresent())
            Terminal.note(file + " gives " + key + " to " + other.get() + ", but it is " + bank.name()
                    + "'s own, and never moves");
        wanted.remove(key);
    }

    /// From the switch on, no pacs.008 is paid for a debtor's agent that the register lacks.
    static void requireNoneLeftOut(Cluster cluster, MembershipState state, int version) {
        if (state.hasNewForms() || !NewForms.holdUnder(version)) return;
        Path file = directoryOf(cluster);
        if (partsFor(file, state, AgentRegister.firstDayWithNotice(System.currentTimeMillis()))
                .isEmpty()) return;
        throw new CommandFailure("the agents of " + file + " could not pay after the switch; have 'meridian propose"
                + " agents' approved and enact both files together, or add --without-agents");
    }
}
