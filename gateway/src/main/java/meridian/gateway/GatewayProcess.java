package meridian.gateway;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.core.Gateway;
import meridian.client.host.GatewayConfig;
import meridian.client.host.GatewayHost;
import meridian.client.host.HostedGateway;
import meridian.client.store.BackupSettings;
import meridian.client.store.RocksStore;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Grant;
import meridian.gateway.api.Api;
import meridian.gateway.api.Caller;
import meridian.gateway.api.Rehearsal;
import meridian.gateway.api.Tenant;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.DirectoryFile;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.json.Invalid;
import meridian.gateway.liquidity.FloorWatch;
import meridian.protocol.flow.Budget;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Bank;
import meridian.server.http.HttpLimits;
import meridian.server.http.HttpServer;
import meridian.server.metrics.Metrics;
import meridian.server.objects.StoreSettings;
import meridian.server.process.Resources;
import meridian.server.process.SettingsFile;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.Crew;
import meridian.transport.process.FolderLock;
import meridian.transport.process.KeyFile;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A running gateway for one or more banks, with its HTTP server. Another program may host one in its own JVM.
public final class GatewayProcess implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(GatewayProcess.class.getName());
    private static final HttpLimits LIMITS = new HttpLimits(8 << 20, 120 << 20, 16_384, 120_000);

    /// From the start of a planned stop: when it ceases to wait for the spares, when calls that are still open are
    /// answered `pending`, and when any that remain get 503.
    private static final Duration HAND_OVER = Duration.ofMillis(900);

    private static final Duration LAST_CALLS = Duration.ofMillis(1200);

    private static final Duration LAST_ANSWERS = Duration.ofMillis(1400);
    private static final Duration IDLE_POLL = Duration.ofMillis(500);
    private static final Duration LONGEST_REHEARSAL = Duration.ofSeconds(45);

    private final LiveSettings live;
    private final Resources resources = new Resources();
    private final Map<String, Tenant> tenants = new ConcurrentHashMap<>();
    private List<String> names = List.of();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    private Optional<Rehearsal> rehearsal = Optional.empty();
    private volatile boolean isRehearsalDue;

    private Budget budget = Budget.unbounded();

    private volatile Runnable leaving = () -> {};

    private GatewayProcess(LiveSettings live) {
        this.live = live;
    }

    public static GatewayProcess start(Path settingsFile, ClientSettings tuning) {
        GatewaySettings settings = GatewaySettings.read(settingsFile);
        return start(settings, settings.data(), tuning, process -> process.follow(settingsFile));
    }

    /// Has it take up changes to the tokens, TLS files and floors that this file lists.
    void follow(Path settingsFile) {
        live.follow(settingsFile);
    }

    /// Returns once every bank is restored, and serves each as soon as it is. Calls that come before a bank's opening
    /// is certified wait for it.
    ///
    /// @throws StartupException if the settings, keys or port cannot be used, or no bank's data folder can, or one
    /// is of a newer release
    public static GatewayProcess start(GatewaySettings settings, Path data, ClientSettings tuning) {
        return start(settings, data, tuning, _ -> {});
    }

    /// @param beforeServing gives it the duties that must not wait for the slowest bank
    static GatewayProcess start(
            GatewaySettings settings, Path data, ClientSettings tuning, Consumer<GatewayProcess> beforeServing) {
        var process = new GatewayProcess(new LiveSettings(settings));
        beforeServing.accept(process);
        process.resources.closeIfFails(() -> process.open(settings, data, tuning));
        return process;
    }

    /// An opening deposes the bank's present writer, so all that can be refused is checked before the first is
    /// sent.
    private void open(GatewaySettings settings, Path data, ClientSettings tuning) {
        Genesis genesis = SettingsFile.readGenesis(settings.genesis());
        RosterFile known = SettingsFile.readRosterBeside(settings.genesis(), genesis);
        if (Files.exists(settings.genesis().resolveSibling(RosterFile.RESTART_PENDING))) {
            throw new StartupException("restart_pending", "finish the restart ceremony first");
        }
        // The fault is then this build's and not one folder's, so no other bank is opened either.
        for (HostedBank bank : settings.banks()) FolderLock.requireNotNewer(data.resolve(bank.bank()));
        var configs = new LinkedHashMap<HostedBank, GatewayConfig>();
        var saltKeys = new HashMap<HostedBank, SaltKeys>();
        var backups = new BackupSettings(
                resources.add(backupStoreOf(settings, data)), settings.backupInterval(), settings.name());
        Function<HostedBank, GatewayConfig> configuring =
                bank -> configure(genesis, known, bank, data, tuning.withBatchTick(settings.batchTick()), backups);
        for (HostedBank bank : settings.banks()) {
            configs.put(bank, configuring.apply(bank));
            saltKeys.put(bank, SaltFile.open(bank.bank(), bank.paymentKey()));
        }
        DirectoryFile directory = orRefuse(
                () -> DirectoryFile.open(settings.genesis().resolveSibling(Directory.NAME), data, known.roster()));
        var metrics = new Metrics(data);
        var floors = resources.add(new FloorWatch(metrics, genesis.decimals(), this::gatewayIfOpen));
        floors.watch(settings.floors());
        var api = new Api(settings.http().isLoopback(), metrics, live.holders());
        api.showFloors(settings.floors());
        api.warmsWhile(() -> isRehearsalDue && isIdle());
        var threads = resources.add(IoThreads.finishingFirst(
                "http", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8), Crew.OF_PROCESS::restNanos));
        var host = resources.add(new GatewayHost());
        budget = host.budget();
        var http = resources.add(new HttpServer(threads, settings.http(), LIMITS.within(budget), api.routes()));
        resources.add(live.watch(api, http.tls(), metrics, changed -> {
            floors.watch(changed.floors());
            api.showFloors(changed.floors());
        }));
        var revival = resources.add(new Revival(configs.size()));
        var _ = revival.allStopped().thenAccept(failure::complete);
        leaving = () -> leave(api, http, host);

        class Opener {
            void openFirst(HostedBank bank, GatewayConfig config) {
                try {
                    open(bank, config);
                } catch (RuntimeException cause) {
                    LOG.log(Level.ERROR, "cannot open the gateway of " + bank.bank() + ": " + cause);
                    api.cannotOpen(
                            bank.bank(), cause instanceof StartupException named ? named.code() : "internal_error");
                    revival.stopped(bank.bank(), cause, () -> open(bank, configuring.apply(bank)));
                    throw cause;
                }
            }

            void open(HostedBank bank, GatewayConfig config) {
                HostedGateway hosted = host.open(config);
                try {
                    serve(bank, hosted);
                } catch (RuntimeException e) {
                    hosted.close();
                    throw e;
                }
            }

            void serve(HostedBank bank, HostedGateway hosted) {
                if (tenants.containsKey(bank.bank())) {
                    metrics.forget("bank", bank.bank());
                    floors.showAll();
                }
                var tenant = new Tenant(
                        bank.bank(),
                        hosted,
                        bank.paymentKey(),
                        bank.gatewayKey(),
                        directory,
                        settings.iso(),
                        requireNonNull(saltKeys.get(bank)),
                        metrics,
                        configs.size());
                tenants.put(tenant.name(), tenant);
                api.serve(tenant);
                var _ = hosted.failure()
                        .thenAccept(cause -> revival.stopped(bank.bank(), cause, () -> {
                            hosted.close();
                            // Its keys may have been changed since.
                            open(bank, configuring.apply(bank));
                        }));
            }
        }
        var openings = new ArrayList<Runnable>();
        for (boolean hasIndex : new boolean[] {true, false}) {
            configs.forEach((bank, config) -> {
                if (RocksStore.hasIndex(config.data()) == hasIndex)
                    openings.add(() -> new Opener().openFirst(bank, config));
            });
        }
        Throwable firstFailure = Openings.runAll(openings);
        if (firstFailure != null && tenants.isEmpty()) {
            if (firstFailure instanceof RuntimeException refusal) throw refusal;
            throw new IllegalStateException("no bank's gateway could be opened", firstFailure);
        }
        names = settings.banks().stream().map(HostedBank::bank).toList();
        rehearsal = settings.banks().stream()
                .filter(bank -> tenants.containsKey(bank.bank()))
                .findFirst()
                .map(bank -> new Rehearsal(
                        threads,
                        new Caller(requireNonNull(tenants.get(bank.bank())), Grant.payments(bank.tokenFile()))));

        LOG.log(Level.INFO, "serving " + names + " on " + settings.http().listen());
    }

    private static ObjectStore backupStoreOf(GatewaySettings settings, Path data) {
        StoreSettings named = settings.backupStore();
        if (named == null) return BackupSettings.beside(data).store();
        ObjectStore store = named.openFor(settings.data());
        if (BackupSettings.hasUnnotedStore(data)) store.expectObjects();
        return store;
    }

    private @Nullable Gateway gatewayIfOpen(String bank) {
        Tenant tenant = tenants.get(bank);
        return tenant == null ? null : tenant.gateway();
    }

    private static <T> T orRefuse(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (Invalid refusal) {
            throw new StartupException(refusal.reason(), refusal.explanation());
        }
    }

    private static GatewayConfig configure(
            Genesis genesis,
            RosterFile known,
            HostedBank bank,
            Path data,
            ClientSettings tuning,
            BackupSettings backups) {
        Bank listed = known.roster().bankNamed(bank.bank());
        if (listed == null) {
            throw new StartupException(
                    "unknown_bank",
                    bank.bank() + " is neither in the genesis nor in a " + RosterFile.NAME + " beside it");
        }
        return new GatewayConfig(
                genesis,
                listed.index(),
                KeyFile.read(bank.paymentKey()),
                KeyFile.read(bank.gatewayKey()),
                data.resolve(bank.bank()),
                tuning.withSpare(bank.spare()).withIdHorizon(bank.idHorizon()),
                known.roster(),
                known.handovers(),
                backups);
    }

    /// Waits until every bank here is a spare on a running ledger, so that nobody waits for this process. After
    /// `delay` it holds a [Rehearsal], and completes with how many calls that served. A takeover ends it.
    /// Meanwhile its health says that it is warming up.
    public CompletableFuture<Integer> warmUp(Duration delay, int calls) {
        isRehearsalDue = true;
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        int served = rehearseWhenIdle(delay, calls);
                        if (served > 0) LOG.log(Level.INFO, "rehearsed {0,number,#} calls", served);
                        return served;
                    } catch (IOException | InterruptedException | RuntimeException e) {
                        LOG.log(Level.WARNING, "could not rehearse, so a takeover may be slower: " + e);
                        return 0;
                    } finally {
                        isRehearsalDue = false;
                    }
                },
                Thread.ofPlatform().name("rehearsal").daemon()::start);
    }

    private int rehearseWhenIdle(Duration delay, int calls) throws IOException, InterruptedException {
        while (rehearsal.isPresent() && !isIdle()) {
            if (statuses().anyMatch(status -> status.state() == GatewayState.WRITING)) return 0;
            Thread.sleep(IDLE_POLL);
        }
        Thread.sleep(delay);
        long endNanos = System.nanoTime() + LONGEST_REHEARSAL.toNanos();
        return rehearsal.isEmpty() ? 0 : rehearsal.get().run(calls, () -> isIdle() && System.nanoTime() - endNanos < 0);
    }

    private boolean isIdle() {
        return statuses().allMatch(status -> status.state() == GatewayState.SPARE && status.quorum());
    }

    private Stream<GatewayStatus> statuses() {
        return tenants.values().stream().map(tenant -> tenant.gateway().status());
    }

    public List<String> banks() {
        return names;
    }

    /// The SDK object that the HTTP API uses for this bank.
    public Gateway gateway(String bank) {
        Tenant tenant = tenants.get(bank);
        if (tenant == null) throw new IllegalArgumentException("this process does not host " + bank);
        return tenant.gateway();
    }

    /// The heap for all its banks' work.
    public Budget budget() {
        return budget;
    }

    /// Completes with the cause when every bank's gateway has stopped by itself, and not for a fault of the disk.
    /// Until then each is opened again.
    public CompletableFuture<Throwable> failure() {
        return failure.copy();
    }

    /// A planned stop, which returns once no caller would miss this process. It still has to be closed.
    public void leave() {
        leaving.run();
    }

    private void leave(Api api, HttpServer http, GatewayHost host) {
        long startNanos = System.nanoTime();
        api.failHealth();
        // No time may be left for it at the end.
        var _ = host.prepareToStop();
        var handsBack = CompletableFuture.allOf(tenants.values().stream()
                .map(tenant -> tenant.spenders().leave())
                .toArray(CompletableFuture[]::new));
        // A bank whose loop hangs never keeps its own timeout.
        CompletableFuture.allOf(tenants.values().stream()
                        .map(tenant -> tenant.gateway().handOver(HAND_OVER))
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, HAND_OVER.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        CompletableFuture<Void> drained = http.drain(LAST_ANSWERS.minusNanos(System.nanoTime() - startNanos));
        long leftNanos = LAST_CALLS.toNanos() - (System.nanoTime() - startNanos);
        CompletableFuture.allOf(drained, handsBack)
                .completeOnTimeout(null, leftNanos, TimeUnit.NANOSECONDS)
                .join();
        if (!drained.isDone()) host.closeGateways();
        drained.join();
        host.prepareToStop().join();
    }

    @Override
    public void close() {
        resources.close();
    }
}
