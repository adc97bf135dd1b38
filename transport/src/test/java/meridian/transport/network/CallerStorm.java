package meridian.transport.network;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.LogManager;
import java.util.stream.IntStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.port.Receiver;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.transport.io.Addresses;

/// Times how soon a node that has just started has its callers back, on real sockets. Each bank has a writer and a
/// spare on three lanes, and another node calls in the middle of the storm. The callers have a process of their own.
///
/// Arguments: the number of banks, and the first of two free ports on the loopback address.
final class CallerStorm {
    private static final Message THIRD_LANE = new FollowMessage.Chunk(1, 0, new Bytes(new byte[1]));
    private static final Message WRITER = new ClientMessage.Subscribe(1);
    private static final long PATIENCE_MILLIS = 120_000;

    private final int banks;
    private final Address address;
    private final Roster roster;

    private CallerStorm(int banks, int port) {
        this.banks = banks;
        address = new Address("127.0.0.1", port);
        roster = new Roster(
                IntStream.range(0, banks)
                        .mapToObj(i -> new Bank(
                                i,
                                "B" + i,
                                null,
                                List.of(),
                                List.of(key(i).key()),
                                key(banks + i).key(),
                                null,
                                false,
                                false))
                        .toList(),
                List.of(
                        new Node("a", 0, key(-1).key(), key(-2).key(), address, Location.UNKNOWN, false, false),
                        new Node(
                                "b",
                                0,
                                key(-3).key(),
                                key(-4).key(),
                                new Address("127.0.0.1", port + 1),
                                Location.UNKNOWN,
                                false,
                                false)),
                new Committee(1, 1, List.of(new Member("a", 0, "B0", key(-2).key()))),
                Parameters.defaults());
    }

    static void main(String[] arguments) throws Exception {
        LogManager.getLogManager().reset();
        var storm = new CallerStorm(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        if (arguments.length > 2) {
            storm.answer();
        } else {
            storm.call(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "--enable-native-access=ALL-UNNAMED",
                            "-XX:ActiveProcessorCount=8",
                            "-XX:+UseZGC",
                            "-Xms2g",
                            "-Xmx2g",
                            "-cp",
                            System.getProperty("java.class.path"),
                            CallerStorm.class.getName(),
                            arguments[0],
                            arguments[1],
                            "node")
                    .inheritIO());
        }
        System.exit(0);
    }

    private static Signer key(int number) {
        return Ed25519.SCHEME.signer(
                ByteBuffer.allocate(Ed25519.SEED_BYTES).putInt(number).array());
    }

    private void call(ProcessBuilder node) throws Exception {
        List<NetworkThreads> hosts =
                IntStream.range(0, 3).mapToObj(_ -> new NetworkThreads(1)).toList();
        var gateways = new ArrayList<TlsNetwork>();
        for (int i = 0; i < 2 * banks; i++) {
            boolean isSpare = i % 2 == 1;
            TlsNetwork gateway =
                    TlsNetwork.forGateway(hosts.get(i % hosts.size()), Sandbox.LEDGER, i / 2, key(i / 2), roster);
            gateway.yieldingWhile(() -> isSpare);
            gateway.start(new Receiver() {
                @Override
                public void receive(Peer from, Message message) {}

                @Override
                public void connected(Peer peer) {
                    if (!isSpare) gateway.send(peer, WRITER);
                }
            });
            gateways.add(gateway);
        }
        gateways.forEach(gateway -> gateway.send(Sandbox.A, THIRD_LANE));
        var other = TlsNetwork.forNode(
                new NetworkThreads(1),
                Sandbox.LEDGER,
                "b",
                key(-3),
                roster,
                Addresses.resolve(roster.nodes().getLast().address()));
        var atOther = new Sandbox.Inbox();
        other.start(atOther);
        Process process = node.start();
        while (process.isAlive()
                && gateways.stream()
                                .filter(one -> one.traffic(Lane.VOTES).sentMessages() > 0)
                                .count()
                        < banks / 10) Thread.sleep(20);
        long calledNanos = System.nanoTime();
        other.send(Sandbox.A, THIRD_LANE);
        while (!atOther.nextChange().connected()) Thread.onSpinWait();
        IO.println("the other node waited " + millisSince(calledNanos) + " ms");
        process.waitFor();
    }

    private void answer() throws InterruptedException {
        var threads = new NetworkThreads();
        var network = TlsNetwork.forNode(threads, Sandbox.LEDGER, "a", key(-1), roster, Addresses.resolve(address));
        Set<Peer> writers = ConcurrentHashMap.newKeySet();
        Set<Peer> gateways = ConcurrentHashMap.newKeySet();
        var writersMillis = new AtomicLong();
        long startNanos = System.nanoTime();
        network.start(new Receiver() {
            @Override
            public void receive(Peer from, Message message) {
                if (message.equals(WRITER) && writers.add(from)) writersMillis.set(millisSince(startNanos));
            }

            @Override
            public void connected(Peer peer) {
                if (peer instanceof Peer.Gateway) gateways.add(peer);
            }
        });
        Map<String, Long> longestMillis = new ConcurrentHashMap<>();
        while ((gateways.size() < 2 * banks || writers.size() < banks) && millisSince(startNanos) < PATIENCE_MILLIS) {
            long postedNanos = System.nanoTime();
            threads.next(Lane.VOTES)
                    .execute(() -> longestMillis.merge("ordering", millisSince(postedNanos), Math::max));
            threads.next(Lane.VOTES, new Peer.Gateway(0, 0))
                    .execute(() -> longestMillis.merge("results", millisSince(postedNanos), Math::max));
            Thread.sleep(2);
        }
        IO.println(writers.size() + " writers after " + writersMillis + " ms, and " + gateways.size()
                + " gateways after " + millisSince(startNanos) + " ms");
        IO.println("the longest wait for a thread, ms: " + longestMillis + "; CPU, ms: " + cpuMillis());
    }

    private static Map<String, Long> cpuMillis() {
        var byKind = new TreeMap<String, Long>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            long millis = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) / 1_000_000;
            if (thread.getName().matches("io-.*|door"))
                byKind.merge(thread.getName().replaceAll("[-0-9]+$", ""), millis, Long::sum);
        }
        return byKind;
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }
}
