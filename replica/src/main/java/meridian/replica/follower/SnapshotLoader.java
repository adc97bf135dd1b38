package meridian.replica.follower;

import static java.lang.System.Logger.Level.WARNING;
import static meridian.protocol.wire.MalformedException.require;

import java.util.function.Consumer;
import meridian.protocol.proof.Anchor;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.port.Platform;
import meridian.replica.storage.SnapshotFile;
import meridian.replica.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/// Turns the newest snapshot that passes its checks into a ledger, on the snapshot loop. It works in short steps, so a
/// state transfer can run meanwhile, and starts over if that brings a newer snapshot.
final class SnapshotLoader {
    private static final System.Logger LOG = System.getLogger(SnapshotLoader.class.getName());
    private static final int CHUNKS_AT_ONCE = 64;

    /// A state from which to replay the stored blocks.
    ///
    /// @param anchor the snapshot's; missing at the genesis
    record Base(
            Ledger ledger, long height, long work, @Nullable Anchor anchor) {}

    private record Load(SnapshotFile file, Manifest manifest, StateAssembler assembler) {
        boolean accept(int index) {
            return assembler.has(index)
                    || file.chunk(index)
                            .filter(bytes -> assembler.accept(index, bytes))
                            .isPresent();
        }
    }

    private final Platform platform;
    private final Follower follower;
    private final SnapshotStore store;
    private final Consumer<Base> loaded;
    private final Runnable noSnapshot;

    SnapshotLoader(Platform platform, Follower follower, Consumer<Base> loaded, Runnable noSnapshot) {
        this.platform = platform;
        this.follower = follower;
        this.store = follower.snapshots();
        this.loaded = loaded;
        this.noSnapshot = noSnapshot;
    }

    /// Any thread.
    ///
    /// @param assembled what a state transfer has put together of its snapshot, if anything
    void begin(@Nullable StateAssembler assembled) {
        store.loop()
                .post(() ->
                        store.newest().ifPresentOrElse(file -> step(file, () -> open(file, assembled)), noSnapshot));
    }

    private void step(SnapshotFile file, Runnable work) {
        if (store.newest().filter(file::equals).isEmpty()) {
            begin(null);
            return;
        }
        try {
            work.run();
        } catch (MalformedException e) {
            LOG.log(WARNING, "dropping the snapshot of height {0,number,#}: {1}", file.height(), e.getMessage());
            store.discard(file.height());
            begin(null);
        }
    }

    private void open(SnapshotFile file, @Nullable StateAssembler assembled) {
        follower.verify(file.manifest().anchor());
        Manifest manifest = follower.manifestIn(file.manifest());
        var assembler =
                assembled != null && assembled.height() == file.height() ? assembled : new StateAssembler(manifest);
        loadFrom(new Load(file, manifest, assembler), 0);
    }

    private void loadFrom(Load load, int first) {
        Manifest manifest = load.manifest();
        int count = Math.min(CHUNKS_AT_ONCE, manifest.chunkCount() - first);
        if (count == 0) {
            Ledger ledger = load.assembler().finish(Parallel.of(platform));
            loaded.accept(new Base(
                    ledger,
                    manifest.height(),
                    Work.of(manifest),
                    load.file().manifest().anchor()));
            return;
        }
        var accepted = new boolean[count];
        platform.parallel(count, i -> accepted[i] = load.accept(first + i));
        for (boolean isRight : accepted) require(isRight, "a chunk is missing or damaged");
        store.loop().post(() -> step(load.file(), () -> loadFrom(load, first + count)));
    }
}
