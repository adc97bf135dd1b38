package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.CERTIFIED_IS_TRUE;
import static meridian.testkit.invariant.Promise.GATED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.Manifest;
import meridian.replica.membership.MembershipState;
import meridian.replica.storage.SnapshotStore;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Switch;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Machine;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which a ledger of an earlier release is upgraded under faults. Nodes change release in both directions,
/// and operators switch the rules whether or not enough are ready, call that off, and register agents at any time.
final class UpgradeRun {
    private static final int AGENTS = 12;

    private final Switch next;
    private final Dice dice;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;
    private final Map<Measure, Long> counts = new EnumMap<>(Measure.class);

    UpgradeRun(long seed, Switch next) {
        this.next = next;
        dice = new Dice(seed ^ 0x4F04L << 40).fork();
        consortium = Setups.draw(seed, dice, next.rules - (dice.chance(0.25) ? 2 : 1), 0, false);
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.nodes().forEach(node -> node.beginBefore(next));
        consortium
                .network()
                .tap((machine, message) -> GATED.require(
                        next.isIn(state())
                                || !isNewForm(message)
                                || !consortium.checker().trusts(machine),
                        () -> machine + " sent " + message + " before the switch"));
        consortium.startAll();
        consortium.banks().stream().filter(_ -> dice.nextBoolean()).forEach(SimBank::addSpare);
        traffic.start(consortium.banks(), (double) dice.scale(3, 60));
        strike();

        consortium.note("ends, and a bare quorum is healed");
        var recovery = new Recovery(stage);
        recovery.withBareQuorum();
        recovery.withEveryone();
        if (next.isIn(state())) count(Measure.SWITCHES_UNDER_FAULTS);
        finishSwitch();
        traffic.stop();
        consortium.within(Duration.ofSeconds(30)).awaitAnswers(traffic.pending());
        if (dice.chance(0.1)) WorstDay.strike(stage, dice);
        counts.put(Measure.FINGERPRINT, consortium.network().fingerprint());
        return new Counts(counts);
    }

    private void strike() {
        // Release 3.0.0 cannot read a list of agents, and so orders none.
        consortium
                .network()
                .drop(sent -> next == Switch.THIRD
                        && sent.message() instanceof ConsensusMessage.OfferAct(var act)
                        && registersAgents(act)
                        && consortium.nodes().stream().anyMatch(node -> sent.isTo(node) && node.isOfEarlierRelease()));
        List<Fault> kinds = dice.some((int) dice.scale(1, 12), List.of(Fault.values()));
        long meanGapMillis = dice.scale(100, 1000);
        stage.repeat(() -> dice.millis(meanGapMillis / 10, meanGapMillis * 4), () -> {
            Fault fault = dice.pick(kinds);
            consortium.note(fault.name());
            fault.strike(stage);
        });
        stage.repeat(() -> dice.millis(50, 600), this::changeARelease);
        stage.repeat(() -> dice.millis(20, 400), this::registerAgents);
        stage.repeat(() -> dice.millis(5, 50), this::requireGate);
        consortium.runFor(dice.millis(500, 3000));
        stage.repeat(() -> dice.millis(100, 1500), () -> {
            boolean callsOff = dice.chance(0.2);
            propose(callsOff ? next.rules - 1 : next.rules, dice.scale(2, 60));
        });
        consortium.runFor(dice.millis(2000, 5000));
    }

    private void changeARelease() {
        SimNode node = stage.anyNode();
        if (node.isOfEarlierRelease()) {
            node.changeRelease(false);
        } else if (!node.hasMarkedFolder() && dice.chance(0.4)) {
            node.changeRelease(true);
            count(Measure.ROLLBACKS);
        }
    }

    private void propose(int rules, long blocks) {
        if (!next.isIn(state()))
            Governance.propose(
                    stage, new Change.SwitchRules(rules, consortium.chain().height() + blocks));
    }

    private void registerAgents() {
        var entries = new ArrayList<AgentEntry>();
        for (long left = dice.scale(1, 3); left > 0; left--) {
            entries.add(new AgentEntry(
                    AgentKey.member("" + dice.nextInt(AGENTS)),
                    dice.chance(0.7)
                            ? AgentEntry.EARLIEST
                            : AgentRegister.dayOf(Machine.START_MILLIS).plusDays(dice.nextInt(4)),
                    dice.pick(consortium.roster().banks()).name()));
        }
        Governance.propose(stage, new Change.RegisterAgents(entries));
    }

    private void finishSwitch() {
        var deadline = consortium.within(Duration.ofSeconds(30));
        while (!next.isIn(state())) {
            if (state().rules().version() < next.rules) propose(next.rules, 30);
            long height = consortium.height();
            deadline.await("the switch", () -> consortium.height() > height + 5);
        }
        AgentRecords agents = requireNonNull(state().agents());
        if (consortium.chain().blockAt(agents.cutOver().latestHeight()).header().acts().stream()
                .anyMatch(UpgradeRun::registersAgents)) count(Measure.AGENTS_WITH_THE_SWITCH);
        for (SimGateway gateway : gateways()) {
            deadline.await(gateway + " to know the register", () -> {
                AgentView view = gateway.core().agents();
                return next.partOf(view.cutOver()) != null
                        && view.register()
                                .equals(requireNonNull(state().agents()).register());
            });
        }
        for (SimBank bank : consortium.banks())
            deadline.awaitCertificate(bank.account(0).pay(bank.account(7), 1));
        requireGate();
    }

    private void requireGate() {
        AgentRecords agents = state().agents();
        for (SimGateway gateway : gateways()) {
            GATED.require(agents != null || !gateway.core().hasNewForms(), () -> gateway + " has switched too soon");
            AgentView view = gateway.core().agents();
            if (view.cutOver() == null) {
                GATED.require(
                        agents == null || view.timeMillis() <= agents.cutOver().timeMillis(),
                        () -> gateway + " takes a time after the cut-over for one before it");
            } else {
                List<AgentEntry> held = view.register().entries();
                List<AgentEntry> all = requireNonNull(agents).register().entries();
                CERTIFIED_IS_TRUE.require(
                        isKnownOf(agents.cutOver(), view) && held.equals(all.subList(0, held.size())),
                        () -> gateway + " holds agents that the ledger does not");
            }
        }
        CutOver begun = next.partOf(agents == null ? null : agents.cutOver());
        if (begun == null) return;
        for (SimNode node : consortium.nodes()) {
            GATED.require(
                    node.hasMarkOf(next) || newestSnapshot(node) < begun.height(),
                    () -> node + " has stored a state with the new forms, and no mark");
        }
    }

    /// A view that lacks a later switch must be from before it.
    private static boolean isKnownOf(CutOver real, AgentView view) {
        CutOver known = requireNonNull(view.cutOver());
        CutOver fourth = real.fourth();
        CutOver.Fifth fifth = real.fifth();
        if (fourth != null && known.fourth() == null) {
            if (view.timeMillis() > fourth.timeMillis()) return false;
            known = known.withFourth(fourth);
        }
        if (fifth != null && known.fifth() == null) {
            if (view.timeMillis() > fifth.timeMillis()) return false;
            known = known.withFifth(fifth);
        }
        return real.equals(known);
    }

    private static long newestSnapshot(SimNode node) {
        return node.disk().disk().folder(SnapshotStore.FOLDER).list().stream()
                .filter(name -> name.startsWith(SnapshotStore.PREFIX))
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name.substring(SnapshotStore.PREFIX.length())))
                .max()
                .orElse(0);
    }

    private boolean isNewForm(Message message) {
        if (message instanceof FollowMessage.Manifest head) return hasNewForms(head.content());
        return switch (next) {
            case THIRD -> isOfThirdRules(message);
            case FOURTH -> isOfFourthRules(message);
            case FIFTH -> isOfFifthRules(message);
        };
    }

    private static boolean isOfFifthRules(Message message) {
        return switch (message) {
            case ClientMessage.Submit(var batch) -> batch.header().opensBeside(BatchHeader.NO_BRANCH);
            case ClientMessage.Reply reply ->
                reply.finding() instanceof Finding.Agents agents
                        && agents.cutOver().fifth() != null;
            default -> false;
        };
    }

    private static boolean isOfFourthRules(Message message) {
        return switch (message) {
            case ConsensusMessage.Room _ -> true;
            case ClientMessage.Query query ->
                query.question() instanceof Question.OperationAt
                        || query.question() instanceof Question.OpenHold
                        || query.question() instanceof Question.EarlyFeed;
            case ClientMessage.Reply reply ->
                reply.finding() instanceof Finding.OperationAt
                        || reply.finding() instanceof Finding.OpenHold
                        || (reply.finding() instanceof Finding.Agents agents
                                && agents.cutOver().fourth() != null);
            default -> false;
        };
    }

    private static boolean isOfThirdRules(Message message) {
        return switch (message) {
            case ClientMessage.Query query ->
                query.question() instanceof Question.Agents || query.question() instanceof Question.RosterChanges;
            case ClientMessage.Reply reply ->
                reply.finding() instanceof Finding.Agents || reply.finding() instanceof Finding.RosterChanges;
            case ConsensusMessage.HoldingChanges _,
                    ConsensusMessage.Urge _,
                    ClientMessage.OwnAct _,
                    ClientMessage.ActJudged _ -> true;
            default -> false;
        };
    }

    private boolean hasNewForms(Bytes manifest) {
        try {
            return next.isIn(Reader.decode(manifest.array(), in -> Manifest.read(in, consortium.domain()))
                    .membership());
        } catch (MalformedException _) {
            return false;
        }
    }

    private static boolean registersAgents(Bytes act) {
        try {
            return Act.fromBytes(act) instanceof Act.Governance governance
                    && governance.proposal().change() instanceof Change.RegisterAgents;
        } catch (MalformedException _) {
            return false;
        }
    }

    private List<SimGateway> gateways() {
        return consortium.banks().stream()
                .flatMap(bank -> bank.gateways().stream())
                .filter(Host::isUp)
                .toList();
    }

    private MembershipState state() {
        return consortium.chain().membership();
    }

    private void count(Measure measure) {
        counts.merge(measure, 1L, Long::sum);
    }
}
