package meridian.testkit.load.drive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.client.Await;
import meridian.client.ClientSettings;
import meridian.client.core.Gateway;
import meridian.gateway.GatewayProcess;
import meridian.gateway.GatewaySettings;
import org.jspecify.annotations.Nullable;

/// Runs this host's gateways in this JVM for a while.
///
/// Only one gateway of a bank writes at a time, and a second one would first have to index the bank's whole history.
/// So this stops the gateway processes and runs the same gateways on the same data, with their HTTP servers for any
/// other callers, and starts the processes again at the end, also after Ctrl-C.
public final class SdkDoors implements Doors {
    private final Cluster cluster;
    private final Await await;
    private final Processes processes;
    private final List<Entry> toRestart = new ArrayList<>();
    private final List<GatewayProcess> hosted = new ArrayList<>();
    private final Map<Integer, Door> doors = new TreeMap<>();

    private SdkDoors(Cluster cluster, Await await) {
        this.await = await;
        this.cluster = cluster;
        this.processes = new Processes(cluster);
    }

    /// Returns once every bank can write.
    ///
    /// @param absentBank gets no gateway meanwhile
    public static SdkDoors open(Cluster cluster, int maxBatchOperations, Await await, @Nullable String absentBank)
            throws IOException, InterruptedException {
        Logger.getLogger("").setLevel(Level.SEVERE);
        var doors = new SdkDoors(cluster, await);
        Runtime.getRuntime().addShutdownHook(new Thread(doors::closeAtExit));
        try {
            int limit = Math.min(maxBatchOperations, ClientSettings.DEFAULT.maxBatchOperations());
            List<Entry> serving = doors.takeOver(ClientSettings.DEFAULT.withMaxBatchOperations(limit), absentBank);
            new Startup(cluster).awaitServing(serving);
            return doors;
        } catch (IOException | RuntimeException e) {
            doors.close();
            throw e;
        }
    }

    private synchronized List<Entry> takeOver(ClientSettings tuning, @Nullable String absentBank)
            throws IOException, InterruptedException {
        List<Entry> gateways = cluster.localGatewayProcesses();
        gateways.stream().filter(gateway -> processes.find(gateway).isPresent()).forEach(toRestart::add);
        processes.stop(toRestart);
        var serving = new ArrayList<Entry>();
        for (Entry entry : gateways) {
            GatewaySettings all = GatewaySettings.read(cluster.settingsOf(entry));
            var banks = all.banks().stream()
                    .filter(bank -> !bank.bank().equals(absentBank))
                    .toList();
            if (banks.isEmpty()) continue;
            host(entry, GatewayProcess.start(all.withBanks(banks), all.data(), tuning));
            serving.add(entry);
        }
        if (serving.isEmpty()) throw new CommandFailure("this host needs a bank other than " + absentBank);
        return serving;
    }

    private void host(Entry entry, GatewayProcess process) {
        hosted.add(process);
        var _ = process.failure().thenAccept(cause -> Terminal.note(entry + " stopped: " + Causes.describe(cause)));
        for (String bank : process.banks()) {
            Gateway gateway = process.gateway(bank);
            if (!cluster.gatewayOf(bank).orElseThrow().name().equals(entry.name())) continue;
            doors.put(gateway.bank(), new SdkDoor(gateway, await));
        }
    }

    @Override
    public Map<Integer, Door> byBank() {
        return doors;
    }

    @Override
    public synchronized void close() throws IOException {
        hosted.forEach(GatewayProcess::close);
        hosted.clear();
        try {
            if (!toRestart.isEmpty() && !processes.areNodesTakenDown()) new Startup(cluster).startListening(toRestart);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while starting the gateways again");
        } finally {
            toRestart.clear();
        }
    }

    private void closeAtExit() {
        try {
            close();
        } catch (IOException | RuntimeException e) {
            Terminal.note("meridian: the gateways are stopped, and 'meridian up' starts them: " + Causes.describe(e));
        }
    }
}
