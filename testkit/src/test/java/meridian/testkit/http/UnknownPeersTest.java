package meridian.testkit.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.roster.Roster;
import meridian.transport.io.Addresses;
import meridian.transport.network.NetworkThreads;
import meridian.transport.network.TlsNetwork;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node that has blocks, and cannot tell yet which keys they revoke, gives them to nobody.
class UnknownPeersTest {
    private static final Peer.Node ASKED = new Peer.Node("core-1");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeWithNoStateServesBlocksOnlyIfItHasKeptItsRoster(boolean hasKeptIt, @TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            ledger.awaitServing(ASKED.name());
            for (String node : List.of(SmallLedger.WATCHER, "core-4", "core-3", "core-2", ASKED.name()))
                ledger.stop(node);
            Files.delete(dir.resolve("opening"));
            DurableFiles.deleteTree(dir.resolve(ASKED.name()).resolve("snapshots"));
            if (!hasKeptIt) Files.delete(dir.resolve(ASKED.name()).resolve("pinned"));
            ledger.start(ASKED.name());

            assertEquals(hasKeptIt, answersTheWatchersRequestForBlocks(ledger, dir));
        }
    }

    /// Each request goes with a probe, whose answers show that the node hears them.
    private static boolean answersTheWatchersRequestForBlocks(SmallLedger ledger, Path dir) throws Exception {
        var offers = new AtomicInteger();
        var isAnswered = new AtomicBoolean();
        Roster roster = ledger.genesis().roster();
        try (var threads = new NetworkThreads();
                var watcher = TlsNetwork.forNode(
                        threads,
                        ledger.genesis().hash(),
                        SmallLedger.WATCHER,
                        KeyFile.read(dir.resolve(SmallLedger.WATCHER + ".key")),
                        roster,
                        Addresses.resolve(
                                roster.requireNode(SmallLedger.WATCHER).address()))) {
            watcher.start((_, message) -> {
                if (message instanceof FollowMessage.Offer) offers.incrementAndGet();
                if (message instanceof FollowMessage.Blocks || message instanceof FollowMessage.NoBlocks)
                    isAnswered.set(true);
            });
            SmallLedger.await("it answers", () -> {
                watcher.send(ASKED, new FollowMessage.WantBlocks(1, 1, 1));
                watcher.send(ASKED, new FollowMessage.Probe(1));
                return isAnswered.get() || offers.get() > 100;
            });
        }
        return isAnswered.get();
    }
}
