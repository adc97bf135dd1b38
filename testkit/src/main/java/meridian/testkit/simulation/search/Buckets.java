package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.machine.Dice;

/// Object stores for some of a consortium's nodes, which fail on their own beside whatever else a run does.
final class Buckets {
    private static final int SPELLS = 8;

    private Buckets() {}

    /// Only one store lies about what it holds, since that takes a copy of the blocks away as a lost disk does.
    static void give(Consortium consortium, Dice dice) {
        boolean mayLie = true;
        for (SimNode node : consortium.nodes()) {
            if (node.settings().storage().retention() == Retention.PRUNE || dice.nextBoolean()) continue;
            var bucket = new SimBucket(dice.fork());
            node.useBucket(bucket);
            Duration at = Duration.ZERO;
            for (int spell = 0; spell < SPELLS; spell++) {
                SimBucket.Fault fault = dice.pick(List.of(SimBucket.Fault.values()));
                if (fault == SimBucket.Fault.LYING && !mayLie) continue;
                at = at.plus(dice.millis(100, 4000));
                consortium.after(at, () -> bucket.suffer(fault));
                at = at.plus(dice.millis(100, 2000));
                consortium.after(at, () -> bucket.suffer(SimBucket.Fault.NONE));
            }
            mayLie = false;
        }
    }
}
