package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.roster.Role;
import meridian.replica.membership.Membership;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which another size is ordered beside lasting faults that the sitting committee bears: hung disks, partial
/// cuts, lost nodes, and liars that boast until the seats have changed and then fall silent. The order may wait, but
/// the ledger must go on with nothing healed. Once all is healed the order must be carried out.
final class ResizeRun {
    private static final List<Integer> SIZES = List.of(4, 4, 4, 7, 7, 7, 10);

    private final Dice dice;
    private final int ordered;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;
    private final List<SimNode> hung = new ArrayList<>();
    private final List<SimNode> liars = new ArrayList<>();

    ResizeRun(long seed) {
        dice = new Dice(seed ^ 0x512EL << 40).fork();
        int size = dice.pick(SIZES);
        ordered = dice.pick(SIZES.stream().filter(other -> other != size).toList());
        consortium = WideSeeds.simulation(seed)
                .rules(dice.chance(0.3) ? FourthRules.VERSION - 1 : FourthRules.VERSION)
                .cores(size)
                .standbys(Math.max(0, ordered - size) + dice.nextInt(3))
                .sites(1 + dice.nextInt(5))
                .found();
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        traffic.start(consortium.banks(), (double) dice.scale(2, 20));
        SimNode witness = strike();
        consortium.runFor(dice.millis(1, 3000));
        order(witness);
        boolean underFaults = consortium.runUntil(Duration.ofSeconds(3), this::isResized);
        consortium.runFor(dice.millis(1, 300));
        liars.forEach(Host::pause);
        requireProgress();

        heal();
        consortium.within(Duration.ofSeconds(30)).await(ordered + " seats", this::isResized);
        requireProgress();
        traffic.stop();
        consortium.within(Duration.ofSeconds(30)).awaitAnswers(traffic.pending());
        if (dice.chance(0.2)) WorstDay.strike(stage, dice);
        return new Counts(Map.of(
                Measure.RESIZES, deeds(Enactment.Resized.class),
                Measure.RESIZES_UNDER_FAULTS, underFaults ? 1L : 0L,
                Measure.RESTART_CEREMONIES, deeds(Enactment.Restarted.class),
                Measure.FINGERPRINT, consortium.network().fingerprint()));
    }

    /// Spares a quorum of the members, and returns one of those.
    private SimNode strike() {
        List<SimNode> standbys = consortium.nodes(Role.STANDBY);
        var struck = new ArrayList<>(dice.some(consortium.committee().faults(), consortium.members()));
        struck.addAll(dice.some(dice.nextInt(dice.nextInt(standbys.size() + 1) + 1), standbys));
        List<SimNode> farSide = someNodes();
        for (SimNode node : dice.some(struck.size(), struck)) strike(node, dice.chance(0.7) ? farSide : someNodes());
        return dice.pick(consortium.members().stream()
                .filter(member -> !struck.contains(member))
                .toList());
    }

    private void strike(SimNode node, List<SimNode> farSide) {
        int mostLiars =
                Committee.faultsOf(Math.min(ordered, consortium.committee().size()));
        if (liars.size() < mostLiars && dice.chance(0.4)) {
            liars.add(node);
            node.corrupt(new Boaster());
            if (dice.chance(0.7)) return;
        }
        List<SimNode> others =
                farSide.stream().filter(other -> !other.equals(node)).toList();
        switch (dice.nextInt(6)) {
            case 0 -> node.kill();
            case 1, 2 -> {
                consortium.note("the disk of " + node + " hangs");
                hung.add(node);
                node.disk().steadySyncs(Duration.ofHours(1));
            }
            case 3 -> cut(List.of(node), others);
            case 4 -> cut(others, List.of(node));
            default -> {
                cut(List.of(node), others);
                cut(others, List.of(node));
            }
        }
    }

    private List<SimNode> someNodes() {
        return dice.some(1 + dice.nextInt(consortium.nodes().size() / 2), consortium.nodes());
    }

    private void cut(List<SimNode> senders, List<SimNode> receivers) {
        consortium.note("nothing from " + senders + " reaches " + receivers);
        consortium.network().cutOneWay(senders, receivers);
    }

    private void order(SimNode witness) {
        for (int tries = 0; !hasOrder(witness); tries++) {
            Promise.PROGRESS.require(tries < 40, () -> "the order was never enacted\n" + consortium.describe());
            Governance.propose(stage, new Change.Resize(ordered));
            consortium.runUntil(Duration.ofMillis(250), () -> hasOrder(witness));
        }
    }

    private boolean hasOrder(SimNode node) {
        Membership.Current now = node.replica().membership().current();
        return now != null && now.state().orderedSeats() == ordered;
    }

    private boolean isResized() {
        return consortium.committee().size() == ordered;
    }

    private void requireProgress() {
        consortium.runFor(Duration.ofMillis(300));
        long height = consortium.height();
        consortium
                .within(Recovery.PROMISED)
                .await("blocks from " + consortium.members(), () -> consortium.height() > height + 5);
    }

    private void heal() {
        consortium.network().heal();
        liars.forEach(Host::resume);
        for (SimNode node : hung) {
            node.cutPower();
            node.disk().repair();
        }
        consortium.startAll();
    }

    private long deeds(Class<? extends Enactment.Deed> kind) {
        return consortium.chain().deeds().stream().filter(kind::isInstance).count();
    }
}
