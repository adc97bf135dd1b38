package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.protocol.roster.Role;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;
import meridian.testkit.simulation.search.liar.Cabal;

/// A plot with up to f liars that compose their messages, and nothing else wrong, so that every promise about time
/// holds throughout. Most runs are short, because one lasts for as long as anybody waits: only a strategy that works is
/// costly.
final class LiarsRun {
    private static final Duration PROVED_WITHIN = Duration.ofSeconds(30);
    private static final Duration GLANCE = Duration.ofMillis(100);

    /// A leader may have this much in flight before anyone can know that it is junk.
    private static final long LOG_BURST_BYTES = 16 << 20;

    private static final long LOG_BYTES_PER_SECOND = 1 << 20;

    private final Dice dice;
    private final Consortium consortium;
    private final Cabal cabal;

    LiarsRun(long seed) {
        dice = new Dice(seed ^ 0x11A5L << 40).fork();
        consortium = WideSeeds.simulation(seed)
                .cores(dice.chance(0.65) ? 4 : 7)
                .standbys(dice.nextInt(3))
                .watchers(dice.nextInt(2))
                .banks(3 + dice.nextInt(2))
                .sites(1 + dice.nextInt(4))
                .found();
        cabal = new Cabal(consortium, dice.fork());
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        try {
            return playBesideLiars();
        } finally {
            consortium.note("the liars' strategies were\n" + cabal);
        }
    }

    private Counts playBesideLiars() {
        if (dice.chance(0.6)) cabal.own(consortium.bank(0));
        cabal.recruit(liars());
        // Only a short run can afford so many payments that blocks follow each other without a pause.
        boolean isLong = dice.chance(0.1);
        Traffic traffic = consortium.startTraffic(isLong || dice.chance(0.4) ? (double) dice.scale(1, 30) : 150);
        var customers = new Customers(consortium, dice.fork());
        customers.start();
        consortium.runFor(isLong ? dice.millis(3000, 15_000) : dice.millis(500, 1500));
        requireBoundedMemory();
        Duration longestWait = customers.finish();
        requireBoundedMemory();
        traffic.stop();
        Map<String, String> exposed = cabal.exposed();
        Duration due = consortium.now().plus(PROVED_WITHIN);
        exposed.forEach((liar, proposal) -> awaitProof(liar, proposal, due));
        requireNoHonestNodeAccused();
        requireBoundedMemory();
        return new Counts(Map.of(
                Measure.LIARS_LONGEST_WAIT_MS,
                longestWait.toMillis(),
                Measure.LIARS_LARGEST_LOG_KIB,
                requireBoundedLogs() >> 10,
                Measure.LIARS_PROVED,
                (long) exposed.size(),
                Measure.FINGERPRINT,
                consortium.network().fingerprint()));
    }

    /// Mostly the leader and those who lead next, since they can do the most.
    private List<SimNode> liars() {
        var candidates = new ArrayList<SimNode>(List.of(consortium.leader()));
        candidates.addAll(consortium.voters());
        int count = dice.chance(0.8) ? consortium.committee().faults() : 1;
        if (dice.chance(0.7)) return candidates.subList(0, count);
        candidates.addAll(consortium.nodes(Role.STANDBY));
        return dice.some(count, candidates);
    }

    private List<SimNode> honest() {
        return consortium.nodes().stream()
                .filter(node -> consortium.checker().trusts(node.name()))
                .toList();
    }

    private static Set<String> accusedBy(SimNode node) {
        return node.replica().accountability().report().charges().stream()
                .map(charge -> charge.culprit().name())
                .collect(Collectors.toSet());
    }

    private void awaitProof(String liar, String proposal, Duration due) {
        for (SimNode node : honest()) {
            while (!accusedBy(node).contains(liar)) {
                Promise.CHEATS_ARE_PROVED.require(
                        consortium.now().compareTo(due) < 0,
                        () -> node + " has no proof that " + liar + " proposed " + proposal);
                consortium.runFor(GLANCE);
            }
        }
    }

    private void requireNoHonestNodeAccused() {
        for (SimNode node : honest()) {
            for (String accused : accusedBy(node))
                Promise.NO_HONEST_OFFENCE.require(
                        !consortium.checker().trusts(accused), () -> node + " accuses " + accused);
        }
    }

    private void requireBoundedMemory() {
        honest().forEach(Host::requireBoundedMemory);
        consortium.banks().forEach(bank -> bank.gateway().requireBoundedMemory());
    }

    /// Returns the largest log.
    private long requireBoundedLogs() {
        long bytes = honest().stream()
                .mapToLong(node -> node.replica().follower().blocks().holdings().sizeBytes())
                .max()
                .orElseThrow();
        long allowed = LOG_BURST_BYTES + LOG_BYTES_PER_SECOND * consortium.now().toSeconds();
        Promise.BOUNDED_GROWTH.require(bytes <= allowed, () -> "a block log has grown to " + (bytes >> 20) + " MiB");
        return bytes;
    }
}
