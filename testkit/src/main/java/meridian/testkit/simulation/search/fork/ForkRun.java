package meridian.testkit.simulation.search.fork;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import meridian.client.GatewayState;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.EvidenceMessage;
import meridian.replica.audit.AuditReport;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;

/// A plot in which three or four of seven members give two banks conflicting certificates, at least one of them early.
/// The liars then vanish, and everyone else loses power before any evidence has passed. What is left on the disks must
/// convict three, on every honest node.
public final class ForkRun {
    private static final Duration PROVED_WITHIN = Duration.ofSeconds(30);

    /// A gateway syncs an early certificate once it is a second late.
    private static final Duration SYNCED_WITHIN = Duration.ofMillis(1500);

    private static final Duration CATCHING_UP = Duration.ofSeconds(2);
    private static final Duration GLANCE = Duration.ofMillis(200);

    /// Seeds take them in turn. The first eight, which every build runs, each need another record or offence.
    private static final List<Consumer<Scene>> FORKS = List.of(
            scene -> new Rollback(scene, Reach.LOCKED, Reach.COMMIT, false).play(),
            scene -> new Rollback(scene, Reach.COMMIT, Reach.LOCKED, false).play(),
            scene -> new Rollback(scene, Reach.VOTED, Reach.COMMIT, false).play(),
            scene -> new Rollback(scene, Reach.LOCKED, Reach.COMMIT, true).play(),
            scene -> new Split(scene, Reach.COMMIT, Reach.LOCKED).play(),
            scene -> new Split(scene, Reach.LOCKED, Reach.COMMIT).play(),
            scene -> new Split(scene, Reach.LOCKED, Reach.LOCKED).play(),
            scene -> new Desertion(scene, Reach.COMMIT).play(),
            scene -> new Rollback(scene, Reach.LOCKED, Reach.LOCKED, false).play(),
            scene -> new Rollback(scene, Reach.VOTED, Reach.LOCKED, false).play(),
            scene -> new Desertion(scene, Reach.LOCKED).play());

    private final long seed;
    private final Dice dice;
    private final Consortium consortium;

    public ForkRun(long seed) {
        this.seed = seed;
        dice = new Dice(seed ^ 0xF02CL << 40).fork();
        consortium = WideSeeds.simulation(seed)
                .cores(7)
                .standbys(1)
                .watchers(1)
                .banks(2)
                .sites(1 + dice.nextInt(4))
                .found();
    }

    public Consortium consortium() {
        return consortium;
    }

    /// Returns how long the proofs and the halts took, once evidence could pass.
    public Duration play() {
        var overheard = new Overheard();
        consortium.network().tap(overheard);
        consortium.startAll();
        consortium.awaitService();
        consortium.runFor(dice.millis(100, 600));

        Scene scene = cast(overheard);
        scene.liars().forEach(SimNode::distrust);
        Interference secrecy =
                consortium.network().drop(sent -> sent.carries(EvidenceMessage.class) || Reach.decides(sent.message()));
        FORKS.get(Math.floorMod(seed, FORKS.size())).accept(scene);

        // Members that repeat their votes might convict without the records, which would then go untested.
        Interference silence = consortium.network().drop(sent -> sent.carries(ConsensusMessage.class));
        Interference apart = consortium.network().drop(_ -> true);
        consortium.runFor(SYNCED_WITHIN);
        losePower();
        apart.end();
        consortium.runFor(CATCHING_UP);
        if (dice.chance(0.25)) silence.end();
        losePower();
        secrecy.end();

        Duration began = consortium.now();
        awaitProofs(began.plus(PROVED_WITHIN));
        awaitGatewaysHalt(began.plus(PROVED_WITHIN));
        return consortium.now().minus(began);
    }

    private Scene cast(Overheard overheard) {
        var voters = new ArrayList<>(consortium.members());
        voters.remove(overheard.newest().descent().successor());
        List<SimNode> honest = dice.some(3 + dice.nextInt(2), voters);
        var liars = new ArrayList<>(consortium.members());
        liars.removeAll(honest);
        int low = dice.nextInt(2);
        return new Scene(
                consortium,
                liars,
                honest,
                new Customer(consortium, consortium.bank(low)),
                new Customer(consortium, consortium.bank(1 - low)),
                overheard);
    }

    private void losePower() {
        List<Host> running = consortium.hosts().stream().filter(Host::isUp).toList();
        running.forEach(Host::cutPower);
        running.forEach(Host::start);
    }

    private void awaitProofs(Duration due) {
        for (SimNode node : consortium.nodes()) {
            if (!consortium.checker().trusts(node.name())) continue;
            while (accusedBy(node).size() <= consortium.committee().faults()
                    || reportOf(node).halt() == null) {
                Promise.CHEATS_ARE_PROVED.require(
                        consortium.now().compareTo(due) < 0,
                        () -> node + " accuses " + accusedBy(node) + ", and its halt is "
                                + reportOf(node).halt());
                consortium.runFor(GLANCE);
            }
            for (String accused : accusedBy(node))
                Promise.NO_HONEST_OFFENCE.require(
                        !consortium.checker().trusts(accused), () -> node + " accuses " + accused);
        }
    }

    private void awaitGatewaysHalt(Duration due) {
        for (SimBank bank : consortium.banks()) {
            while (bank.gateway().core().status().state() != GatewayState.HALTED) {
                Promise.CHEATS_ARE_PROVED.require(consortium.now().compareTo(due) < 0, () -> bank + " has not halted");
                consortium.runFor(GLANCE);
            }
        }
    }

    private static AuditReport reportOf(SimNode node) {
        return node.replica().accountability().report();
    }

    private static Set<String> accusedBy(SimNode node) {
        return reportOf(node).charges().stream()
                .map(charge -> charge.culprit().name())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
