package meridian.client.host;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.client.GatewayState;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.core.GatewayListener;
import meridian.client.core.port.Environment;
import meridian.client.core.port.Heap;
import meridian.client.day.BusinessDays;
import meridian.client.hold.HoldBook;
import meridian.client.store.AutomaticBackups;
import meridian.client.store.BackupOwner;
import meridian.client.store.BackupSeries;
import meridian.client.store.BackupSettings;
import meridian.client.store.BackupStatus;
import meridian.client.store.GatewayName;
import meridian.client.store.MinuteFiles;
import meridian.client.store.RocksResources;
import meridian.client.store.RocksStore;
import meridian.client.store.SealedBackups;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.Message;
import meridian.protocol.port.Network;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;
import meridian.transport.device.DeviceKey;
import meridian.transport.loop.SocketLoop;
import meridian.transport.network.TlsNetwork;
import org.jspecify.annotations.Nullable;

/// A [Gateway] with its loop, its connections and its data folder. A failure stops the gateway, never the process
/// that embeds it.
public final class HostedGateway implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(HostedGateway.class.getName());

    /// How long one list of addresses has to bring a quorum, before the other is tried.
    private static final Duration TURN = Duration.ofSeconds(3);
    private static final Duration HAND_OVER = Duration.ofMillis(1500);

    private final CompletableFuture<Void> opened = new CompletableFuture<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final BackupSettings backupSettings;
    private final AutomaticBackups backups;
    private final RocksStore store;
    private final Path data;
    private final Groups.Place place;
    private final SocketLoop loop;
    private final BiFunction<Signer, Roster, TlsNetwork> connect;
    private final Gateway gateway;
    private final BankStore bankStore;
    private final GatewayName name;

    private final List<Runnable> closers = new ArrayList<>();
    private final Roster given;
    /// The last roster that it has proven in any life, or else the given one.
    private volatile Roster known;
    private volatile Supplier<BackupStatus> otherBackups = () -> new BackupStatus(Duration.ZERO, 0, 0, null);
    private volatile TlsNetwork network;
    private PublicKey gatewayKey;
    private boolean closed;
    private volatile boolean hasClosed;
    private volatile boolean standsBy;
    private @Nullable CompletableFuture<?> leaving;

    HostedGateway(
            GatewayConfig config,
            RocksResources resources,
            Groups groups,
            SignatureScheme scheme,
            Executor signers,
            EvidenceThread evidence,
            Heap heap,
            Consumer<Runnable> ifItFails) {
        closers.add(heap::close);
        tryOutKeys(config);
        var genesis = config.genesis();
        int bank = config.bank();
        data = config.data();
        var owner = BackupOwner.of(genesis.domain(scheme), bank, config.handovers());
        backupSettings = config.backups();
        backups = new AutomaticBackups(backupSettings, data, owner, config.paymentKey());
        store = backups.openStore(resources);
        ifItFails.accept(store::close);
        place = groups.join("gateway-" + bank, this::crashed);
        loop = place.loop();
        ifItFails.accept(loop::close);
        given = config.roster();
        Roster kept = store.roster(genesis);
        // The given one is the same object for all banks of a process.
        known = kept.equals(genesis.roster()) || listsTheSame(kept, given) ? given : kept;
        Roster roster = known;
        connect = (key, current) -> TlsNetwork.forGateway(place.lanes(), genesis.hash(), bank, key, current)
                .yieldingWhile(this::yieldsToWriters);
        gatewayKey = config.gatewayKey().key();
        network = connect.apply(config.gatewayKey(), roster);
        MinuteFiles minutes = evidence.minutesIn(data);
        closers.add(minutes::close);
        ifItFails.accept(minutes::close);
        var environment = new Environment(
                genesis,
                Genesis.LATEST_RULES,
                roster,
                config.handovers(),
                scheme,
                bank,
                config.settings(),
                loop,
                signers,
                new CurrentNetwork(),
                store,
                heap,
                evidence.poolFor(loop),
                minutes,
                new SecureRandom());
        gateway = new Gateway(
                environment, config.paymentKey(), new Events(config.settings().spare()));
        bankStore = new BankStore(gateway, data);
        name = GatewayName.of(backupSettings.gateway(), data, config.settings().spare());
        gateway.start();
        network.start(gateway);
        backups.start(store);
        bankStore.resume();
        if (!known.equals(given)) loop.post(() -> dialInTurn(false));
    }

    private static void tryOutKeys(GatewayConfig config) {
        DeviceKey.tryOut(config.gatewayKey());
        try {
            DeviceKey.tryOut(config.paymentKey());
        } catch (KeyUnavailableException _) {
            // It serves reads, and pays once the device is back.
        }
    }

    public Gateway gateway() {
        return gateway;
    }

    /// For how long its loop has had work without finishing any.
    public Duration still() {
        return loop.still();
    }

    public BackupSettings backupSettings() {
        return backupSettings;
    }

    public Path dataFolder() {
        return data;
    }

    /// Statements and net positions, whose index and temporary files go in its data folder.
    public BusinessDays days(long minHeight, Duration patience) {
        return new BusinessDays(gateway, bankStore.days, data, minHeight, patience);
    }

    /// What became of holds, from an index in its data folder.
    public HoldBook holds() {
        return bankStore.holds;
    }

    /// For messages between banks, which keep their part in it.
    public BankStore bankStore() {
        return bankStore;
    }

    /// For messages between banks, which have the secrets.
    public SealedBackups sealedBackups(BackupSeries series, Supplier<List<Hash>> secrets) {
        return backups.sealed(series, name, secrets);
    }

    /// For its traffic counts, and for why a node cannot be reached.
    public TlsNetwork network() {
        return network;
    }

    /// Completes when it has first become the bank's writer, or has found another that is, and has proven a roster.
    /// One that is set up as a spare waits only for the roster.
    /// It fails if the gateway stops or is closed before that.
    public CompletableFuture<Void> opened() {
        return opened.copy();
    }

    /// Completes with the cause if it stops by itself. Opening it again is safe.
    public CompletableFuture<Throwable> failure() {
        return failure.copy();
    }

    /// How its automatic backups are doing.
    public BackupStatus backupStatus() {
        return backups.status().with(otherBackups.get());
    }

    /// Has [#backupStatus] count these too.
    public void alsoBacksUp(Supplier<BackupStatus> others) {
        otherBackups = others;
    }

    /// Copies its store, while it runs, into a folder that must not exist: see [meridian.client.store.Backups].
    public CompletableFuture<Void> backUp(Path target) {
        return store.backUp(target);
    }

    /// A backup inside its own data folder, in place of the last one, for a caller who may not choose a path. The
    /// rest of its store is [beside that][meridian.client.store.Snapshots#STORE] for some minutes.
    public CompletableFuture<Path> snapshot() {
        return store.snapshot().thenCombine(bankStore.snapshot(), (folder, _) -> folder);
    }

    /// Connects anew with another of the bank's gateway keys, and sends again what was in flight. Nodes refuse a
    /// key that is not in force.
    public synchronized void useGatewayKey(Signer key) {
        if (closed || key.key().equals(gatewayKey)) return;
        DeviceKey.tryOut(key);
        network.close();
        gatewayKey = key.key();
        network = connect.apply(key, known);
        network.start(gateway);
        loop.post(() -> network.update(known));
    }

    /// Has [#close] run this before it gives the data folder up.
    public synchronized void closeFirst(Runnable closer) {
        closers.add(closer);
    }

    /// Begins what [#close] begins with, so that several gateways can do it together.
    synchronized CompletableFuture<?> handOver() {
        if (closed || failure.isDone()) return CompletableFuture.completedFuture(true);
        if (leaving == null)
            leaving = gateway.handOver(HAND_OVER)
                    .completeOnTimeout(gateway.status(), HAND_OVER.toMillis(), TimeUnit.MILLISECONDS);
        return leaving;
    }

    /// [Hands over][Gateway#handOver] first, for a second and a half at most. Whoever still waits then is answered
    /// `pending`. Do not call it from code chained to the gateway's futures.
    @Override
    public synchronized void close() {
        if (closed) return;
        handOver().join();
        closed = true;
        opened.completeExceptionally(new UnavailableException("the gateway was closed"));
        network.close();
        loop.close();
        gateway.stop();
        closers.forEach(Runnable::run);
        bankStore.close();
        backups.close();
        store.close();
        hasClosed = true;
    }

    boolean hasClosed() {
        return hasClosed;
    }

    /// Nothing says which of the two is newer, and the given one may be false, so each is tried until one works.
    private void dialInTurn(boolean isTurnOfGiven) {
        network.update(isTurnOfGiven ? given : known);
        var _ = gateway.confirmRoster(TURN).whenComplete((confirmed, _) -> {
            if (confirmed != null) network.update(confirmed);
            else loop.after(Duration.ofMillis(50), () -> dialInTurn(!isTurnOfGiven));
        });
    }

    /// A kept roster only says whom to dial, so who has a seat does not matter.
    private static boolean listsTheSame(Roster one, Roster other) {
        return one.nodes().equals(other.nodes()) && one.banks().equals(other.banks());
    }

    private boolean yieldsToWriters() {
        return standsBy && gateway.hasNewForms();
    }

    private void crashed(Throwable cause) {
        gateway.stop();
        report(cause);
    }

    private void report(Throwable cause) {
        LOG.log(Level.ERROR, "the gateway of " + known.nameOfBank(gateway.bank()) + " has stopped: " + cause, cause);
        opened.completeExceptionally(cause);
        failure.complete(cause);
    }

    private final class CurrentNetwork implements Network {
        @Override
        public boolean isCrowded() {
            return place.isCrowded();
        }

        @Override
        public void send(Peer to, Message message) {
            network.send(to, message);
        }

        @Override
        public void broadcast(Collection<? extends Peer> to, Message message) {
            network.broadcast(to, message);
        }
    }

    private final class Events implements GatewayListener {
        private boolean hasRole;
        private boolean hasKept;

        Events(boolean isSpare) {
            hasRole = isSpare;
        }

        @Override
        public void stateChanged(GatewayState state) {
            standsBy = state == GatewayState.SPARE || state == GatewayState.SUPERSEDED;
            hasRole |= state == GatewayState.WRITING || standsBy;
            if (hasRole && gateway.hasProvenRoster()) opened.complete(null);
        }

        @Override
        public void rosterChanged(Roster roster) {
            int bank = gateway.bank();
            // The index of a bank that joined later was read from the given roster.
            if (given.hasBank(bank)
                    && roster.hasBank(bank)
                    && !given.nameOfBank(bank).equals(roster.nameOfBank(bank))) {
                crashed(new IllegalStateException("the roster that it was given calls " + roster.nameOfBank(bank) + " "
                        + given.nameOfBank(bank) + "; take " + RosterFile.NAME + " from another bank"));
                return;
            }
            boolean isKept = hasKept && listsTheSame(roster, known);
            hasKept = true;
            known = roster;
            network.update(roster);
            if (hasRole) opened.complete(null);
            if (!isKept) store.keepRoster(roster);
        }

        @Override
        public void paymentKeyChanged(Signer key) {
            backups.signWith(key);
        }

        @Override
        public void failed(Throwable cause) {
            report(cause);
        }
    }
}
