package meridian.testkit.load.drive;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Machine;
import meridian.cli.csv.Spellings;
import meridian.client.Await;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Traffic;
import meridian.transport.io.IoThreads;

/// Doors to the running gateway processes.
public final class HttpDoors implements Doors {
    private static final int AUDITS_AT_ONCE = 16;

    private final IoThreads threads =
            new IoThreads("load-io", Math.clamp(Machine.current().cores() / 2, 1, 6));
    private final Map<Integer, Door> doors = new TreeMap<>();
    private final List<Payee> payees = new ArrayList<>();

    /// Connections open as they are needed, up to `maxConnections` for each of a bank's gateways.
    ///
    /// @param byMessage whether each transfer is a pacs.008, which the payee's bank must accept
    public HttpDoors(
            Cluster cluster, List<Entry> banks, Spellings spellings, int maxConnections, Await await, boolean byMessage)
            throws IOException {
        Optional<Path> certificate = cluster.certificateFile();
        SslContext tls = certificate.isEmpty()
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(certificate.get().toFile())
                        .build();
        for (Entry bank : banks) {
            Supplier<List<HttpGateway>> gateways = () -> cluster.gatewaysOf(bank.bank()).stream()
                    .map(gateway -> new HttpGateway(threads, gateway, tls, maxConnections, spellings, byMessage))
                    .toList();
            doors.put(spellings.bankIndex(bank.bank()), new HttpDoor(gateways.get(), await));
            if (byMessage) payees.add(new Payee(spellings.bankIndex(bank.bank()), gateways.get(), spellings));
        }
        payees.forEach(Payee::start);
    }

    @Override
    public List<String> wrongAtPayees(Traffic traffic, AnswerLog answers, long startHeight) {
        Payee.Debits debits = Payee.debitsIn(answers, traffic);
        return payees.stream()
                .gather(Gatherers.mapConcurrent(AUDITS_AT_ONCE, payee -> payee.audit(traffic, debits, startHeight)))
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public Map<Integer, Door> byBank() {
        return doors;
    }

    @Override
    public void close() {
        payees.forEach(Payee::stop);
        threads.close();
    }
}
