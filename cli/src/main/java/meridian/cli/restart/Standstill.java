package meridian.cli.restart;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.cluster.Processes;
import meridian.cli.consortium.OwnNodes;

/// A guard against beginning the ceremony by mistake.
record Standstill(Cluster cluster) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(200);

    /// A process that was behind when the ledger stopped still takes in its last blocks.
    private static final Duration CATCHING_UP = Duration.ofSeconds(6);

    /// Refuses unless each process that runs here can be asked, and none sees the ledger advance.
    void require() throws IOException, InterruptedException {
        requireAnswers();
        if (!seesProgress()) return;
        Thread.sleep(CATCHING_UP);
        if (seesProgress())
            throw new CommandFailure("the ledger is still advancing, so it needs no restart; see 'meridian status'");
    }

    private boolean seesProgress() throws IOException, InterruptedException {
        long seen = Withdrawal.heightAt(cluster, cluster.gatewayProcesses());
        try (var nodes = new OwnNodes(cluster)) {
            return nodes.seeProgress() || hasPassed(seen);
        }
    }

    /// The bank's nodes may be down or cut off while its gateways pay through the others.
    private boolean hasPassed(long seen) throws IOException, InterruptedException {
        if (seen == 0) return false;
        Thread.sleep(TIMEOUT);
        return Withdrawal.heightAt(cluster, cluster.gatewayProcesses()) > seen;
    }

    /// One that has just been started has time to listen.
    private void requireAnswers() throws IOException, InterruptedException {
        var processes = new Processes(cluster);
        List<Entry> silent = cluster.localProcesses();
        try (var http = new ClusterHttp(cluster)) {
            for (long start = System.nanoTime(); ; Thread.sleep(POLL)) {
                silent = silent.stream()
                        .filter(process -> processes.find(process).isPresent() && !answers(http, process))
                        .toList();
                if (silent.isEmpty()) return;
                if (System.nanoTime() - start < PATIENCE.toNanos()) continue;
                throw new CommandFailure(silent.getFirst() + " runs and cannot be asked whether the ledger advances:"
                        + " restart it, or if it hangs, stop it with 'meridian down'");
            }
        }
    }

    private static boolean answers(ClusterHttp http, Entry process) {
        return http.probe(process, process.kind() == ProcessKind.GATEWAY ? "/v1/status" : "/v1/membership", TIMEOUT)
                .join()
                .filter(answer -> answer.statusCode() != 401 && answer.statusCode() != 403)
                .isPresent();
    }
}
