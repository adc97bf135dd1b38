package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.roster.Role;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;

/// What faults act on, and the limits that keep them within the fault model: anything may crash, pause or be cut off,
/// but only watchers and f chosen nodes ever lie or lose what they had synced.
final class Stage {
    final Consortium consortium;
    final Dice dice;
    final Upkeep upkeep;
    private final List<SimNode> unreliable;
    private final List<Interference> lasting = new ArrayList<>();
    private boolean over;

    Stage(Consortium consortium, Dice dice, Traffic traffic) {
        this.consortium = consortium;
        this.dice = dice;
        var candidates = new ArrayList<>(consortium.members());
        if (dice.chance(0.3)) candidates.addAll(consortium.nodes(Role.STANDBY));
        var chosen = new ArrayList<>(dice.some(consortium.committee().faults(), candidates));
        chosen.addAll(dice.some(1, consortium.nodes(Role.WATCHER)));
        this.unreliable = List.copyOf(chosen);
        this.upkeep = new Upkeep(this, traffic);
    }

    List<SimNode> unreliable() {
        return unreliable;
    }

    boolean isReliable(SimNode node) {
        return unreliable.stream().noneMatch(other -> other.identityName().equals(node.identityName()));
    }

    SimNode anyUnreliable() {
        return dice.pick(unreliable);
    }

    /// Often the leader, whose failure reaches the most code.
    SimNode anyNode() {
        return dice.chance(0.25) ? consortium.leader() : dice.pick(consortium.nodes());
    }

    Host anyHost() {
        return dice.chance(0.8) ? anyNode() : dice.pick(consortium.hosts());
    }

    List<Host> someHosts() {
        List<Host> all = consortium.hosts();
        return dice.some(1 + dice.nextInt(all.size()), all);
    }

    Duration aWhile() {
        return dice.millis(5, 3000);
    }

    /// Runs it after a while, unless the time of faults is over by then.
    void later(Runnable step) {
        after(aWhile(), step);
    }

    void after(Duration delay, Runnable step) {
        consortium.after(delay, () -> {
            if (!over) step.run();
        });
    }

    /// Runs it again and again, until the time of faults is over.
    void repeat(Supplier<Duration> pause, Runnable step) {
        after(pause.get(), () -> {
            step.run();
            repeat(pause, step);
        });
    }

    void forAWhile(Interference interference) {
        later(interference::end);
    }

    /// Ends it after this long, or with the time of faults.
    void keepFor(Duration span, Interference interference) {
        lasting.add(interference);
        after(span, interference::end);
    }

    void end() {
        lasting.forEach(Interference::end);
        over = true;
    }
}
