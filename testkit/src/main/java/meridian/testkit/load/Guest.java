package meridian.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import meridian.cli.Progress;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.protocol.roster.Address;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.drive.Load;

/// A load host other than the first. It gets its start from the [Convener], and hands its transcript in there.
final class Guest {
    private static final Duration REDIAL_AFTER = Duration.ofMillis(200);
    private static final int CLOCK_READINGS = 40;

    private final ClusterHttp http;
    private final Entry convener;
    private final String host;

    Guest(Cluster cluster, ClusterHttp http) {
        this.http = http;
        Entry first = cluster.gateways().getFirst();
        String url = "https://" + new Address(first.host(), cluster.file().basePort());
        convener = new Entry("bench on " + first.host(), first.bank(), first.host(), "", "", url, first.token());
        host = cluster.localProcesses().getFirst().host();
    }

    /// Returns once every host is ready.
    Start join(String terms) throws InterruptedException {
        awaitConvener();
        long aheadNanos = convenersLeadNanos();
        Start start = Reader.decode(post(Convener.JOIN, terms.getBytes(UTF_8)), Start::read);
        return start.at(start.nanos() - aheadNanos);
    }

    /// How far its clock is ahead of this host's, by the quickest of some round trips.
    private long convenersLeadNanos() throws InterruptedException {
        long quickest = Long.MAX_VALUE;
        long ahead = 0;
        for (int i = 0; i < CLOCK_READINGS; i++) {
            long asked = System.nanoTime();
            long told = Reader.decode(post(Convener.CLOCK, new byte[0]), Reader::i64);
            long trip = System.nanoTime() - asked;
            if (trip < quickest) ahead = told - (asked + trip / 2);
            quickest = Math.min(quickest, trip);
        }
        return ahead;
    }

    private void awaitConvener() throws InterruptedException {
        Instant deadline = Instant.now().plus(Convener.PATIENCE);
        var progress = new Progress();
        while (true) {
            try {
                post(Convener.CLOCK, new byte[0]);
                return;
            } catch (ClusterHttp.Unanswered notYetListening) {
                if (Instant.now().isAfter(deadline)) throw notYetListening;
                progress.report(() -> "Waiting for " + convener);
                Thread.sleep(REDIAL_AFTER);
            }
        }
    }

    /// Returns the highest height that any host has seen, once the load of all is over.
    long end(long height) throws InterruptedException {
        return Reader.decode(post(Convener.END, new Writer().u64(height).toBytes()), Reader::u64);
    }

    void handIn(Load own) throws InterruptedException {
        post(Convener.TRANSCRIPTS, own.encoded());
    }

    private byte[] post(String path, byte[] body) throws InterruptedException {
        var request = ClusterHttp.request(convener, path + host, Convener.PATIENCE);
        return http.exchange(convener, request.POST(BodyPublishers.ofByteArray(body)));
    }
}
