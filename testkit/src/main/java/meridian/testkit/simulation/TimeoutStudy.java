package meridian.testkit.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.Comparator;
import meridian.replica.consensus.OrderingSettings;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Weather;

/// Prints what each base timeout costs on a jittery network, and when the leader freezes.
public final class TimeoutStudy {
    private TimeoutStudy() {}

    public static void main(String[] arguments) {
        System.out.println("timeout_ms,jitter_ms,pause_ms,changes_a_minute,p99_ms,longest_ms,frozen_longest_ms");
        for (int[] trouble : new int[][] {{1, 0}, {20, 0}, {60, 0}, {5, 150}}) {
            for (int timeout : new int[] {10, 30, 60, 120, 240}) run(timeout, trouble[0], trouble[1]);
        }
    }

    private static void run(int timeoutMillis, int jitterMillis, int pauseMillis) {
        var usual = OrderingSettings.DEFAULT;
        var settings = new OrderingSettings(
                usual.blockInterval(),
                usual.idleInterval(),
                usual.heartbeatInterval(),
                usual.tick(),
                ofMillis(timeoutMillis),
                usual.maxTimeout(),
                1 << 20);
        Consortium consortium = Simulation.withSeed(7)
                .cores(7)
                .sites(4)
                .banks(4)
                .tuned(t -> t.with(settings))
                .start();
        consortium.network().setWeather(Weather.CALM.withDelay(ofMillis(10), ofMillis(jitterMillis)));
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks(), 50);
        consortium.runFor(ofSeconds(2));
        Duration from = consortium.now();
        long view = consortium.view();
        Dice dice = consortium.newDice();
        for (int step = 0; step < 120; step++) {
            SimNode node = dice.pick(consortium.members());
            if (pauseMillis > 0) {
                node.pause();
                consortium.after(ofMillis(1 + dice.nextInt(pauseMillis)), node::resume);
            }
            consortium.runFor(ofMillis(500));
        }
        Duration to = consortium.now();
        long changes = consortium.view() - view;
        consortium.runFor(ofSeconds(1));
        consortium.leader().pause();
        consortium.runFor(ofSeconds(4));
        System.out.printf(
                "%d,%d,%d,%d,%d,%d,%d%n",
                timeoutMillis,
                jitterMillis,
                pauseMillis,
                changes,
                worst(consortium, traffic, 0.99, from, to),
                worst(consortium, traffic, 1, from, to),
                worst(consortium, traffic, 1, to, to.plusSeconds(2)));
    }

    private static long worst(Consortium consortium, Traffic traffic, double share, Duration from, Duration to) {
        return consortium.banks().stream()
                .map(bank -> traffic.waitAt(share, bank, from, to))
                .max(Comparator.naturalOrder())
                .orElseThrow()
                .toMillis();
    }
}
