package meridian.node.monitor;

import static java.util.stream.Collectors.toSet;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import meridian.node.platform.OpenFiles;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.Replica;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.port.Platform;
import meridian.replica.seat.OrderingReport;
import meridian.transport.network.TlsNetwork;
import org.jspecify.annotations.Nullable;

/// Watches a replica from outside, and logs when its progress stops and resumes. Any thread may ask it.
public final class Monitor {
    private static final System.Logger LOG = System.getLogger(Monitor.class.getName());
    private static final Duration TICK = Duration.ofSeconds(1);

    private final Replica replica;
    private final TlsNetwork network;
    private final Loop loop;
    private final Census census;
    private final OpenFiles files;
    private final Pulse pulse = new Pulse();
    private final VitalsExchange vitals;
    private final Timeline timeline;
    private final Totals.Watch totals;

    private volatile long lastCertificateNanos;
    private volatile LongConsumer latencyMillis = _ -> {};
    private List<Speed.Slow> loggedSlow = List.of();
    private String loggedReason = "loading";

    /// Call before the replica starts.
    public Monitor(Replica replica, Platform platform, TlsNetwork network, OpenFiles files, int decimals) {
        totals = new Totals.Watch(decimals);
        replica.follower().listen(totals);
        this.replica = replica;
        this.network = network;
        loop = platform.loop("monitor");
        census = new Census(
                loop, platform.network(), () -> replica.follower().status().certifiedTimeMillis());
        this.files = files;
        vitals = new VitalsExchange(
                replica.follower().name(),
                loop,
                platform.network(),
                () -> replica.follower().status().roster().committee());
        timeline = new Timeline(loop.wallMillis());
        lastCertificateNanos = loop.nanoTime() - TimeUnit.MILLISECONDS.toNanos(Stall.AFTER_MILLIS);
        replica.follower().listen(new Progress());
        loop.every(TICK, this::tick);
    }

    /// `receiver`, with this monitor listening in.
    public Receiver observing(Receiver receiver) {
        return new Receiver() {
            @Override
            public void receive(Peer from, Message message) {
                receiver.receive(from, message);
                census.receive(from, message);
                vitals.receive(from, message);
            }

            @Override
            public boolean accepts(Peer from, Class<? extends Message> kind) {
                return receiver.accepts(from, kind);
            }

            @Override
            public boolean wants(Peer from, Lane lane) {
                return receiver.wants(from, lane);
            }

            @Override
            public boolean isUrgent(Peer from, Lane lane) {
                return receiver.isUrgent(from, lane);
            }

            @Override
            public void connected(Peer peer) {
                receiver.connected(peer);
            }

            @Override
            public void disconnected(Peer peer) {
                receiver.disconnected(peer);
            }

            @Override
            public void refused(Peer peer) {
                receiver.refused(peer);
            }
        };
    }

    public Observation observe() {
        FollowerStatus follower = replica.follower().status();
        long stepMillis = replica.clockStepMillis();
        return new Observation(
                totals.latest(),
                replica.follower().name(),
                loop.wallMillis() - stepMillis,
                stepMillis,
                TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - lastCertificateNanos),
                follower,
                replica.follower().epochs().current(),
                replica.catchup().status(),
                replica.abstains(),
                replica.orderingReport(),
                replica.membership().current(),
                replica.membership().report(),
                replica.accountability().report(),
                network.problems(),
                namesOf(follower.roster(), census::isSilent),
                namesOf(follower.roster(), census::isVoting),
                files.waitNanos() / 1000,
                new Speed(follower.roster().committee().members(), vitals.latest()));
    }

    private static Set<String> namesOf(Roster roster, Predicate<String> condition) {
        return roster.nodes().stream().map(Node::name).filter(condition).collect(toSet());
    }

    /// Asks these nodes how far they are, and returns what they said last time.
    public Map<String, Census.Sighting> survey(List<Node> nodes) {
        census.ask(
                nodes.stream().map(Node::name).toList(),
                replica.follower().epochs().epoch());
        return census.sightings();
    }

    /// Has the members send their vitals for the next few seconds, if they would not anyway.
    public void wantVitals() {
        vitals.want();
    }

    public Timeline timeline() {
        return timeline;
    }

    void reportLatencyTo(LongConsumer millis) {
        latencyMillis = millis;
    }

    private void tick() {
        timeline.cut(loop.wallMillis());
        Observation seen = observe();
        Roster roster = seen.roster();
        // Without heartbeats, only asking shows who is there. Once answers are missed it goes on until they are back.
        if (seen.certificateAgeMillis() > TICK.toMillis() / 2
                || !seen.absentMembers().isEmpty()) {
            vitals.want();
            var _ = survey(roster.nodes().stream()
                    .filter(node -> seen.committee().seatOf(node.name()) != Committee.NO_SEAT)
                    .toList());
        }
        OrderingReport.TermReport term = seen.ordering().term();
        vitals.tick(term == null ? null : pulse.take(term, seen.diskWaitMicros()));
        log(Stall.diagnose(seen), seen);
        logSlow(seen.speed().findings());
    }

    private void log(@Nullable Stall stall, Observation seen) {
        String reason = stall == null ? "" : stall.reason();
        if (reason.equals(loggedReason)) return;
        loggedReason = reason;
        if (stall == null)
            LOG.log(Level.INFO, "serving at height " + seen.follower().certifiedHeight());
        else LOG.log(Level.WARNING, "no progress: " + reason + ": " + stall.detail());
    }

    /// Only when another member or cause appears, since the figures change all the time.
    private void logSlow(List<Speed.Slow> findings) {
        for (Speed.Slow slow : findings) {
            if (loggedSlow.stream().noneMatch(slow::isLike)) LOG.log(Level.WARNING, "slow: " + slow.detail());
        }
        if (findings.isEmpty() && !loggedSlow.isEmpty()) LOG.log(Level.INFO, "nothing is slow any more");
        loggedSlow = findings;
    }

    private final class Progress implements FollowerListener {
        private long operations = -1;

        @Override
        public void restored(Restored state) {
            operations = -1;
        }

        @Override
        public void executed(ExecutedBlock block) {
            if (operations >= 0) timeline.executed(block.operationCount() - operations);
            operations = block.operationCount();
        }

        @Override
        public void certified(Certificate<Commit> certificate, EpochChain epochs) {
            lastCertificateNanos = loop.nanoTime();
            if (!replica.catchup().isCurrent()) return; // The age of old blocks is no latency.
            long millis =
                    Math.max(0, loop.wallMillis() - certificate.statement().timeMillis());
            timeline.certified(millis);
            latencyMillis.accept(millis);
        }
    }
}
