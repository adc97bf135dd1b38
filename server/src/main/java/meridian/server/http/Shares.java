package meridian.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoop;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Divides a server among its parties, so that each can use up only its own share.
final class Shares {
    private static final System.Logger LOG = System.getLogger(Shares.class.getName());
    private static final int MIN_LOBBY = 256;

    /// A party that has the server to itself is not paced.
    private static final long PARTY_BYTES_PER_SECOND = 48 << 20;

    /// Of each socket thread, so that the others' requests always find it soon.
    private static final long PARTY_NANOS_PER_SECOND = 500_000_000;

    private static final long STRANGERS_NANOS_PER_SECOND = 250_000_000;
    private static final long STRANGERS_BYTES_PER_SECOND = 8 << 20;
    private static final long STRANGERS_COSTLY_PER_SECOND = 20;
    /// Used only while their party can open no other.
    private static final int OPERATORS_CONNECTIONS = 2;

    /// The most that a party has for [replies][Work#mayReply] beyond its share.
    private static final int REPLY_CONNECTIONS = 512;

    private final Map<String, Party> parties = new HashMap<>();
    private final Map<Party, Party> readers = new HashMap<>();
    private final Map<Party, Party> operators = new HashMap<>();
    private final Map<Party, Quota> forReplies = new HashMap<>();
    private final Map<EventLoop, ReadQueue> readQueues = new ConcurrentHashMap<>();
    private final Party strangers;
    private final int lobbySeats;
    private final int connections;
    private final int replyConnections;
    private final SocketLag lag;

    /// Connections get at most half of `openFiles`, and a tenth for replies, since the process needs the rest for its
    /// data and its peers.
    Shares(HttpLimits limits, Set<String> names, long openFiles) {
        int wantedLobby = Math.max(MIN_LOBBY, limits.connections() / 4);
        double scale = Math.min(1, openFiles / 2.0 / (limits.connections() + wantedLobby));
        lobbySeats = (int) (wantedLobby * scale);
        connections = (int) (limits.connections() * scale);
        if (scale < 1) {
            LOG.log(
                    Level.WARNING,
                    "this process may open only " + openFiles + " files, so it takes " + connections
                            + " HTTP connections in place of " + limits.connections());
        }
        int ownConnections = connections / 2 / Math.max(1, names.size());
        replyConnections = Math.min(REPLY_CONNECTIONS, ownConnections / 2);
        var commonConnections = new AtomicLong(connections - (long) ownConnections * names.size());
        var commonBytes = new AtomicLong(limits.commonBytes());
        long ownBytes = (long) limits.bodyBytes() + Exchange.OVERHEAD_BYTES;
        var readersConnections = new AtomicLong(commonConnections.get() / 2);
        var readersBytes = new AtomicLong(limits.commonBytes());
        var hall = new Door.Hall(Runtime.getRuntime().availableProcessors(), System::nanoTime);
        lag = hall.lag();
        var nothing = new AtomicLong();
        for (String name : names) {
            var party = new Party(
                    new Quota(ownBytes, commonBytes),
                    limits.heap().newShare(),
                    new Quota(ownConnections, commonConnections),
                    names.size() == 1 ? Long.MAX_VALUE : PARTY_BYTES_PER_SECOND,
                    names.size() == 1 ? Long.MAX_VALUE : PARTY_NANOS_PER_SECOND,
                    Long.MAX_VALUE,
                    threads("http-" + name, Integer.MAX_VALUE),
                    hall);
            parties.put(name, party);
            forReplies.put(party, new Quota(replyConnections, nothing));
            readers.put(
                    party,
                    new Party(
                            new Quota(ownBytes, readersBytes),
                            limits.heap().newShare(),
                            new Quota(ownConnections / 2, readersConnections),
                            PARTY_BYTES_PER_SECOND,
                            PARTY_NANOS_PER_SECOND,
                            Long.MAX_VALUE,
                            threads("http-reads-" + name, Integer.MAX_VALUE),
                            hall));
            operators.put(
                    party,
                    new Party(
                            new Quota(ownBytes, nothing),
                            limits.heap().newShare(),
                            new Quota(OPERATORS_CONNECTIONS, nothing),
                            STRANGERS_BYTES_PER_SECOND,
                            STRANGERS_NANOS_PER_SECOND,
                            Long.MAX_VALUE,
                            threads("http-operator-" + name, Integer.MAX_VALUE),
                            hall));
        }
        strangers = new Party(
                new Quota(ownBytes, nothing),
                limits.heap().newShare(),
                new Quota(0, nothing),
                STRANGERS_BYTES_PER_SECOND,
                STRANGERS_NANOS_PER_SECOND,
                STRANGERS_COSTLY_PER_SECOND,
                threads("http-strangers", Integer.MAX_VALUE),
                hall);
    }

    static long openFileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /// A quarter of the cores at most.
    static Executor threads(String name, int queueLength) {
        return new PartyThreads(name, Math.max(1, Runtime.getRuntime().availableProcessors() / 4), queueLength);
    }

    Party of(@Nullable String name) {
        return name == null ? strangers : parties.getOrDefault(name, strangers);
    }

    /// Who is charged for a party's [reads][Work#READ], so that they use up nothing which its writes need. A connection
    /// that begins with one is charged to both.
    Party readerOf(Party party) {
        return readers.getOrDefault(party, party);
    }

    /// Who is charged for its [operating calls][Work#OPERATING].
    Party operatorOf(Party party) {
        return operators.getOrDefault(party, party);
    }

    /// The connections that a party's [replies][Work#mayReply] may use while it can open no other.
    Quota connectionsForReplies(Party party) {
        return forReplies.getOrDefault(party, strangers.connections());
    }

    ReadQueue readQueueOf(EventLoop thread) {
        return readQueues.computeIfAbsent(thread, _ -> new ReadQueue(thread, System::nanoTime));
    }

    boolean isKnown(Party party) {
        return !party.equals(strangers);
    }

    /// For connections that have not shown a token.
    int lobbySeats() {
        return lobbySeats;
    }

    SocketLag lag() {
        return lag;
    }

    int allConnections() {
        return connections + replyConnections * parties.size() + lobbySeats;
    }
}
