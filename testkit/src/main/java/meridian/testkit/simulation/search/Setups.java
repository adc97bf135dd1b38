package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import meridian.client.ClientSettings;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.seat.OrderingSettings;
import meridian.replica.storage.StorageSettings;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Tuning;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Weather;

/// Draws the shape and settings of a consortium. Sizes are small, so that a few seconds reach every boundary.
final class Setups {
    /// Most bugs of a quorum protocol show with one liar, and small committees are cheaper to run.
    private static final double[] SHARE_WITH_F_UP_TO = {0, 0.70, 0.98, 1};

    private Setups() {}

    /// A fifth of the ledgers are on the previous version of the rules, as one is until its banks switch.
    static Consortium draw(long seed, Dice dice, int extraBanks, boolean startsCold) {
        return draw(seed, dice, Genesis.LATEST_RULES - (seed % 5 == 0 ? 1 : 0), extraBanks, startsCold);
    }

    static Consortium draw(long seed, Dice dice, int rules, int extraBanks, boolean startsCold) {
        double draw = dice.nextDouble();
        int faults = 1;
        while (draw >= SHARE_WITH_F_UP_TO[faults]) faults++;
        Consortium consortium = WideSeeds.simulation(seed)
                .rules(rules)
                .cores(3 * faults + 1)
                .standbys(dice.nextInt(3))
                .watchers(dice.nextInt(3))
                .banks(2 + dice.nextInt(2) + extraBanks)
                .sites(1 + dice.nextInt(4))
                .located(locations(new Dice(~seed)))
                .tuned(tuning -> tuning.with(
                                startsCold
                                        ? ordering(dice).with(Span.COLD_ALLOWANCE, Duration.ofMillis(500))
                                        : ordering(dice))
                        .with(client(dice)))
                .parameter(Parameter.SILENCE_MILLIS, dice.scale(500, 6000))
                .parameter(Parameter.ABSENCE_MILLIS, dice.scale(1000, 20_000))
                .parameter(Parameter.SLOWNESS_MILLIS, dice.scale(1000, 30_000))
                .parameter(Parameter.FUNDING_APPROVALS, 2)
                .found();
        long snapshotWork = dice.scale(500, 5000);
        boolean prunes = dice.chance(0.3);
        for (SimNode node : consortium.nodes()) node.configure(follower(dice, snapshotWork, prunes));
        Buckets.give(consortium, new Dice(seed + 1));
        consortium.network().setWeather(Weather.CALM.withDelay(dice.millis(1, 20), dice.millis(1, 4)));
        return consortium;
    }

    /// Half of the consortiums say where their nodes are, and most of those begin crowded.
    private static Function<String, Location> locations(Dice dice) {
        if (dice.nextBoolean()) return _ -> Location.UNKNOWN;
        return _ -> anyLocation(dice);
    }

    static Location anyLocation(Dice dice) {
        return new Location("site-" + dice.nextInt(4) + "/machine-" + dice.nextInt(2));
    }

    private static OrderingSettings ordering(Dice dice) {
        Timing timing = Tuning.SMALL.ordering().timing();
        if (dice.chance(0.2)) timing = timing.with(Span.BASE_TIMEOUT, Duration.ofMillis(5));
        var settings = new OrderingSettings(timing, (int) dice.scale(4 << 10, 64 << 10));
        // The size of a segment is as good as another draw, and leaves the rest of an old seed's consortium as it
        // was.
        return settings.journalSegmentBytes() % 3 == 0 ? settings.with(Span.TURN, Duration.ofMillis(320)) : settings;
    }

    private static ClientSettings client(Dice dice) {
        return ClientSettings.DEFAULT
                .withMaxBatchOperations((int) dice.scale(4, 1000))
                .withWindowBatches((int) dice.scale(4, 1000))
                .withMaxQueuedOperations((int) dice.scale(50, 10_000));
    }

    /// Nodes differ in all but the heights of their snapshots, since no result may depend on how a node stores
    /// things.
    private static FollowerSettings follower(Dice dice, long snapshotWork, boolean prunes) {
        int segmentBytes = (int) dice.scale(8 << 10, 128 << 10);
        Retention retention =
                prunes ? dice.pick(List.of(Retention.ARCHIVE, Retention.ARCHIVE, Retention.PRUNE)) : Retention.KEEP;
        return Tuning.SMALL
                .follower()
                .withStorage(new StorageSettings(retention, segmentBytes, 2L * segmentBytes, 0))
                .withSizes(snapshotWork, 1, (int) dice.scale(8 << 10, 256 << 10));
    }
}
