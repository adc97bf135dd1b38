package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.Dice;

/// What befalls processes and their machines.
final class ProcessFaults {
    private static final int MAX_GATEWAYS = 2;

    private static final List<String> LOOPS =
            List.of("execution", "ordering", "journal", "results", "history", "feeds", "catchup", "membership");

    private ProcessFaults() {}

    /// One thread falls behind the others of its node, as under load.
    static void holdUpALoop(Stage stage) {
        SimNode node = stage.anyNode();
        if (node.isUp()) node.holdUp(stage.dice.pick(LOOPS), stage.dice.millis(10, 1000));
    }

    static void kill(Stage stage) {
        Host host = stage.anyHost();
        host.kill();
        stage.later(host::start);
    }

    static void cutPower(Stage stage) {
        List<Host> hosts = switch (stage.dice.nextInt(4)) {
            case 0 -> stage.consortium.hosts();
            case 1 -> stage.someHosts();
            default -> List.of(stage.anyHost());
        };
        hosts.forEach(Host::cutPower);
        hosts.forEach(host -> stage.after(stage.dice.millis(5, 1000), host::start));
    }

    /// The second death comes during the recovery from the first.
    static void dieWhileWriting(Stage stage) {
        SimNode node = stage.anyNode();
        node.dieAfterDiskChanges((int) stage.dice.scale(1, 60) - 1, stage.dice.chance(0.7));
        stage.later(() -> {
            if (stage.dice.nextBoolean()) node.dieAfterDiskChanges(stage.dice.nextInt(40), stage.dice.nextBoolean());
            node.start();
            stage.later(node::start);
        });
    }

    /// Long enough for a standby to take its seat.
    static void loseMember(Stage stage) {
        SimNode member = stage.dice.pick(stage.consortium.members());
        member.cutPower();
        stage.after(stage.dice.millis(1500, 10_000), member::start);
    }

    static void pause(Stage stage) {
        Host host = stage.anyHost();
        host.pause();
        stage.later(host::resume);
    }

    /// Mostly for long enough to lose a seat.
    static void limp(Stage stage, Dice dice) {
        SimNode node = dice.pick(stage.consortium.nodes());
        stage.keepFor(dice.millis(2000, 20_000), node.limp(dice.millis(50, 600)));
    }

    static void slowDown(Stage stage) {
        Host host = stage.anyHost();
        host.slowDown(stage.dice.millis(1, 100));
        stage.later(host::restoreSpeed);
    }

    static void starve(Stage stage) {
        Duration taskCost = stage.dice.millis(1, 30).dividedBy(10);
        List<Host> hosts = stage.someHosts();
        hosts.forEach(host -> host.starve(taskCost));
        stage.later(() -> hosts.forEach(Host::restoreSpeed));
    }

    static void jumpClock(Stage stage) {
        Host host = stage.anyHost();
        Duration error = stage.dice.millis(10, Duration.ofDays(2).toMillis());
        host.setClockError(stage.dice.nextBoolean() ? error : error.negated());
        if (stage.dice.nextBoolean()) stage.later(() -> host.setClockError(Duration.ZERO));
        stepClocks(stage);
    }

    /// Any number of hosts share a time source that steps, and mostly comes back.
    private static void stepClocks(Stage stage) {
        List<Host> hosts = stage.someHosts();
        Duration size = stage.dice.millis(10, Duration.ofDays(400).toMillis());
        Duration step = stage.dice.nextBoolean() ? size : size.negated();
        hosts.forEach(host -> host.setClockStep(step));
        if (stage.dice.chance(0.8)) stage.later(() -> hosts.forEach(host -> host.setClockStep(Duration.ZERO)));
    }

    static void upsetGateway(Stage stage) {
        SimGateway gateway = stage.dice.pick(stage.consortium.banks()).gateway();
        switch (stage.dice.nextInt(4)) {
            case 0 -> gateway.wipe();
            case 1 -> gateway.damageIndex();
            default -> gateway.cutPower();
        }
        stage.after(stage.dice.millis(1, 500), gateway::start);
    }

    /// The old writer is left running, and may be paused or cut off when it is replaced.
    static void takeOver(Stage stage) {
        SimBank bank = stage.dice.pick(stage.consortium.banks());
        SimGateway next = bank.gateways().size() < MAX_GATEWAYS ? bank.addSpare() : stage.dice.pick(bank.gateways());
        stage.after(stage.dice.millis(1, 1000), () -> bank.switchTo(next));
    }
}
