package meridian.client.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.client.store.RocksResources;
import meridian.protocol.crypto.Ed25519;

/// The threads, connections and caches that the gateways of one process share. Make one, and [#open] each bank's
/// gateway on it.
public final class GatewayHost implements AutoCloseable {
    private static final int SIGNING_THREADS = 3;

    private final RocksResources resources = new RocksResources();
    private final Groups groups = new Groups();
    private final SharedChecks signatures = new SharedChecks(Ed25519.SCHEME);
    private final ExecutorService signers = Executors.newFixedThreadPool(
            SIGNING_THREADS, Thread.ofPlatform().name("signer-", 1).daemon().factory());
    private final List<HostedGateway> gateways = new ArrayList<>();

    /// Starts a gateway. It takes calls at once, and they wait for its opening. If its data folder has no index, this
    /// first restores the bank's newest backup.
    ///
    /// @throws meridian.transport.process.StartupException if its data folder is in use, unusable or someone else's
    public HostedGateway open(GatewayConfig config) {
        var gateway = new HostedGateway(config, resources, groups, signatures, signers);
        synchronized (gateways) {
            gateways.add(gateway);
        }
        return gateway;
    }

    /// Closes every gateway that is still open.
    @Override
    public void close() {
        synchronized (gateways) {
            for (HostedGateway gateway : gateways) {
                var _ = gateway.handOver();
            }
            gateways.forEach(HostedGateway::close);
        }
        signers.close();
        groups.close();
        resources.close();
    }
}
