package meridian.replica.follower;

import static java.lang.System.Logger.Level.WARNING;

import java.util.List;
import meridian.protocol.proof.EpochChain;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;

/// How a node leaves a branch that a restart ceremony has abandoned. No part of a running node can take a final block
/// back, so it stops with [#CAUSE], and its process starts it again. If the disk holds such blocks too, it first
/// leaves a [#PENDING] file, on which the process sets them aside. Any thread.
public final class Departure {
    public static final String CAUSE = "following a restart ceremony, which has overruled what this node had executed";

    /// An empty file in the data folder. Its name ends in the epoch that the node knew to be in office.
    public static final String PENDING = "leaving-for-epoch-";

    /// An empty file in the data folder, until the node has made sure that its voting key signed nothing on that
    /// branch.
    public static final String KEY_IN_DOUBT = "key-in-doubt";

    /// An empty file in the data folder, until the voting key has been compared with the restarts since the epoch in
    /// which its name ends.
    public static final String KEY_UNCHECKED = "key-unchecked-since-epoch-";

    /// What is set aside.
    public static final List<String> FOLDERS = List.of(
            "snapshots", "blocks", "backfill", "block-index", "sealed", "sealed-index", "annals", "lineage", "minutes");

    private static final String DONE = "left-for-epoch-";
    private static final System.Logger LOG = System.getLogger(Departure.class.getName());

    private final Platform platform;
    private final BlockStore store;

    Departure(Platform platform, BlockStore store) {
        this.platform = platform;
        this.store = store;
    }

    /// Starts again from the stored blocks.
    void forgetUnstored(EpochChain epochs) {
        store.loop().post(() -> {
            mark(KEY_IN_DOUBT);
            store.learn(epochs);
            platform.stop(CAUSE);
        });
    }

    /// Starts again without them.
    ///
    /// @param inVain runs instead if the node has done so for this very restart, and got the same blocks back
    void abandonStored(EpochChain epochs, Runnable inVain) {
        store.loop().post(() -> {
            long epoch = epochs.epoch();
            while (epoch > 0 && !epochs.wasRestartedSince(epoch - 1)) epoch--;
            if (platform.disk().list().contains(DONE + epoch)) {
                inVain.run();
                return;
            }
            LOG.log(WARNING, "a restart ceremony has voided blocks of this node, so it sets its ledger aside");
            // Once overruled handovers are gone, nothing else would show that their blocks are void.
            mark(KEY_IN_DOUBT);
            mark(PENDING + epoch);
            store.learn(epochs);
            mark(DONE + epoch);
            platform.stop(CAUSE);
        });
    }

    /// Call it on the storage loop, before that stores the restart.
    void noteMissedRestart(long sinceEpoch) {
        mark(KEY_UNCHECKED + sinceEpoch);
    }

    /// The lower of this epoch and any that an earlier life has so noted.
    long uncheckedSince(long epoch) {
        return platform.disk().list().stream()
                .filter(name -> name.matches(KEY_UNCHECKED + "[0-9]{1,18}"))
                .mapToLong(name -> Long.parseLong(name.substring(KEY_UNCHECKED.length())))
                .reduce(epoch, Math::min);
    }

    private void mark(String name) {
        Disk disk = platform.disk();
        disk.open(name).close();
        disk.sync();
    }
}
