package meridian.node.monitor;

import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import meridian.node.platform.OpenFiles;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.Crowding;
import meridian.replica.seat.OrderingReport;
import meridian.server.http.Response;
import meridian.server.metrics.Metrics;
import meridian.transport.network.TlsNetwork;

/// A node's Prometheus metrics. One scrape reads them all from one [Observation]. What a node's role does not measure
/// is `NaN`, which no alert compares true with.
public final class NodeMetrics {
    private final Metrics metrics;
    private final Monitor monitor;
    private final SpeedMetrics speed;
    private Observation seen;
    private List<Alarm> alarms = List.of();

    public NodeMetrics(Metrics metrics, Monitor monitor, ThreadPlatform platform, OpenFiles files, TlsNetwork network) {
        this.metrics = metrics;
        this.monitor = monitor;
        this.seen = monitor.observe();
        speed = new SpeedMetrics(metrics);
        addProgress();
        addTotals();
        addCommittee();
        addAudit();
        addAlarms();
        addDisk(files);
        metrics.watch(network, Tags.empty());
        platform.loops()
                .forEach((name, loop) -> metrics.counter(
                        "loop.busy.seconds",
                        "Time spent working",
                        Tags.of("loop", name),
                        () -> loop.busyNanos() / 1e9));
    }

    public synchronized Response scrape() {
        seen = monitor.observe();
        alarms = Alarm.raisedBy(seen);
        speed.update(seen);
        return metrics.scrape();
    }

    private void addProgress() {
        gauge(
                "height",
                "The highest certified height executed here",
                now -> now.follower().certifiedHeight());
        gauge(
                "epoch",
                "The committee in office",
                now -> now.roster().committee().epoch());
        gauge(
                "ledger.operations",
                "Operations since the genesis",
                now -> now.follower().operationCount());
        gauge("serving", "1 while up to date and making progress", now -> flag(Stall.diagnose(now) == null));
        gauge("certificate.age.seconds", "Since the last new certificate", now -> now.certificateAgeMillis() / 1e3);
        gauge(
                "lag.blocks",
                "Certified and not yet executed here",
                now -> Math.max(0, now.catchup().targetHeight() - now.follower().certifiedHeight()));
        gauge(
                "missing.blocks",
                "Old blocks that are still to be fetched",
                now -> now.catchup().missingBlocks());
        gauge(
                "unaudited.blocks",
                "Skipped blocks that a watcher has yet to audit",
                now -> now.catchup().unauditedBlocks());
        for (Role role : Role.values()) {
            metrics.gauge(
                    "role",
                    "1 for the role that it has",
                    Tags.of("role", Json.nameOf(role)),
                    () -> flag(seen.roster().roleOf(seen.name()) == role));
        }
        Timer latency =
                metrics.latency("block.latency", "From a block's ledger time to its certificate here", Tags.empty());
        monitor.reportLatencyTo(millis -> latency.record(millis, TimeUnit.MILLISECONDS));
    }

    private void addTotals() {
        totalGauge("ledger.supply", "All balances together, in minor units", Totals::supply);
        totalGauge("ledger.fundings", "Issues and redemptions since the genesis", Totals::fundings);
        totalGauge(
                "heap.needed.bytes",
                "For the largest state that banks can make",
                all -> all.heapNeededMebibytes() << 20);
    }

    private void totalGauge(String name, String help, ToLongFunction<Totals> value) {
        gauge(name, help, now -> now.totals() == null ? Double.NaN : (double) value.applyAsLong(now.totals()));
    }

    private void addCommittee() {
        voterGauge("quorum.margin", "How many more members may fail", _ -> seen.quorumMargin());
        voterGauge("view", "The view in this epoch", OrderingReport.TermReport::view);
        voterGauge("quorum.round.trip.seconds", "To the nearest quorum", term -> term.quorumRoundTripNanos() / 1e9);
        voterGauge("clock.skew.seconds", "Ahead of the members' median clock", _ -> seen.clockSkewMillis() / 1e3);
        voterGauge("standbys.ready", "Standbys that are up to date and could take a seat", _ -> readyStandbys());
        gauge(
                "seats.unfilled",
                "Members that should have been replaced",
                now -> now.seats().unfilled().size());
        gauge("seats.crowded", "Seats beyond f in any one site", now -> crowdedSeats(now.roster()));
        gauge(
                "fenced",
                "1 while it waits for a new voting key",
                now -> flag(now.ordering().fenced()));
    }

    private void addAudit() {
        gauge("audit.lag.seconds", "How far a watcher's audit is behind", now -> {
            Long millis = now.auditLagMillis();
            return millis == null ? Double.NaN : millis / 1e3;
        });
        gauge(
                "audit.alarm",
                "1 once a certified result was found wrong",
                now -> flag(now.audit().alarm() != null || now.follower().divergence() != null));
        gauge(
                "evidence.proofs",
                "Proofs of cheating held",
                now -> now.audit().charges().size());
        gauge(
                "halted",
                "1 while halted on proof of a fork",
                now -> flag(now.audit().halt() != null));
    }

    private void addAlarms() {
        for (Alarm.Code code : Alarm.Code.values()) {
            metrics.gauge(
                    "alarms",
                    "The alarms that are raised",
                    Tags.of("code", Json.nameOf(code)),
                    () -> alarms.stream().filter(alarm -> alarm.code() == code).count());
        }
    }

    private void addDisk(OpenFiles files) {
        metrics.counter("disk.written.bytes", "Bytes written", Tags.empty(), files::writtenBytes);
        gauge("disk.wait.seconds", "Age of the oldest call that has not returned", now -> now.diskWaitMicros() / 1e6);
        gauge(
                "blocks.local.bytes",
                "Blocks on the node's own disk",
                now -> now.catchup().storage().localBytes());
        gauge(
                "blocks.stored.bytes",
                "Blocks in the object store",
                now -> now.catchup().storage().storedBytes());
        metrics.counter("disk.syncs", "Syncs of files", Tags.empty(), files::syncs);
        metrics.counter("disk.sync.seconds", "Time spent in those syncs", Tags.empty(), () -> files.syncNanos() / 1e9);
    }

    /// A ledger in one site, or with no locations, has nowhere to spread its seats to.
    private static double crowdedSeats(Roster roster) {
        long sites = roster.nodes().stream()
                .map(node -> node.location().site())
                .distinct()
                .count();
        return sites < 2 ? Double.NaN : Crowding.of(roster).inSites();
    }

    /// By their answers to the previous scrape's question.
    private long readyStandbys() {
        List<Node> eligible = seen.roster().nodes(Role.STANDBY).stream()
                .filter(seen::couldTakeASeat)
                .toList();
        var sightings = monitor.survey(eligible);
        return eligible.stream()
                .map(node -> sightings.get(node.name()))
                .filter(sighting -> sighting != null && sighting.lagMillis() < Stall.AFTER_MILLIS)
                .count();
    }

    private void gauge(String name, String help, ToDoubleFunction<Observation> value) {
        metrics.gauge(name, help, Tags.empty(), () -> value.applyAsDouble(seen));
    }

    private void voterGauge(String name, String help, ToDoubleFunction<OrderingReport.TermReport> value) {
        gauge(
                name,
                help,
                now -> now.ordering().term() == null
                        ? Double.NaN
                        : value.applyAsDouble(now.ordering().term()));
    }

    private static double flag(boolean value) {
        return value ? 1 : 0;
    }
}
