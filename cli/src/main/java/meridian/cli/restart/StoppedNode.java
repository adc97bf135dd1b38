package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Rehearsal;
import meridian.replica.restart.StoppedReplica;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StorageSettings;
import meridian.transport.process.FolderLock;

/// A node's data folder, held while its process is stopped. Closing it starts the node again if it was running.
final class StoppedNode implements AutoCloseable {
    /// The node's own parts run inside the command, whose user wants to hear only of trouble.
    private static final Logger PARTS = Logger.getLogger("meridian.replica");

    private final Cluster cluster;
    private final Entry entry;
    private final boolean wasRunning;
    private final FolderLock lock;
    private final ThreadPlatform platform;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    StoppedNode(Cluster cluster, Entry entry) throws IOException, InterruptedException {
        PARTS.setLevel(Level.WARNING);
        this.cluster = cluster;
        this.entry = entry;
        wasRunning = new Processes(cluster).stop(List.of(entry)) > 0;
        lock = FolderLock.acquire(cluster.dataOf(entry)).upgraded();
        platform = new ThreadPlatform(
                (_, _) -> {},
                FileDisk.at(cluster.dataOf(entry)),
                cause -> failure.completeExceptionally(new CommandFailure(entry + ": " + cause)));
    }

    String name() {
        return entry.name();
    }

    StoppedReplica replica() throws IOException {
        Path opening = NodeSettings.read(cluster.settingsOf(entry)).openingBalances();
        return new StoppedReplica(
                name(),
                platform,
                cluster.genesis(),
                Ed25519.SCHEME,
                () -> Files.exists(opening) ? PublicFiles.openingBalances(opening) : null,
                this::await);
    }

    /// Whether it lacks certified blocks that the planner had.
    boolean isBehind(Plan plan) throws IOException {
        var newest = replica().newestCertificate();
        return (newest == null ? 0 : newest.statement().height())
                < plan.banks().certificate().statement().height();
    }

    EpochChain storedEpochs() throws IOException {
        var store = new BlockStore(platform, StorageSettings.defaults(), _ -> {});
        store.open(EpochChain.of(cluster.genesis(), Ed25519.SCHEME));
        return store.epochs();
    }

    Rehearsal rehearse(List<Handover> handovers) throws IOException {
        Terminal.note("Loading the state of " + name());
        return new Rehearsal(replica(), System.currentTimeMillis(), handovers);
    }

    /// Waits for work on the node's loops, unless they stop first.
    private <T> T await(CompletableFuture<T> work, String what) {
        CompletableFuture.anyOf(work, failure)
                .completeOnTimeout(what, 10, TimeUnit.MINUTES)
                .join();
        if (!work.isDone()) throw new CommandFailure(entry + " did not " + what + " within 10 minutes");
        return work.join();
    }

    @Override
    public void close() throws IOException {
        platform.close();
        lock.close();
        if (wasRunning) new Processes(cluster).start(entry);
    }
}
