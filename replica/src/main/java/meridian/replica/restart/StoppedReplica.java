package meridian.replica.restart;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.evidence.Charge;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.replica.audit.CaseFiles;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.port.Platform;
import meridian.replica.signing.BackedBlocks;
import meridian.replica.signing.DecidedBlocks;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.Anchors;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StorageSettings;
import org.jspecify.annotations.Nullable;

/// What a restart ceremony does to the data of a node that is not running.
///
/// @param platform on that node's folder, with no network
/// @param opening gives the genesis balances, or null if the node lacks them
public record StoppedReplica(
        String name,
        Platform platform,
        Genesis genesis,
        SignatureScheme scheme,
        Supplier<@Nullable OpeningBalances> opening,
        Waiter waiter) {
    private static final int UNBROKEN_DEPTH = 256;

    /// Waits for work on the platform's loops, and throws if they stop or take too long.
    public interface Waiter {
        <T> T await(CompletableFuture<T> work, String what);
    }

    /// The highest certificate in its block log.
    public @Nullable Certificate<Commit> newestCertificate() {
        return openBlocks().holdings().newest();
    }

    /// What shows where its branch parts from another, once that is set aside: each of its newest certificates, and
    /// ever fewer below. Those that end its last epochs are among them, since the other branch may lack the
    /// committees that followed.
    public Rivals asAbandoned() {
        BlockStore store = openBlocks();
        var held = new LinkedHashSet<Certificate<Commit>>();
        for (long depth = 0; depth < store.newestHeight(); depth += depth < UNBROKEN_DEPTH ? 1 : depth / 16)
            Anchors.newest(store.log(), store.newestHeight() - depth).ifPresent(held::add);
        store.epochs()
                .handoversFrom(store.epochs().epoch() - EpochChain.PAGE)
                .forEach(end -> held.add(end.certificate()));
        return Rivals.ofAbandoned(held.stream().map(ResultCertificate::of).toList());
    }

    public Rivals provedForks() {
        return Rivals.ofForks(new CaseFiles(platform.disk()).forks());
    }

    void restoreHandovers(List<Handover> offered) {
        new LostHandovers(openBlocks(), offered).restore();
    }

    private BlockStore openBlocks() {
        var store = new BlockStore(platform, StorageSettings.defaults(), _ -> {});
        store.open(EpochChain.of(genesis, scheme));
        return store;
    }

    /// The blocks above that certificate that it had accepted as final. They go with its voting key.
    public List<Block> tailAbove(@Nullable Certificate<Commit> newest) {
        return DecidedBlocks.above(heightOf(newest), platform, scheme);
    }

    /// What it can prove above that certificate. That goes with its voting key too.
    BackedBlocks backedAbove(@Nullable Certificate<Commit> newest) {
        return BackedBlocks.above(heightOf(newest), platform, scheme);
    }

    private static long heightOf(@Nullable Certificate<Commit> certificate) {
        return certificate == null ? 0 : certificate.statement().height();
    }

    /// Null unless its signing record is whole.
    public @Nullable PublicKey votingKey() {
        return DecidedBlocks.keyOf(platform, scheme);
    }

    /// Destroys the voting key, so that the node never again signs in the old epoch, and returns the next one.
    public PublicKey replaceVotingKey() {
        return SigningRecord.replace(platform, scheme);
    }

    /// The members that it holds proofs against, in whichever epoch.
    List<Member> provedCheats() {
        return new CaseFiles(platform.disk())
                .charges().stream().map(Charge::culprit).toList();
    }

    /// The node's own pipeline. It is not started.
    Follower newFollower() {
        return new Follower(platform, genesis, scheme, name, FollowerSettings.defaults(), opening);
    }

    /// Waits until the execution loop has run all that was posted to it.
    void awaitExecution() {
        var reached = new CompletableFuture<Boolean>();
        platform.loop("execution").post(() -> reached.complete(true));
        waiter.await(reached, "execute");
    }
}
