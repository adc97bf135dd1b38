package meridian.replica.follower;

import static java.lang.System.Logger.Level.INFO;

import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.SnapshotLoader.Base;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.port.Platform;
import meridian.replica.storage.Anchors;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Rebuilds the state from this node's disk: the newest snapshot that passes its checks, or else the genesis, and then
/// the stored blocks up to the first that is missing or damaged. Catching up fetches the rest.
///
/// The snapshot loop loads the ledger and hands it to the execution loop, which replays one page of blocks while the
/// storage loop reads the next.
final class Recovery {
    private static final System.Logger LOG = System.getLogger(Recovery.class.getName());

    private final Platform platform;
    private final Follower follower;
    private final Pipeline pipeline;
    private final Supplier<@Nullable Ledger> atGenesis;
    /// What is being replayed. Belongs to the execution loop.
    private @Nullable Base current;

    Recovery(Platform platform, Follower follower, Pipeline pipeline, Supplier<@Nullable Ledger> atGenesis) {
        this.platform = platform;
        this.follower = follower;
        this.pipeline = pipeline;
        this.atGenesis = atGenesis;
    }

    /// Any thread.
    void begin(@Nullable StateAssembler assembled) {
        new SnapshotLoader(
                        platform,
                        follower,
                        base -> follower.execute(() -> replayFrom(base)),
                        () -> follower.execute(this::beginAtGenesis))
                .begin(assembled);
    }

    /// Gives up the replay under way, so that its state can be freed. On the execution loop.
    void cancel() {
        current = null;
    }

    /// Whether a replay is under way and still short of this height. On the execution loop.
    boolean isReplayingBelow(long height) {
        return current != null && current.ledger().height() < height;
    }

    private void replayFrom(Base base) {
        LOG.log(INFO, "loaded the state of height {0,number,#}", base.height());
        current = base;
        readPage(base, base.height() + 1);
    }

    /// This takes seconds, so it keeps off the snapshot loop, where a state transfer may be under way.
    private void beginAtGenesis() {
        try {
            Ledger ledger = atGenesis.get();
            if (ledger == null) pipeline.awaitTransfer();
            else replayFrom(new Base(ledger, 0, 0, null));
        } catch (MalformedException e) {
            platform.stop("the ledger cannot be opened: " + e.getMessage());
        }
    }

    /// A state is of use only with the handovers that lead to its committee.
    private boolean isFollowable(Commit commit) {
        EpochChain epochs = follower.epochs();
        return commit.endsEpoch() ? commit.epoch() < epochs.epoch() : commit.epoch() <= epochs.epoch();
    }

    private void readPage(Base base, long first) {
        follower.withChain(first, chain -> {
            List<byte[]> records = chain.blocks()
                    .read(first, Long.MAX_VALUE, follower.settings().replyBytes());
            List<StoredBlock> page = StoredBlock.decodeAll(records, platform).stream()
                    .takeWhile(block -> isFollowable(block.commit()))
                    .toList();
            if (page.isEmpty()) finish(base, chain, first - 1);
            else follower.execute(() -> replay(base, page));
        });
    }

    private void replay(Base base, List<StoredBlock> page) {
        if (!base.equals(current)) return;
        readPage(base, page.getLast().height() + 1);
        Ledger ledger = base.ledger();
        for (StoredBlock stored : page) {
            boolean agrees = Pipeline.isNext(ledger, stored.block())
                    && ledger.replay(stored.block(), stored.commit()).commit().equals(stored.commit());
            if (!agrees) {
                cancel();
                pipeline.diverge(new Divergence(stored.height(), stored.certificate(), null));
                return;
            }
        }
    }

    /// A power loss may have kept blocks without the certificate that followed them. Those do not count as durable,
    /// since this node could not prove them to a peer.
    private void finish(Base base, ChainView chain, long height) {
        Anchor anchor =
                height == base.height() ? base.anchor() : chain.anchor(height).orElse(null);
        long provenHeight = Anchors.newest(chain.blocks(), height)
                .map(certificate -> certificate.statement().height())
                .orElse(0L);
        follower.execute(() -> {
            Ledger ledger = base.ledger();
            if (!base.equals(current)) return;
            cancel();
            if (!ledger.checkStateRoot()) {
                pipeline.diverge(new Divergence(height, anchor == null ? null : anchor.certificate(), null));
                return;
            }
            long handoverHeight = ledger.roster().committee().firstHeight() - 1;
            long durableHeight = Math.max(Math.max(base.height(), handoverHeight), provenHeight);
            pipeline.restore(ledger, base.work(), anchor, durableHeight);
        });
    }
}
