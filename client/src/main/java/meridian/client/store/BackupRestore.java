package meridian.client.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Gives a data folder the index of ids of its bank's newest whole backup.
final class BackupRestore {
    private static final System.Logger LOG = System.getLogger(BackupRestore.class.getName());

    private final BackupShelf shelf;
    private final Path data;
    private final Path draft;
    private final Duration patience;
    private final Predicate<Manifest> wanted;

    /// @param patience how long to wait for a store that brings next to nothing
    BackupRestore(BackupShelf shelf, Path data, Duration patience, Predicate<Manifest> wanted) {
        this.wanted = wanted;
        this.shelf = shelf;
        this.data = data;
        this.patience = patience;
        draft = data.resolve("restoring");
    }

    /// Whether the store answers in time, and lists any backup. If not, what an earlier restore has fetched goes.
    boolean findsAny(CompletableFuture<?> unwanted) throws IOException {
        try {
            if (!new BackupDownload(shelf, draft)
                    .watch(shelf::manifests, patience, unwanted)
                    .isEmpty()) return true;
        } catch (ObjectStoreException e) {
            warn(String.valueOf(e.getMessage()));
        }
        Folders.delete(draft);
        return false;
    }

    /// Returns the backup, or null if none can be had and the index is as it was. The caller holds the folder's lock.
    ///
    /// @param unwanted ends it with an exception
    @Nullable
    Manifest run(CompletableFuture<?> unwanted) throws IOException {
        long startNanos = System.nanoTime();
        Manifest manifest = fetchWatched(unwanted).orElse(null);
        if (manifest != null) {
            Backups.install(draft, draft.resolve(RocksStore.INDEX), data);
            LastBackup.in(data).write(manifest);
            LOG.log(
                    Level.INFO,
                    "restored %s ids through height %s into %s in %s ms"
                            .formatted(
                                    manifest.ids().ids(),
                                    manifest.ids().marker().height(),
                                    data,
                                    NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
        }
        Folders.delete(draft);
        return manifest;
    }

    private Optional<Manifest> fetchWatched(CompletableFuture<?> unwanted) throws IOException {
        var download = new BackupDownload(shelf, draft);
        try {
            return download.watch(
                    () -> download.fetchBest(this::newestWithout, _ -> PieceCipher.NONE, new ArrayList<>()),
                    patience,
                    unwanted);
        } catch (ObjectStoreException e) {
            warn(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    private Optional<Manifest> newestWithout(Set<Hash> spoilt) throws ObjectStoreException {
        Optional<Manifest> newest = shelf.bestWhole(spoilt, wanted, Comparator.comparingLong(Manifest::reach));
        if (newest.isEmpty())
            warn("none is whole, signed with this payment key, and as new as the last restart ceremony");
        return newest;
    }

    private void warn(String why) {
        LOG.log(Level.WARNING, "no backup is restored into " + data + ", so its index comes from the ledger: " + why);
    }
}
