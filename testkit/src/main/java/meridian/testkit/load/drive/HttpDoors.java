package meridian.testkit.load.drive;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Machine;
import meridian.cli.csv.Spellings;
import meridian.client.Await;
import meridian.transport.io.IoThreads;

/// Doors to the running gateway processes.
public final class HttpDoors implements Doors {
    private final IoThreads threads =
            new IoThreads("load-io", Math.clamp(Machine.current().cores() / 2, 1, 6));
    private final Map<Integer, Door> doors = new TreeMap<>();

    /// Connections open as they are needed, up to `maxConnections` for each of a bank's gateways.
    public HttpDoors(Cluster cluster, List<Entry> banks, Spellings spellings, int maxConnections, Await await)
            throws IOException {
        SslContext tls = HttpConnections.trusting(cluster.certificateFile());
        for (Entry bank : banks) {
            List<HttpGateway> gateways = cluster.gatewaysOf(bank.bank()).stream()
                    .map(gateway -> new HttpGateway(threads, gateway, tls, maxConnections, spellings))
                    .toList();
            doors.put(spellings.bankIndex(bank.bank()), new HttpDoor(gateways, await));
        }
    }

    @Override
    public Map<Integer, Door> byBank() {
        return doors;
    }

    @Override
    public void close() {
        threads.close();
    }
}
