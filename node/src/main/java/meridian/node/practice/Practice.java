package meridian.node.practice;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;
import static meridian.protocol.crypto.Ed25519.SCHEME;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.replica.Replica;
import meridian.replica.ReplicaConfig;
import meridian.replica.archive.FormerKeys;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.restart.Abstention;
import meridian.replica.seat.OrderingSettings;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.StorageSettings;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import meridian.server.process.JsonLog;

/// Four members and a standby take payments, lose their leader and replace it.
///
/// A standby would otherwise begin to vote in the interpreter, at the ledger's full rate. Members gain nothing by it:
/// see `journal/quiet-swaps.md`.
public final class Practice {
    private static final System.Logger LOG = System.getLogger(Practice.class.getName());

    private static final int MEMBERS = 4;
    private static final int SEGMENT_BYTES = 256 << 10;
    private static final Timing TIMING = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int SMALL_BATCH = 4;

    /// What piles up in a pause is executed on several cores.
    private static final int LARGE_BATCH = 1000;

    private static final int TRANSFERS_BETWEEN_EVENTS = 600;

    /// It goes on until the optimising compiler has seen enough of the code that runs once a block.
    private static final int ROUNDS = 8;

    /// Nothing outside this object believes its keys, so they need be no secret, and every practice goes alike.
    private final SplittableRandom random = new SplittableRandom(1);

    private final Field field = new Field(random);
    private final SequencedMap<Peer.Node, Replica> replicas = new LinkedHashMap<>();
    private final List<Payer> payers = new ArrayList<>();

    /// Holds one in the background. It takes a core for about 15 s, so the launcher asks for it only where cores are
    /// plentiful.
    public static void startIfWanted(BooleanSupplier votes) {
        if (!Boolean.getBoolean("meridian.practise")) return;
        Thread.ofPlatform().name("practice").daemon().start(() -> {
            try {
                int rounds = 0;
                do {
                    JsonLog.muted(() -> new Practice().run());
                } while (++rounds < ROUNDS && !votes.getAsBoolean());
                LOG.log(INFO, "has practised a view change and a swap");
            } catch (RuntimeException e) {
                LOG.log(WARNING, "the practice failed, so this node may be slow when it first takes a seat", e);
            }
        });
    }

    Practice() {
        var players = new ArrayList<Field.Player>();
        var banks = new ArrayList<BankSecrets>();
        for (int i = 0; i <= MEMBERS; i++) {
            String name = "practice-" + i;
            var player = field.new Player(new Peer.Node(name), Duration.ofMillis(1 + 2L * i));
            var plan = new NodePlan(name, i < MEMBERS ? Role.CORE : Role.STANDBY, new Address(name, 1));
            players.add(player);
            banks.add(BankSecrets.create(
                    "P" + i,
                    null,
                    List.of(plan),
                    _ -> SigningRecord.create(player.disk(), SCHEME, random),
                    SCHEME,
                    random));
        }
        var balances = OpeningBalances.generated(banks.size(), (long) banks.size() * Payer.ACCOUNTS, 100);
        Genesis genesis = Genesis.found(
                "XTS",
                2,
                balances.state(),
                Parameters.defaults().with(Parameter.SILENCE_MILLIS, 500),
                banks.stream().map(BankSecrets::description).toList(),
                SCHEME);
        for (int i = 0; i < banks.size(); i++) {
            startNode(players.get(i), banks.get(i), genesis, balances);
            startGateway(i, banks.get(i), genesis);
        }
    }

    private void startNode(Field.Player player, BankSecrets bank, Genesis genesis, OpeningBalances balances) {
        var identity = bank.identitySeeds().firstEntry();
        var storage = new StorageSettings(StorageSettings.Retention.KEEP, SEGMENT_BYTES, Integer.MAX_VALUE, 0);
        var replica = new Replica(
                player,
                new ReplicaConfig(
                        genesis,
                        SCHEME,
                        identity.getKey(),
                        SCHEME.signer(identity.getValue()),
                        () -> balances,
                        new OrderingSettings(TIMING, SEGMENT_BYTES),
                        FollowerSettings.defaults().withStorage(storage),
                        FormerKeys.NONE,
                        Abstention.NONE));
        replicas.put(new Peer.Node(identity.getKey()), replica);
        replica.start();
        field.enter(player.self(), replica);
    }

    private void startGateway(int index, BankSecrets bank, Genesis genesis) {
        var player = field.new Player(new Peer.Gateway(index, 1), Duration.ofMillis(1L + index));
        var payer = new Payer(index, genesis.domain(SCHEME), SCHEME.signer(bank.paymentSeed()), player);
        payers.add(payer);
        field.enter(player.self(), (_, _) -> {});
        player.post(() -> payer.open(List.copyOf(replicas.keySet())));
        player.every(Duration.ofNanos(TIMING.nanos(Span.BATCH_TICK)), () -> payer.pay(SMALL_BATCH, members()));
    }

    /// Throws if the ledger does not do as planned.
    void run() {
        awaitTransfers(TRANSFERS_BETWEEN_EVENTS);
        payers.forEach(payer -> payer.pay(LARGE_BATCH, members()));
        awaitTransfers(payers.size() * LARGE_BATCH + TRANSFERS_BETWEEN_EVENTS);
        var term =
                requireNonNull(replicas.firstEntry().getValue().orderingReport().term());
        var leader = new Peer.Node(term.leader());
        field.freeze(leader);
        awaitTransfers(TRANSFERS_BETWEEN_EVENTS);
        field.reportGone(leader);
        field.runUntil("a swap", PATIENCE, () -> standby().orderingReport().term() != null);
        awaitTransfers(TRANSFERS_BETWEEN_EVENTS);
    }

    List<Replica> replicas() {
        return List.copyOf(replicas.values());
    }

    private void awaitTransfers(int more) {
        long goal = ledger().operationCount() + more;
        field.runUntil("transfers", PATIENCE, () -> ledger().operationCount() >= goal);
    }

    private List<Peer.Node> members() {
        return ledger().roster().committee().members().stream()
                .map(member -> new Peer.Node(member.name()))
                .toList();
    }

    private FollowerStatus ledger() {
        return standby().follower().status();
    }

    private Replica standby() {
        return replicas.lastEntry().getValue();
    }
}
