package meridian.client.host;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import meridian.client.core.port.Heap;
import meridian.client.store.RocksResources;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.flow.Budget;

/// The threads, connections and caches that the gateways of one process share. Make one, and [#open] each bank's
/// gateway on it.
public final class GatewayHost implements AutoCloseable {
    private static final int SIGNING_THREADS = 3;
    private static final int CLOSED_AT_ONCE = 16;

    private final RocksResources resources = new RocksResources();

    private final Heap.Budgets budgets = Heap.Budgets.of(Runtime.getRuntime().maxMemory());
    private final Groups groups = new Groups();
    private final SharedChecks signatures = new SharedChecks(Ed25519.SCHEME);
    private final EvidenceThread evidence = new EvidenceThread(signatures);
    private final ExecutorService signers = Executors.newFixedThreadPool(
            SIGNING_THREADS, Thread.ofPlatform().name("signer-", 1).daemon().factory());
    private final List<HostedGateway> gateways = new CopyOnWriteArrayList<>();

    /// Closing RocksDB's options under an index that is being opened would crash the process.
    private final ReadWriteLock opening = new ReentrantReadWriteLock();

    /// Starts a gateway. It takes calls at once, and they wait for its opening. If its data folder has no index, this
    /// first restores the bank's newest backup.
    ///
    /// @throws meridian.transport.process.StartupException if its data folder is in use, unusable or someone else's
    public HostedGateway open(GatewayConfig config) {
        var undoing = new ArrayDeque<Runnable>();
        opening.readLock().lock();
        try {
            if (signers.isShutdown()) throw new IllegalStateException("the host is closed");
            var gateway = new HostedGateway(
                    config, resources, groups, signatures, signers, evidence, new Heap(budgets), undoing::push);
            gateways.removeIf(HostedGateway::hasClosed);
            gateways.add(gateway);
            return gateway;
        } catch (RuntimeException e) {
            undoing.forEach(Runnable::run);
            throw e;
        } finally {
            opening.readLock().unlock();
        }
    }

    /// The heap that the gateways' queues take. A server around them charges its requests here too.
    public Budget budget() {
        return budgets.work();
    }

    /// For a process that is about to end without closing its gateways. See [BankStore#beforeAStop].
    public CompletableFuture<Void> prepareToStop() {
        return CompletableFuture.allOf(gateways.stream()
                .filter(gateway -> !gateway.hasClosed())
                .map(gateway -> gateway.bankStore().prepareToStop())
                .toArray(CompletableFuture[]::new));
    }

    /// Closes the gateways that are open, and does not wait for any that is being opened.
    public void closeGateways() {
        try (var closers = Executors.newFixedThreadPool(CLOSED_AT_ONCE)) {
            for (HostedGateway gateway : gateways) {
                var _ = gateway.handOver();
            }
            CompletableFuture.allOf(gateways.stream()
                            .map(gateway -> CompletableFuture.runAsync(gateway::close, closers))
                            .toArray(CompletableFuture[]::new))
                    .join();
        }
    }

    /// Closes every gateway that is still open.
    @Override
    public void close() {
        opening.writeLock().lock();
        try {
            closeGateways();
            signers.close();
            groups.close();
            evidence.close();
            resources.close();
        } finally {
            opening.writeLock().unlock();
        }
    }
}
