package meridian.transport.network;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.Message;
import meridian.protocol.port.Receiver;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.transport.FreePorts;
import meridian.transport.io.Addresses;
import meridian.transport.loop.SocketThread;

/// One bank with a gateway and two nodes, `a` and `b`, on real sockets.
final class Sandbox implements AutoCloseable {
    static final Hash LEDGER = new Hash(1, 2, 3, 4);
    static final Peer.Node A = new Peer.Node("a");
    static final Peer.Node B = new Peer.Node("b");

    private static final long PATIENCE_SECONDS = 30;

    final NetworkThreads threads = new NetworkThreads(1);
    final Signer keyOfA = newKey();
    final Signer keyOfB = newKey();
    final Signer gatewayKey = newKey();
    Roster roster;

    private final SocketThread shared = new SocketThread("gateways");
    private final NetworkThreads sharedLanes = threads.withUrgentLanesOn(shared).sharingQuestions();
    private final List<TlsNetwork> networks = new ArrayList<>();

    record Delivery(Peer from, Message message) {}

    record Change(Peer peer, boolean connected) {}

    /// Remembers all that it hears.
    static class Inbox implements Receiver {
        final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
        final BlockingQueue<Change> changes = new LinkedBlockingQueue<>();

        @Override
        public void receive(Peer from, Message message) {
            deliveries.add(new Delivery(from, message));
        }

        @Override
        public void connected(Peer peer) {
            changes.add(new Change(peer, true));
        }

        @Override
        public void disconnected(Peer peer) {
            changes.add(new Change(peer, false));
        }

        Delivery next() throws InterruptedException {
            return requireNonNull(deliveries.poll(PATIENCE_SECONDS, TimeUnit.SECONDS), "nothing arrived");
        }

        Change nextChange() throws InterruptedException {
            return requireNonNull(changes.poll(PATIENCE_SECONDS, TimeUnit.SECONDS), "nothing changed");
        }
    }

    Sandbox() {
        PublicKey votingKey = newKey().key();
        roster = new Roster(
                List.of(bank(0, gatewayKey)),
                List.of(
                        new Node("a", 0, keyOfA.key(), votingKey, FreePorts.next(), Location.UNKNOWN, false, false),
                        new Node(
                                "b",
                                0,
                                keyOfB.key(),
                                newKey().key(),
                                FreePorts.next(),
                                Location.UNKNOWN,
                                false,
                                false)),
                new Committee(1, 1, List.of(new Member("a", 0, "B01", votingKey))),
                Parameters.defaults());
    }

    static Signer newKey() {
        var seed = new byte[Ed25519.SEED_BYTES];
        new SecureRandom().nextBytes(seed);
        return Ed25519.SCHEME.signer(seed);
    }

    static Bank bank(int index, Signer gateway) {
        return new Bank(
                index, "B0" + (index + 1), null, List.of(), List.of(gateway.key()), newKey().key(), null, false, false);
    }

    /// Lists a bank, for networks that are started from now on, and returns its gateway's key.
    Signer addBank() {
        Signer key = newKey();
        var banks = new ArrayList<>(roster.banks());
        banks.add(bank(banks.size(), key));
        roster = new Roster(banks, roster.nodes(), roster.committee(), roster.parameters());
        return key;
    }

    /// Lists a watcher, for networks that are started from now on.
    Peer.Node addWatcher(String name, Signer key, Address address) {
        var nodes = new ArrayList<>(roster.nodes());
        nodes.add(new Node(name, 0, key.key(), null, address, Location.UNKNOWN, false, false));
        roster = new Roster(roster.banks(), nodes, roster.committee(), roster.parameters());
        return new Peer.Node(name);
    }

    Node entry(Peer.Node peer) {
        return requireNonNull(roster.node(peer.name()));
    }

    TlsNetwork node(Peer.Node peer, Receiver receiver) {
        return node(LEDGER, peer, peer.equals(A) ? keyOfA : keyOfB, entry(peer).address(), receiver);
    }

    TlsNetwork node(Hash ledger, Peer.Node peer, Signer key, Address listen, Receiver receiver) {
        return started(
                TlsNetwork.forNode(threads, ledger, peer.name(), key, roster, Addresses.resolve(listen)), receiver);
    }

    TlsNetwork gateway(Signer key, Receiver receiver) {
        return started(TlsNetwork.forGateway(threads, LEDGER, 0, key, roster), receiver);
    }

    /// One of several in a process.
    TlsNetwork sharingGateway(int bank, Signer key, Receiver receiver) {
        return started(TlsNetwork.forGateway(sharedLanes, LEDGER, bank, key, roster), receiver);
    }

    private TlsNetwork started(TlsNetwork network, Receiver receiver) {
        networks.add(network);
        network.start(receiver);
        return network;
    }

    static void await(String what, BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        while (!condition.getAsBoolean()) {
            assertTrue(System.nanoTime() < deadline, "gave up waiting until " + what);
            Thread.sleep(5);
        }
    }

    @Override
    public void close() {
        networks.forEach(TlsNetwork::close);
        shared.close();
        threads.close();
    }
}
