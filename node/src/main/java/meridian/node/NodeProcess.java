package meridian.node;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.node.hashing.VectorHashing;
import meridian.node.http.Access;
import meridian.node.http.NodeApi;
import meridian.node.monitor.Monitor;
import meridian.node.monitor.NodeMetrics;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.wire.MalformedException;
import meridian.replica.Replica;
import meridian.replica.ReplicaConfig;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.port.Platform;
import meridian.replica.restart.Abstention;
import meridian.replica.seat.OrderingSettings;
import meridian.server.http.HttpLimits;
import meridian.server.http.HttpServer;
import meridian.server.http.ServerTls;
import meridian.server.metrics.CredentialMetrics;
import meridian.server.metrics.Liveness;
import meridian.server.metrics.Metrics;
import meridian.server.process.Chore;
import meridian.server.process.Resources;
import meridian.server.process.SettingsFile;
import meridian.transport.io.Addresses;
import meridian.transport.io.IoThreads;
import meridian.transport.network.NetworkThreads;
import meridian.transport.network.TlsNetwork;
import meridian.transport.process.FolderLock;
import meridian.transport.process.KeyFile;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A running node: a replica on real threads, sockets and files, with its HTTP server.
public final class NodeProcess implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(NodeProcess.class.getName());
    private static final HttpLimits LIMITS = new HttpLimits(4 << 20, 16 << 20, 256, 60_000);

    private static final Duration LAST_CALLS = Duration.ofSeconds(1);
    private static final Duration RELOAD_PAUSE = Duration.ofSeconds(1);

    /// Their tasks wait for an object store, or grow with the history, so a long one is no sign of a fault.
    private static final Set<String> UNHURRIED_LOOPS =
            Set.of("snapshot", "sealing", "custody", "old-blocks", "history", "audit");

    private final Resources resources = new Resources();
    private final NodeSettings settings;
    private final Genesis genesis;
    private final RosterFile known;
    private final OfferedChange onTrial;
    private Supplier<Optional<JsonNode>> overview = Optional::empty;
    private final CompletableFuture<Void> standsBy = new CompletableFuture<>();
    private BooleanSupplier votes = () -> false;
    private Supplier<CompletableFuture<Void>> leaving = () -> CompletableFuture.completedFuture(null);

    private NodeProcess(NodeSettings settings, Genesis genesis, OfferedChange onTrial) {
        this.onTrial = onTrial;
        this.settings = settings;
        this.genesis = genesis;
        this.known = SettingsFile.readRosterBeside(settings.genesis(), genesis);
    }

    /// Returns once it listens, while its state may still be loading. `onStop` hears why it cannot go on.
    ///
    /// @throws StartupException if the settings, keys, data folder or ports cannot be used
    public static NodeProcess start(NodeSettings settings, Genesis genesis, Ports ports, Consumer<String> onStop) {
        return start(settings, genesis, OfferedChange.NONE, ports, onStop);
    }

    static NodeProcess start(
            NodeSettings settings, Genesis genesis, OfferedChange onTrial, Ports ports, Consumer<String> onStop) {
        var process = new NodeProcess(settings, genesis, onTrial);
        process.resources.closeIfFails(() -> process.open(ports, onStop));
        return process;
    }

    private void open(Ports ports, Consumer<String> onStop) {
        Signer identity = KeyFile.read(requireNonNullElse(onTrial.key(), settings.identityKey()));
        var access = new Access(settings.http(), settings.tokenFile(), settings.readTokenFile());
        resources.add(FolderLock.acquire(settings.data()).upgraded());
        FileDisk disk = FileDisk.at(settings.data(), ports::beforeSync);
        resources.add(disk.files()::closeAll);
        var label = new DataLabel(disk, settings.data(), genesis.hash());
        long signedRestart = signedRestart();

        var threads = resources.add(new NetworkThreads());
        var listen = Addresses.resolve(listenAddress());
        var pinning = new Pinning(settings.data(), genesis, known);
        var network = resources.add(
                TlsNetwork.forNode(threads, genesis.hash(), settings.name(), identity, pinning.roster(), listen));

        var platform = resources.add(new ThreadPlatform(network, disk, settings.openObjectStore(), onStop));
        platform.offerStandIn(
                new StandIn(settings.identityKey(), settings.name(), settings.data(), disk).attach(resources));
        // These two do little but read and write small frames, and a hand-off would cost as much again.
        platform.host("ordering", threads.votes());
        platform.host("results", threads.gateways());
        Platform ported = ports.wrap(platform);
        var replica = new Replica(ported, config(ports, identity, signedRestart));
        var monitor = new Monitor(replica, ported, network, disk.files(), genesis.decimals());
        pinning.tell(network::update, replica.catchup()::isLevelWithPeers);
        replica.catchup().serveOnlyWhile(pinning::isKnown);
        pinning.writeSeatsOn(ported.loop("journal-spares")::post);
        replica.follower().listen(pinning);
        replica.follower().listen(label);
        replica.follower().listen(new FollowerListener() {
            @Override
            public void restored(Restored state) {
                if (!state.roster().isSeated(settings.name())) standsBy.complete(null);
            }
        });
        replica.follower().listen(new KnownBanksFile(settings, genesis, replica.follower()::epochs));
        replica.follower()
                .listen(new HeapLabel(disk, replica.follower().blocks().loop()));
        if (label.exists() && pinning.isKnown())
            QuietStart.impose(replica.follower(), pinning, network, ported.loop("monitor"));
        else VectorHashing.start();
        replica.start();
        network.start(ports.wrap(monitor.observing(replica)));

        // The ledger does not wait for what follows, which takes a cold JVM a good part of a second.
        var series = new Metrics(settings.data());
        series.watchKey(() -> identity, Tags.of("key", "identity"));
        var metrics = new NodeMetrics(series, monitor, platform, disk.files(), network);
        var routes = NodeApi.routes(access, replica, monitor, metrics);
        Liveness.addTo(routes, () -> stills(platform));
        var http =
                resources.add(new HttpServer(resources.add(new IoThreads("http", 1)), settings.http(), LIMITS, routes));
        overview = () -> Optional.of(NodeApi.overview(replica, monitor));
        votes = () -> replica.orderingReport().term() != null;
        var credentials = new CredentialMetrics(series, http.tls(), "token");
        resources.add(new Chore("reload", () -> {
            credentials.update(access.reload(routes) + (reloads(http.tls()) ? 0 : 1));
            return RELOAD_PAUSE;
        }));
        leaving = () -> {
            var free = new CompletableFuture<Void>();
            replica.leave(() -> free.complete(null));
            return CompletableFuture.allOf(free, http.drain(LAST_CALLS));
        };
        LOG.log(
                Level.INFO,
                "listening on " + listenAddress() + ", with HTTP on "
                        + settings.http().listen());
    }

    Optional<JsonNode> overview() {
        return overview.get();
    }

    private boolean reloads(@Nullable ServerTls tls) {
        var files = settings.http().tls();
        return tls == null || files == null || tls.follow(files) == null;
    }

    private static Map<String, Duration> stills(ThreadPlatform platform) {
        var stills = new HashMap<String, Duration>();
        platform.loops().forEach((name, loop) -> {
            if (!UNHURRIED_LOOPS.contains(name)) stills.put(name, loop.still());
        });
        // One task there loads the whole state, which takes a slow host a while.
        stills.computeIfPresent("execution", (_, still) -> still.dividedBy(8));
        return stills;
    }

    private ReplicaConfig config(Ports ports, Signer identity, long signedRestart) {
        return new ReplicaConfig(
                genesis,
                ports.wrap(Ed25519.SCHEME),
                settings.name(),
                identity,
                this::openingBalances,
                OrderingSettings.DEFAULT.with(settings.timing()),
                settings.follower(),
                new FormerKeyFiles(settings.identityKey()),
                signedRestart);
    }

    /// The epoch for the node's [Abstention]. It may read the data folder, which nothing else must have open yet.
    private long signedRestart() {
        return Stream.concat(
                        new RestartMarks(settings, genesis.hash()).all().stream(),
                        RestartApprovals.binding(settings, genesis))
                .max(Long::compare)
                .orElse(Abstention.NONE);
    }

    private Address listenAddress() {
        if (onTrial.listen() != null) return onTrial.listen();
        if (settings.listen() != null) return settings.listen();
        Node listed = known.roster().node(settings.name());
        if (listed != null) return listed.address();
        throw new StartupException(
                "unknown_node",
                settings.name() + " is neither in the genesis nor in a " + RosterFile.NAME + " beside it");
    }

    private @Nullable OpeningBalances openingBalances() {
        Path file = settings.openingBalances();
        if (!Files.exists(file)) {
            LOG.log(Level.WARNING, file + " does not exist, so the state must come from other nodes");
            return null;
        }
        try {
            var balances = OpeningBalances.read(() -> Files.newInputStream(file));
            MalformedException.require(balances.state().equals(genesis.opening()), "they are not those of the genesis");
            return balances;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e.getMessage(), e);
        } catch (MalformedException e) {
            throw new StartupException("bad_opening_balances", file + ": " + e.getMessage());
        }
    }

    /// Runs a short task once the node has loaded a state in which it has no seat.
    void onceStandingBy(Runnable task) {
        var _ = standsBy.thenRun(task);
    }

    boolean votes() {
        return votes.getAsBoolean();
    }

    /// Begins a planned stop: it finishes its HTTP calls, and a member passes on its turn. The result completes once
    /// nobody would wait for this node, which a stuck member never reaches.
    public CompletableFuture<Void> leave() {
        return leaving.get();
    }

    @Override
    public void close() {
        resources.close();
    }
}
