package meridian.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.node.NodeSettings;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.Anchor;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.OneHistory;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Checks a backup by starting a node's own pipeline on it, with no network. That checks the snapshot against its
/// certificate and replays the later blocks up to the last certificate. Every block in it, with its outcomes, must
/// follow from a certificate too, or is named as [unproven][UnprovenBlocks].
final class BackupCheck {
    private static final int PAGE_BYTES = 8 << 20;
    /// Held here because the logging framework forgets the level of a logger that nobody holds.
    private static final Logger PIPELINE = Logger.getLogger("meridian.replica");

    /// @param unproven the blocks that no certificate in the backup vouches for
    record Found(String contents, List<HeightRange> unproven) {}

    private final Backup backup;
    private final CompletableFuture<Found> summary = new CompletableFuture<>();
    private final List<HeightRange> unproven = new ArrayList<>();

    private BackupCheck(Backup backup) {
        this.backup = backup;
    }

    /// Says what a sound backup holds, and fails with the first fault otherwise.
    static Found run(Backup backup, Genesis genesis, NodeSettings settings) throws IOException {
        PIPELINE.setLevel(Level.WARNING);
        var check = new BackupCheck(backup);
        try (var files = new UnchangedFolder(backup.folder(), backup.files());
                var platform = new ThreadPlatform((_, _) -> {}, files.disk(), check::fail)) {
            check.start(new Follower(
                    platform,
                    genesis,
                    Ed25519.SCHEME,
                    settings.name(),
                    FollowerSettings.defaults(),
                    () -> check.openingIn(settings.openingBalances())));
            Found found = check.summary.join();
            for (HeightRange range : found.unproven())
                Terminal.note("No certificate in it covers blocks " + range.first() + " to " + range.last()
                        + ", so a restore leaves them out");
            return found;
        } catch (CompletionException e) {
            throw e.getCause() instanceof CommandFailure failure ? failure : e;
        }
    }

    /// Only a backup with no sound snapshot needs them.
    private @Nullable OpeningBalances openingIn(Path file) {
        try {
            return OpeningBalances.read(() -> Files.newInputStream(file));
        } catch (IOException e) {
            fail("it has no sound snapshot, and the opening balances cannot be read: " + e);
            return null;
        }
    }

    private void start(Follower follower) {
        follower.listen(new FollowerListener() {
            @Override
            public void restored(Restored state) {
                follower.withBlocks(store -> {
                    try {
                        String found = examine(follower, store, state.commit());
                        List<HeightRange> ranges = store.holdings().ranges();
                        follower.archive().loop().post(() -> {
                            ranges.forEach(range -> prove(follower, range));
                            summary.complete(new Found(found, List.copyOf(unproven)));
                        });
                    } catch (MalformedException e) {
                        fail(String.valueOf(e.getMessage()));
                    }
                });
            }

            @Override
            public void diverged(Divergence divergence) {
                fail("its blocks do not lead to their results, at or before height " + divergence.height());
            }
        });
        follower.start();
    }

    private String examine(Follower follower, BlockStore store, Commit reached) {
        MalformedException.require(!follower.snapshots().hasMetDamage(), "its snapshot is damaged");
        readEveryBlock(store, store.log().ranges());
        follower.archive().checkLocalSegments();
        store.publish();
        List<HeightRange> ranges = store.holdings().ranges();
        MalformedException.require(store.holdings().damageCount() == 0, "some of its blocks are damaged");
        MalformedException.require(
                ranges.isEmpty() || ranges.getLast().last() <= reached.height(),
                "block " + (reached.height() + 1) + " or its handover is missing or damaged");
        Certificate<Commit> newest = store.holdings().newest();
        if (newest != null) follower.epochs().verify(newest);
        String held = ranges.stream()
                .map(range -> range.first() + " to " + range.last())
                .collect(Collectors.joining(", "));
        String found = "the state at height %s, with the root %s, and blocks %s"
                .formatted(reached.height(), reached.stateRoot(), held.isEmpty() ? "none" : held);
        MalformedException.require(
                backup.contents() == null || backup.contents().equals(found),
                "it held " + backup.contents() + ", and now holds " + found);
        return found;
    }

    /// Blocks that are only in an object store are not here to be read.
    private void prove(Follower follower, HeightRange range) {
        var progress = new Progress();
        var history = new OneHistory();
        Commit last = null;
        Commit certified = null;
        long first = range.first();
        long height = first;
        try {
            for (; height <= range.last(); height++) {
                StoredBlock block = follower.archive().chain().block(height).orElse(null);
                if (block == null) {
                    history = new OneHistory();
                } else {
                    progress.report(() -> "Proving block " + block.height());
                    history.add(block.withProvenResults());
                    if (last == null) first = height;
                    last = block.commit();
                    if (block.certificate() != null) certified = last;
                }
                if (last != null && (block == null || height == range.last())) {
                    proveStretch(follower, first, certified, last);
                    last = certified = null;
                }
            }
        } catch (MalformedException e) {
            fail("at height " + height + ", " + e.getMessage());
        }
    }

    /// @param certified the last of these blocks that has a certificate of its own
    private void proveStretch(Follower follower, long first, @Nullable Commit certified, Commit last) {
        if (isCertified(follower, last)) return;
        var tail = new HeightRange(certified == null ? first : certified.height() + 1, last.height());
        MalformedException.require(
                (certified == null || isCertified(follower, certified))
                        && tail.without(follower.blocks().log().ranges()).isEmpty(),
                "no certificate in it vouches for these blocks");
        unproven.add(tail);
    }

    private static boolean isCertified(Follower follower, Commit result) {
        Optional<Anchor> anchor = follower.archive()
                .chain()
                .anchor(result.height())
                .filter(found -> found.isLinked() && found.commit().equals(result));
        anchor.ifPresent(found -> follower.epochs().verify(found.certificate()));
        return anchor.isPresent();
    }

    private static void readEveryBlock(BlockStore store, List<HeightRange> ranges) {
        var progress = new Progress();
        for (HeightRange range : ranges) {
            for (long next = range.first(); next <= range.last() && store.log().damageCount() == 0; ) {
                long height = next;
                progress.report(() -> "Checking block " + height);
                next += store.log().read(next, range.last(), PAGE_BYTES).size();
            }
        }
    }

    private void fail(String cause) {
        summary.completeExceptionally(new CommandFailure("the backup " + backup.folder() + " is not sound: " + cause));
    }
}
