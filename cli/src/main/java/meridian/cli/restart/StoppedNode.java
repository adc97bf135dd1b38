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
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.node.NodeSettings;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.evidence.Charge;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.audit.CaseFiles;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.signing.CommittedBlocks;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StorageSettings;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;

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
        lock = FolderLock.acquire(cluster.dataOf(entry));
        platform = new ThreadPlatform(
                (_, _) -> {},
                FileDisk.at(cluster.dataOf(entry)),
                cause -> failure.completeExceptionally(new CommandFailure(entry + ": " + cause)));
    }

    String name() {
        return entry.name();
    }

    /// The highest certificate in its block log.
    @Nullable
    Certificate<Commit> newestCertificate() throws IOException {
        var store = new BlockStore(platform, StorageSettings.defaults(), _ -> {});
        store.open(EpochChain.of(cluster.genesis(), Ed25519.SCHEME));
        return store.holdings().newest();
    }

    /// The members that it holds proofs against, in whichever epoch.
    List<Member> provedCheats() {
        return new CaseFiles(platform.disk())
                .charges().stream().map(Charge::culprit).toList();
    }

    List<Block> committedAbove(long height) {
        return CommittedBlocks.above(height, platform, Ed25519.SCHEME);
    }

    /// Destroys the voting key, so that the node never again signs in the old epoch, and returns the next one.
    PublicKey replaceVotingKey() {
        return SigningRecord.create(platform.disk(), Ed25519.SCHEME, platform.random());
    }

    /// The node's own pipeline, with no network. It is not started.
    Follower newFollower() throws IOException {
        Path opening = NodeSettings.read(cluster.settingsOf(entry)).openingBalances();
        return new Follower(
                platform,
                cluster.genesis(),
                Ed25519.SCHEME,
                entry.name(),
                FollowerSettings.defaults(),
                () -> Files.exists(opening) ? PublicFiles.read(opening, OpeningBalances::fromBytes) : null);
    }

    /// Waits for work on the node's loops, unless they stop first.
    <T> T await(CompletableFuture<T> work, String what) {
        CompletableFuture.anyOf(work, failure)
                .completeOnTimeout(what, 10, TimeUnit.MINUTES)
                .join();
        if (!work.isDone()) throw new CommandFailure(entry + " did not " + what + " within 10 minutes");
        return work.join();
    }

    /// Waits until the execution loop has run all that was posted to it.
    void awaitExecution() {
        await(CompletableFuture.supplyAsync(() -> true, platform.loop("execution")::post), "execute");
    }

    @Override
    public void close() throws IOException {
        platform.close();
        lock.close();
        if (wasRunning) new Processes(cluster).start(entry);
    }
}
