package meridian.testkit.catchup;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.port.Network;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.replica.Replica;
import meridian.replica.ReplicaConfig;
import meridian.replica.archive.FormerKeys;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.restart.Abstention;
import meridian.replica.seat.OrderingSettings;
import meridian.replica.signing.SigningRecord;
import meridian.testkit.simulation.machine.FakeSignatures;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The simulator never runs two tasks at once. Here four members have real threads and files, and a network in memory.
class RealThreadsTest {
    private static final String VICTIM = "core-4";
    private static final int ROUNDS = 4;
    private static final int BLOCKS_MISSED = 60;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final SignatureScheme SCHEME = new FakeSignatures();
    private static final OpeningBalances OPENING = OpeningBalances.generated(4, 400, 1_000_000);

    private record Running(ThreadPlatform platform, FileDisk disk, Replica replica) {}

    private final Random random = new Random(1);
    private final Map<String, BankSecrets> owners = new TreeMap<>();
    private final Map<String, Running> running = new ConcurrentHashMap<>();
    private final Map<String, Long> heights = new ConcurrentHashMap<>();
    private final Map<Long, Commit> results = new ConcurrentHashMap<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicInteger chunksSent = new AtomicInteger();
    private final Path folder;
    private final Genesis genesis;
    private volatile Predicate<Message> reachesVictim = _ -> true;
    private volatile ChainHead head = ChainHead.EMPTY;

    RealThreadsTest(@TempDir Path folder) {
        this.folder = folder;
        for (int i = 1; i <= 4; i++) {
            var plan = new NodePlan("core-" + i, Role.CORE, new Address("core-" + i, 1));
            owners.put(
                    plan.name(),
                    BankSecrets.create(
                            "B0" + i,
                            null,
                            List.of(plan),
                            node -> SigningRecord.create(FileDisk.at(folder.resolve(node)), SCHEME, random),
                            SCHEME,
                            random));
        }
        var banks = owners.values().stream().map(BankSecrets::description).toList();
        genesis = Genesis.found("EUR", 2, OPENING.state(), Parameters.defaults(), banks, SCHEME);
    }

    @AfterEach
    void stopAll() {
        owners.keySet().forEach(this::stop);
    }

    @Test
    void stateTransfersThatRaceWithOrderingAndAreInterruptedEndInTheSameResults() throws InterruptedException {
        owners.keySet().forEach(this::start);
        for (int round = 0; round < ROUNDS; round++) {
            reachesVictim = _ -> false;
            long ahead = heightOf("core-1") + BLOCKS_MISSED;
            payUntil("the others are ahead", () -> heightOf("core-1") > ahead);

            int interruptAt = chunksSent.get() + 1 + random.nextInt(3);
            reachesVictim = message ->
                    !(message instanceof FollowMessage.Blocks || message instanceof ConsensusMessage.RelayedBatch);
            payUntil("a transfer is under way", () -> chunksSent.get() >= interruptAt);
            if (round % 2 == 0) {
                stop(VICTIM);
                start(VICTIM);
            }
            if (round % 3 != 0) payUntil("it has loaded a state", () -> heightOf(VICTIM) > ahead - BLOCKS_MISSED / 2);
            reachesVictim = _ -> true;
            long top = heightOf("core-1");
            payUntil("it has caught up", () -> heightOf(VICTIM) > top);
        }

        stop("core-2");
        long last = heightOf("core-1") + 10;
        payUntil("its votes make the quorum", () -> heightOf("core-1") > last);
    }

    private void payUntil(String what, BooleanSupplier done) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!done.getAsBoolean()) {
            assertEquals(List.of(), List.copyOf(failures));
            assertTrue(System.nanoTime() < deadlineNanos, () -> "gave up waiting until " + what + ": " + heights);
            var submit = new ClientMessage.Submit(batchAfter(head));
            owners.keySet().forEach(node -> deliver(new Peer.Gateway(0, 1), node, submit));
            Thread.sleep(2);
        }
    }

    private Batch batchAfter(ChainHead last) {
        SigningDomain domain = genesis.domain(SCHEME);
        Signer key = SCHEME.signer(requireNonNull(owners.get("core-1")).paymentSeed());
        if (last.sequence() == 0)
            return Batch.opening(domain, key, 0, Hash.ZERO, Hash.ZERO, CurrentBranch.FOUNDING.id());
        var transfers = IntStream.rangeClosed(1, 100)
                .mapToObj(i -> new Operation.Transfer(
                        new UUID(last.sequence(), i), new AccountId(0, i), new AccountId(i % 4, 1), 1))
                .toList();
        return Batch.after(last, domain, key, 0, Operations.pack(0, transfers), transfers.size());
    }

    private void start(String name) {
        Network network = (to, message) -> {
            if (to instanceof Peer.Node node) deliver(new Peer.Node(name), node.name(), message);
        };
        FileDisk disk = FileDisk.at(folder.resolve(name));
        var platform = new ThreadPlatform(network, disk, failures::add);
        Signer identity = SCHEME.signer(
                requireNonNull(requireNonNull(owners.get(name)).identitySeeds().get(name)));
        var settings = Stories.SETTINGS.withSizes(1500, 1, 16 << 10);
        var replica = new Replica(
                platform,
                new ReplicaConfig(
                        genesis,
                        SCHEME,
                        name,
                        identity,
                        () -> OPENING,
                        OrderingSettings.DEFAULT,
                        settings,
                        FormerKeys.NONE,
                        Abstention.NONE));
        replica.follower().listen(new Results(name));
        replica.start();
        running.put(name, new Running(platform, disk, replica));
    }

    private void stop(String name) {
        Running node = running.remove(name);
        if (node == null) return;
        node.platform().close();
        node.disk().files().closeAll();
    }

    private void deliver(Peer from, String to, Message message) {
        Running node = running.get(to);
        if (node == null || (to.equals(VICTIM) && !reachesVictim.test(message))) return;
        if (message instanceof FollowMessage.Chunk) chunksSent.incrementAndGet();
        node.replica().receive(from, Messages.decode(ByteBuffer.wrap(Messages.encode(message))));
    }

    private long heightOf(String name) {
        return heights.getOrDefault(name, 0L);
    }

    private final class Results implements FollowerListener {
        private final String node;

        Results(String node) {
            this.node = node;
        }

        @Override
        public void restored(Restored state) {
            reached(state.commit());
        }

        @Override
        public void executed(ExecutedBlock block) {
            if (block.commit().height() != heightOf(node) + 1)
                failures.add(node + " skips or repeats " + block.commit());
            if (node.equals("core-1")) head = block.banks().getFirst().head();
            reached(block.commit());
        }

        private void reached(Commit commit) {
            heights.put(node, commit.height());
            if (!results.computeIfAbsent(commit.height(), _ -> commit).equals(commit))
                failures.add(node + " differs at " + commit);
        }
    }
}
