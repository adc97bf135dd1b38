package meridian.cli.consortium;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.MembershipState;

/// Puts a switch of the rules on the ledger, or a list of agents, or both together. Run again, it finishes the job.
final class Enacting {
    /// A switch that is further off is not waited for, unless agents go with it.
    private static final Duration WORTH_WAITING = Duration.ofMinutes(1);

    private static final Duration STANDSTILL = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int MAX_RUNGS_TRIED = 4;

    private final Cluster cluster;
    private final SigningDomain domain;
    private final List<Motion> switches;
    private final List<Motion> agents;

    /// @param motions copies of one switch, and of one list of agents
    Enacting(Cluster cluster, List<Motion> motions) throws IOException {
        this.cluster = cluster;
        domain = cluster.genesis().domain(Ed25519.SCHEME);
        switches = motions.stream().filter(motion -> motion.rules() != null).toList();
        agents = motions.stream().filter(motion -> motion.rules() == null).toList();
        for (List<Motion> copies : List.of(switches, agents)) {
            if (!copies.stream().allMatch(copy -> copy.isCopyOf(copies.getFirst())))
                throw new CommandFailure("the files hold different proposals");
        }
    }

    /// @param mayLeaveAgents whether to switch although the register would lack the agents of the folder's directory
    void run(boolean mayLeaveAgents) throws IOException, InterruptedException {
        if (!agents.isEmpty() && !agents.getFirst().banks().isEmpty()) {
            if (!switches.isEmpty()) throw new CommandFailure("the files hold different proposals");
            Admissions.enact(cluster, agents);
            return;
        }
        OwnNodes.Reading now = OwnNodes.readingOf(cluster);
        MembershipState state = now.state();
        Change.SwitchRules rules =
                switches.isEmpty() ? null : switches.getFirst().rules();
        int version = rules == null ? NewForms.RULES : rules.version();
        boolean isDue = rules != null && !isEnacted(version, now);
        if (rules == null && !NewForms.holdUnder(state.rules().version())) {
            throw new CommandFailure("the register of agents begins with version " + NewForms.RULES
                    + " of the rules; enact this together with 'meridian propose rules " + NewForms.RULES + "'");
        }
        var stated = new TreeMap<String, Readiness.Statement>();
        switches.forEach(copy -> copy.signers().forEach((bank, signer) -> stated.put(bank, signer.readiness())));
        Readiness readiness = Readiness.of(cluster, version, stated);
        if (isDue && version > state.rules().at(now.height()))
            readiness.check(state.roster()).forEach(Terminal::note);
        if (isDue && agents.isEmpty() && !mayLeaveAgents) Registration.requireNoneLeftOut(cluster, state, version);
        List<Act.Governance> parts = partsUnder(state.roster());
        // One of an earlier release would refuse the agents, and never show the switch.
        var ready = cluster.nodes().stream().filter(readiness::isSeenReady).toList();
        try (var nodes = new OwnNodes(cluster, ready.isEmpty() ? cluster.nodes() : ready)) {
            if (!isDue && rules != null)
                Terminal.note("The switch to version " + version + " has been enacted already");
            boolean isSoon = isDue && schedule(nodes, state.roster()).compareTo(WORTH_WAITING) <= 0 && !ready.isEmpty();
            if (!parts.isEmpty() && !state.hasNewForms())
                Terminal.note(
                        "Keep this running until the switch, which otherwise comes without the agents. If it stops, run it again");
            if (isSoon || !parts.isEmpty()) awaitSwitch(nodes, version, parts, rules != null);
            for (Act.Governance part : parts) register(nodes, part);
        }
    }

    /// A switch by another proposal counts only once it has come, since this one may be meant to move it.
    private boolean isEnacted(int version, OwnNodes.Reading now) {
        var rules = now.state().rules();
        return rules.version() == version
                && (rules.at(now.height()) == version
                        || switches.getFirst().proposals().stream()
                                .anyMatch(rung -> Ladder.heightOf(rung) == rules.fromHeight()));
    }

    /// Before anything is enacted, so that no switch goes ahead of agents that lack approvals.
    private List<Act.Governance> partsUnder(Roster roster) {
        if (agents.isEmpty()) return List.of();
        return agents.getFirst().proposals().stream()
                .map(part -> Motion.actOf(agents, part, roster, domain))
                .toList();
    }

    /// Returns how far off the switch is. A rung can pass on its way to a block, if the load rises.
    private Duration schedule(OwnNodes nodes, Roster roster) throws InterruptedException {
        Motion motion = switches.getFirst();
        Duration delay = motion.delay();
        for (int tries = 1; ; tries++) {
            OwnNodes.Pace pace = nodes.pace();
            Proposal rung = delay == null
                    ? motion.proposals().getFirst()
                    : Ladder.firstFrom(pace.heightIn(delay), motion.proposals())
                            .orElseThrow(() -> new CommandFailure(
                                    "the ledger has passed every height that this proposal allows; propose it again"));
            try {
                nodes.enact(Motion.actOf(switches, rung, roster, domain));
                Duration left = pace.timeTo(Ladder.heightOf(rung));
                Terminal.note("That is in about " + left.toSeconds() + " s at the present "
                        + Math.round(pace.blocksPerSecond())
                        + " blocks a second. Load makes blocks come faster, and the switch sooner");
                return left;
            } catch (CommandFailure refusal) {
                boolean hasPassed = nodes.newest().height() + 1 >= Ladder.heightOf(rung);
                if (delay == null || !hasPassed || tries == MAX_RUNGS_TRIED) throw refusal;
            }
        }
    }

    /// The parts are offered all along, so that the switch's own block can carry them.
    private static void awaitSwitch(OwnNodes nodes, int version, List<Act.Governance> parts, boolean printsIt)
            throws InterruptedException {
        var progress = new Progress();
        long highest = -1;
        for (long movedNanos = System.nanoTime();
                System.nanoTime() - movedNanos < STANDSTILL.toNanos();
                Thread.sleep(POLL)) {
            OwnNodes.Reading now = nodes.tryNewest().orElse(null);
            if (now == null) continue;
            var rules = now.state().rules();
            if (rules.at(now.height()) >= version) {
                if (printsIt) Terminal.out().println("version " + version + " of the rules is in force");
                return;
            }
            if (rules.version() < version) throw new CommandFailure("the switch has been called off");
            if (now.height() > highest) movedNanos = System.nanoTime();
            highest = Math.max(highest, now.height());
            progress.report(() -> "At height " + now.height() + ", waiting for the switch at " + rules.fromHeight());
            for (Act.Governance part : parts) nodes.offerIfTaken(part, now);
        }
        throw new CommandFailure("no node here has moved past height " + highest + " for " + STANDSTILL.toSeconds()
                + " s; see 'meridian status', and run this again");
    }

    private static void register(OwnNodes nodes, Act.Governance part) throws InterruptedException {
        try {
            if (!OwnNodes.isEnacted(part, nodes.newest().state())) nodes.enact(part);
            else Terminal.out().println("in force: " + part.proposal().change().describe());
        } catch (CommandFailure refusal) {
            // The ledger's list of acts is short, so it may have forgotten a part that its register holds.
            var register = Registration.registerOf(nodes.newest().state());
            boolean isHeld = part.proposal().change() instanceof Change.RegisterAgents(var entries)
                    && entries.stream()
                            .allMatch(entry -> register.entriesOf(entry.key()).contains(entry));
            if (!isHeld) throw refusal;
        }
    }
}
