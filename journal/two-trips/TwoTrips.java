import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.logging.LogManager;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import meridian.testkit.simulation.machine.Dice;

/// Times promises beside the real ordering, for the same batches on the simulator's clock: see ../two-trips.md.
/// A promise is only timed. Nothing is signed, and every batch counts as covered. From the root of a built checkout:
///
///     java -cp "$(sed 's:^:dist/lib/:' dist/testkit.classpath | paste -sd:)" journal/two-trips/TwoTrips.java SEED
public final class TwoTrips {
    private static final int[][] NATIONAL_ROUND_TRIP_MILLIS = {{}, {12}, {25, 30}, {55, 50, 30}, {65, 64, 40, 25}};
    private static final Duration SYNC = Duration.ofNanos(500_000);
    private static final Duration WITHIN_A_SITE = Duration.ofNanos(100_000);

    /// A member checks what has arrived, syncs it together, and signs one root over it.
    private final class Promiser {
        private List<Runnable> arrived = new ArrayList<>();
        private boolean isBusy;

        void take(Runnable reply) {
            arrived.add(reply);
            if (!isBusy) next();
        }

        private void next() {
            List<Runnable> replies = arrived;
            arrived = new ArrayList<>();
            isBusy = !replies.isEmpty();
            if (!isBusy) return;
            Costs costs = Costs.REAL;
            long work = replies.size() * (costs.verifying() + 2 * costs.message()) + costs.signing();
            consortium.after(SYNC.plusNanos(work), () -> {
                replies.forEach(Runnable::run);
                next();
            });
        }
    }

    private final boolean isNational;
    private final Consortium consortium;
    private final Dice dice;
    private final Map<SimNode, Promiser> promisers = new HashMap<>();
    private final Set<Hash> seen = new HashSet<>();
    private final Map<Integer, List<Duration>> promiseWaits = new HashMap<>();
    private List<SimNode> dark = List.of();

    private TwoTrips(long seed, boolean isNational) {
        this.isNational = isNational;
        consortium = Simulation.withSeed(seed)
                .cores(isNational ? 13 : 7)
                .standbys(0)
                .banks(isNational ? 5 : 4)
                .sites(isNational ? 5 : 4)
                .tuned(small -> small.with(new OrderingSettings(small.ordering().timing(), 4 << 20)))
                .found();
        dice = new Dice(seed);
        consortium.network().setDistances(this::oneWay);
        consortium.startAll();
        consortium.nodes().forEach(node -> node.disk().steadySyncs(SYNC));
    }

    public static void main(String[] words) {
        LogManager.getLogManager().reset();
        for (boolean isNational : List.of(false, true)) {
            for (boolean fails : List.of(false, true)) new TwoTrips(Long.parseLong(words[0]), isNational).run(fails);
        }
    }

    private void run(boolean fails) {
        consortium.runFor(Duration.ofSeconds(3));
        var traffic = consortium.startTraffic(100);
        consortium.runFor(Duration.ofSeconds(3));
        consortium.network().tap(this::sent);
        Duration from = consortium.now();
        consortium.runFor(Duration.ofSeconds(1));
        int site = consortium.leader().site();
        if (fails) dark = consortium.members().stream().filter(member -> member.site() == site).toList();
        consortium.network().isolate(dark);
        consortium.runFor(Duration.ofSeconds(59));
        Duration to = consortium.now();
        consortium.runFor(Duration.ofSeconds(2));

        System.out.printf("%-9s %-9s", isNational ? "national" : "reference", fails ? "site dark" : "calm");
        for (double share : new double[] {0.5, 0.99, 1}) {
            var ordered = consortium.banks().stream().map(bank -> traffic.waitAt(share, bank, from, to));
            var promised = promiseWaits.values().stream()
                    .map(waits -> waits.stream().sorted().toList().get((int) Math.ceil(share * waits.size()) - 1));
            System.out.printf(
                    " | %.2f: ordered %5.1f, promised %5.1f",
                    share,
                    ordered.max(Duration::compareTo).orElseThrow().toNanos() / 1e6,
                    promised.max(Duration::compareTo).orElseThrow().toNanos() / 1e6);
        }
        System.out.println();
    }

    private void sent(String machine, Message message) {
        if (!(message instanceof ClientMessage.Submit(Batch batch)) || !seen.add(batch.hash())) return;
        Duration signed = consortium.now();
        int site = consortium.bank(batch.bank()).gateway().site();
        var heard = new ArrayList<SimNode>();
        for (SimNode member : consortium.members()) {
            Runnable hear = () -> {
                if (dark.contains(member)) return;
                heard.add(member);
                if (heard.size() != consortium.committee().quorum()) return;
                promiseWaits.computeIfAbsent(batch.bank(), _ -> new ArrayList<>()).add(consortium.now().minus(signed));
            };
            Promiser promiser = promisers.computeIfAbsent(member, _ -> new Promiser());
            travel(site, member.site(), () -> promiser.take(() -> travel(member.site(), site, hear)));
        }
    }

    private void travel(int from, int to, Runnable arrive) {
        long jitter = dice.nextLong(consortium.network().weather().jitter().toNanos());
        consortium.after((from == to ? WITHIN_A_SITE : oneWay(from, to)).plusNanos(jitter), arrive);
    }

    private Duration oneWay(int from, int to) {
        int roundTrip = isNational ? NATIONAL_ROUND_TRIP_MILLIS[Math.max(from, to)][Math.min(from, to)] : 20;
        return Duration.ofMillis(roundTrip).dividedBy(2);
    }
}
