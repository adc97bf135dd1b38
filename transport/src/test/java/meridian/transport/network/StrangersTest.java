package meridian.transport.network;

import static meridian.transport.network.Sandbox.A;
import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.wire.Bytes;
import meridian.transport.FreePorts;
import meridian.transport.io.Addresses;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// What callers with no key, and watchers, can take from a node.
class StrangersTest {
    private static final Message HELLO = new ClientMessage.Subscribe(1);

    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    private final Inbox atB = new Inbox();

    @Test
    void aCrowdOfIdleCallersIsBoundedAndKeepsNobodyOut() throws Exception {
        var b = sandbox.node(B, atB);
        List<Socket> crowd = new ArrayList<>();
        try {
            for (int i = 0; i < Acceptor.MAX_UNAUTHENTICATED + 500; i++) crowd.add(callAndFallSilent());

            sandbox.node(A, new Inbox()).send(B, HELLO);

            assertEquals(HELLO, atB.next().message());
            await("the crowd is bounded", () -> b.connectionCount() <= Acceptor.MAX_UNAUTHENTICATED);
        } finally {
            for (Socket socket : crowd) socket.close();
        }
    }

    @Test
    void aWatcherIsServedOnNoThreadThatCarriesVotes() throws Exception {
        Signer key = Sandbox.newKey();
        Peer.Node watcher = sandbox.addWatcher("watcher", key, FreePorts.next());
        var thread = new CompletableFuture<String>();
        sandbox.node(B, (_, _) -> thread.complete(Thread.currentThread().getName()));

        sandbox.node(Sandbox.LEDGER, watcher, key, sandbox.entry(watcher).address(), new Inbox())
                .send(B, HELLO);

        await("it is heard", thread::isDone);
        assertTrue(thread.join().startsWith("io-watchers"), thread.join());
    }

    @Test
    void aBankThatFloodsTheVotesLaneIsReadSlowlyAndLosesNothing() throws Exception {
        sandbox.node(B, atB);
        var gateway = sandbox.gateway(sandbox.gatewayKey, new Inbox());
        gateway.send(B, HELLO);
        atB.next();
        var large = new ConsensusMessage.OfferAct(new Bytes(new byte[64 << 10]));

        long beganNanos = System.nanoTime();
        for (int round = 0; round < 5; round++) {
            for (int i = 0; i < 32; i++) gateway.send(B, large);
            for (int i = 0; i < 32; i++) assertEquals(large, atB.next().message());
        }

        // 10 MiB, of which 2 are the burst, at 8 MiB a second.
        assertTrue(System.nanoTime() - beganNanos > 900_000_000);
    }

    @Test
    void watchersThatAskAndDoNotReadShareOneBound() throws Exception {
        var keys = new ArrayList<Signer>();
        var watchers = new ArrayList<Peer.Node>();
        for (int i = 0; i < 12; i++) {
            keys.add(Sandbox.newKey());
            watchers.add(sandbox.addWatcher("watcher-" + i, keys.getLast(), FreePorts.next()));
        }
        var release = new CompletableFuture<Void>();
        var stuck = new ArrayList<TlsNetwork>();
        var b = sandbox.node(B, atB);
        try (var theirThreads = new NetworkThreads(1)) {
            try {
                for (Peer.Node watcher : watchers) {
                    var address = Addresses.resolve(sandbox.entry(watcher).address());
                    Signer key = keys.get(stuck.size());
                    stuck.add(TlsNetwork.forNode(
                            theirThreads, Sandbox.LEDGER, watcher.name(), key, sandbox.roster, address));
                    stuck.getLast().start((_, message) -> {
                        if (message instanceof FollowMessage.Chunk chunk && chunk.index() > 0) release.join();
                    });
                }
                b.broadcast(watchers, new FollowMessage.Chunk(1, 0, new Bytes(new byte[1])));
                await("all are connected", () -> b.traffic(Lane.BULK).sentMessages() == watchers.size());

                var large = new FollowMessage.Chunk(1, 1, new Bytes(new byte[1 << 20]));
                for (int i = 0; i < 40; i++) b.broadcast(watchers, large);

                await("one is cut off", () -> b.evictions() > 0);
            } finally {
                release.complete(null);
                stuck.forEach(TlsNetwork::close);
            }
        }
    }

    private Socket callAndFallSilent() throws IOException {
        var socket = new Socket(
                InetAddress.getLoopbackAddress(), sandbox.entry(B).address().port());
        socket.getOutputStream().write(new Preamble(Lane.VOTES, false).encoded());
        return socket;
    }
}
