package meridian.testkit.simulation.census;

import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Location;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Tally;
import meridian.testkit.simulation.machine.Tally.Deed;

/// One run, with every promise checked as usual. Members are charged for their work, and gateways are only counted.
final class Census {
    /// Of the signing record, which the checker often copies.
    private static final int SEGMENT_BYTES = 128 << 10;

    /// The load goes on for this long, so that the window's last payments have no easier time than the others.
    private static final Duration TAIL = Duration.ofMillis(100);

    /// Gateways start over this span, so that their timers are not in step.
    private static final Duration STARTS = Duration.ofMillis(500);

    private final Setup setup;
    private final Consortium consortium;
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final Map<String, Tally> byMessage = new TreeMap<>();
    private final double seconds;

    Census(Setup setup) {
        this.setup = setup;
        seconds = setup.windowMillis / 1e3;
        consortium = Simulation.withSeed(setup.seed)
                .cores(setup.members)
                .standbys(setup.standbys)
                .banks(setup.banks)
                .sites(setup.sites.count())
                .located(node -> locationOf(node, setup))
                .tuned(small -> small.with(new OrderingSettings(small.ordering().timing(), SEGMENT_BYTES))
                        .with(FollowerSettings.defaults()))
                .found();
    }

    /// Members and then standbys are dealt out to the sites in turn.
    private static Location locationOf(String node, Setup setup) {
        int number = Integer.parseInt(node.substring(node.indexOf('-') + 1));
        int dealt = (node.startsWith("core") ? 0 : setup.members) + number - 1;
        return new Location("site-" + dealt % setup.sites.count());
    }

    /// The figures by name.
    Map<String, Double> run() {
        Traffic traffic = begin();
        Duration from = consortium.now();
        count();
        Duration to = consortium.now();
        consortium.runFor(TAIL);
        traffic.stop();
        traffic.pending().forEach(consortium::awaitCertificate);
        var waits = new Waits();
        consortium.banks().forEach(bank -> waits.addBank(traffic.sentBetween(bank, from, to)));
        waits.report(figures);
        return figures;
    }

    /// After the run: what all processes together sent of each kind.
    Map<String, Double> messages() {
        var rates = new LinkedHashMap<String, Double>();
        byMessage.forEach((kind, sent) -> {
            rates.put(kind + "_frames_per_s", sent.of(Deed.FRAMES_SENT) / seconds);
            rates.put(kind + "_kb_per_s", sent.of(Deed.BYTES_SENT) / seconds / 1e3);
        });
        return rates;
    }

    private Traffic begin() {
        consortium.network().setDistances(setup.sites::oneWay);
        consortium.network().useSocketThreads();
        consortium.nodes().forEach(Host::start);
        for (SimBank bank : consortium.banks()) {
            bank.gateway().start();
            consortium.runFor(STARTS.dividedBy(setup.banks));
        }
        // One bank at a time, since a condition is looked at after every step.
        for (SimBank bank : consortium.banks()) consortium.await(bank + " to serve", bank.gateway()::isServing);
        consortium.nodes().forEach(node -> node.limitCores(setup.cpus, setup.costs()));
        consortium.voters().reversed().subList(0, setup.down).forEach(Host::kill);
        if (setup.down > 0) consortium.runFor(Duration.ofSeconds(3));
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS);
        double[] weights = setup.shares.weights(setup.banks);
        double perWeight = setup.rate / Arrays.stream(weights).sum();
        if (setup.rate > 0)
            consortium.banks().forEach(bank -> traffic.start(List.of(bank), perWeight * weights[bank.index()]));
        consortium.runFor(Duration.ofMillis(setup.warmMillis));
        return traffic;
    }

    private void count() {
        Map<Host, Tally> members = talliesOf(consortium.members());
        Map<Host, Tally> gateways =
                talliesOf(consortium.banks().stream().map(SimBank::gateway).toList());
        long height = consortium.height();
        long view = consortium.view();
        Duration quarter = Duration.ofMillis(setup.windowMillis).dividedBy(4);
        consortium.network().meter(this::sent);
        consortium.runFor(quarter);
        strike().forEach(members::remove);
        consortium.runFor(quarter.multipliedBy(3));
        consortium.network().meter((_, _) -> {});
        figures.put("blocks_per_s", (consortium.height() - height) / seconds);
        figures.put("views_ended", (double) (consortium.view() - view));
        report("member", members, seconds * members.size());
        figures.put("member_cores", sum(members, Deed.WORK_NANOS) / 1e9 / seconds / members.size());
        report("all_gateways", gateways, seconds);
    }

    private void sent(Message message, int bytes) {
        Tally tally = byMessage.computeIfAbsent(message.getClass().getSimpleName(), _ -> new Tally());
        tally.add(Deed.FRAMES_SENT, 1);
        tally.add(Deed.BYTES_SENT, bytes);
    }

    private List<SimNode> strike() {
        SimNode leader = consortium.leader();
        return switch (setup.fault) {
            case NONE -> List.of();
            case LEADER -> {
                leader.kill();
                yield List.of(leader);
            }
            case SITE -> {
                var dark = consortium.members().stream()
                        .filter(member -> member.site() == leader.site())
                        .toList();
                consortium.network().isolate(dark);
                yield dark;
            }
        };
    }

    private void report(String who, Map<Host, Tally> before, double divisor) {
        figures.put(who + "_syncs_per_s", sum(before, Deed.SYNCS) / divisor);
        figures.put(who + "_checks_per_s", sum(before, Deed.CHECKS) / divisor);
        figures.put(who + "_frames_read_per_s", sum(before, Deed.FRAMES_READ) / divisor);
        figures.put(who + "_frames_sent_per_s", sum(before, Deed.FRAMES_SENT) / divisor);
        figures.put(who + "_kb_sent_per_s", sum(before, Deed.BYTES_SENT) / divisor / 1e3);
    }

    private static Map<Host, Tally> talliesOf(List<? extends Host> hosts) {
        var tallies = new LinkedHashMap<Host, Tally>();
        hosts.stream()
                .filter(Host::isUp)
                .forEach(host -> tallies.put(host, host.tally().copy()));
        return tallies;
    }

    private static long sum(Map<Host, Tally> before, Deed deed) {
        return before.entrySet().stream()
                .mapToLong(
                        each -> each.getKey().tally().of(deed) - each.getValue().of(deed))
                .sum();
    }
}
