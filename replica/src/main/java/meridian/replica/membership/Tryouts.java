package meridian.replica.membership;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.replica.timing.Timing;

/// Finds out how late each standby would be in a seat. At every tick a member sends it a heartbeat of no epoch, and the
/// standby echoes that with the time that its syncs take. Ordering ignores both. Release 5.0.0 does not answer.
final class Tryouts {
    /// A standby's answers are fewer than a member's heartbeats, so they are kept for longer.
    private static final Duration WINDOW = Duration.ofSeconds(10);

    private static final int BAD_MOMENTS = 95;

    /// These two bound what a liar can make another node keep.
    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

    private static final int MAX_UNANSWERED = 32;

    private static final class Answers {
        private final RecentDelays roundTrips = new RecentDelays(WINDOW);
        private final RecentDelays withSyncs = new RecentDelays(WINDOW);
        private final Outages outages = new Outages();

        /// When the last question that counts was sent.
        private long askedNanos;

        /// Its record begins with its first answer.
        private boolean hasAnswered;

        Answers(long nowNanos) {
            askedNanos = nowNanos - SHORTEST_PAUSE_NANOS;
        }

        synchronized void pass(Duration tick, Parameters parameters) {
            if (hasAnswered) outages.pass(tick.toNanos(), parameters);
        }

        /// Each question counts once, however often it is answered.
        synchronized void add(Heartbeat answer, long nowNanos) {
            if (answer.echoNanos() - askedNanos < SHORTEST_PAUSE_NANOS || nowNanos - answer.echoNanos() < 0) return;
            askedNanos = answer.echoNanos();
            hasAnswered = true;
            outages.sign();
            roundTrips.add(nowNanos - askedNanos, nowNanos);
            withSyncs.add(nowNanos - askedNanos + Math.clamp(answer.syncNanos(), 0, Timing.HUNG_SYNC_NANOS), nowNanos);
        }

        synchronized OptionalLong latenessNanos(long longestTripNanos) {
            if (!hasAnswered) return OptionalLong.empty();
            long quickestNanos = roundTrips.percentileNanos(0);
            long distanceNanos = quickestNanos > longestTripNanos ? 0 : quickestNanos;
            return OptionalLong.of(
                    Math.max(withSyncs.percentileNanos(BAD_MOMENTS) - distanceNanos, outages.latenessNanos()));
        }
    }

    private final Voice voice;
    private final Loop loop;
    private final DiskProbe disk;
    private final Map<String, Answers> byStandby = new ConcurrentHashMap<>();
    private final Map<String, Semaphore> roomByMember = new ConcurrentHashMap<>();

    Tryouts(Voice voice, DiskProbe disk) {
        this.voice = voice;
        this.loop = voice.loop();
        this.disk = disk;
    }

    /// A member asks every standby, and any other node forgets them.
    void tick(Duration tick, Roster roster) {
        List<Peer.Node> standbys = roster.isSeated(voice.self())
                ? roster.nodes().stream()
                        .filter(roster::isCandidate)
                        .map(Node::peer)
                        .toList()
                : List.of();
        byStandby.keySet().removeIf(name -> !standbys.contains(new Peer.Node(name)));
        if (standbys.isEmpty()) return;
        standbys.forEach(standby -> byStandby.computeIfAbsent(standby.name(), _ -> new Answers(loop.nanoTime())));
        byStandby.values().forEach(answers -> answers.pass(tick, roster.parameters()));
        voice.network().broadcast(standbys, heartbeat(0, 0));
    }

    /// Any thread may call it.
    void receive(String from, Message message, Roster roster) {
        if (!(message instanceof Heartbeat heartbeat) || heartbeat.epoch() != 0) return;
        if (heartbeat.echoNanos() != 0) {
            Answers answers = byStandby.get(from);
            if (answers != null) answers.add(heartbeat, loop.nanoTime());
        } else if (roster.isSeated(from) && !roster.isSeated(voice.self())) {
            Semaphore room = roomByMember.computeIfAbsent(from, _ -> new Semaphore(MAX_UNANSWERED));
            if (!room.tryAcquire()) return;
            loop.post(() -> {
                room.release();
                answer(from, heartbeat);
            });
        }
    }

    /// Nothing if it has never answered.
    OptionalLong latenessNanos(String standby, Roster roster) {
        Answers answers = byStandby.get(standby);
        if (answers == null) return OptionalLong.empty();
        return answers.latenessNanos(Conduct.nanos(roster.parameters(), Parameter.LATENESS_MILLIS));
    }

    /// A standby that is behind could not vote at all, so it does not answer.
    private void answer(String member, Heartbeat question) {
        if (!voice.isCurrent().getAsBoolean()) return;
        voice.network().send(new Peer.Node(member), heartbeat(question.sentNanos(), disk.sampledSyncNanos()));
    }

    private Heartbeat heartbeat(long echoNanos, long syncNanos) {
        return new Heartbeat(
                0, 0, Doubt.NONE, 0, 0, 0, 0, loop.nanoTime(), echoNanos, loop.wallMillis(), syncNanos, null);
    }
}
