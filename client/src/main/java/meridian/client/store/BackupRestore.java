package meridian.client.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import meridian.client.store.BackupShelf.Claim;
import meridian.client.store.Manifest.Piece;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Gives a data folder the index of its bank's newest whole backup. Every byte is checked against a manifest that the
/// bank signed, so a store can withhold a backup or offer an old one, and no more. It resumes after a crash.
final class BackupRestore {
    private static final System.Logger LOG = System.getLogger(BackupRestore.class.getName());
    private static final int FETCHERS = 8;
    private static final int MOST_ATTEMPTS = 4;

    /// The ledger gives ids faster than a store that brings less than this in each span of patience.
    private static final int LEAST_PROGRESS_BYTES = 4 << 20;

    private final BackupShelf shelf;
    private final Path data;
    private final Path draft;
    private final Duration patience;
    private final Predicate<Manifest> wanted;
    private final AtomicLong progressBytes = new AtomicLong();

    /// The files in which an earlier attempt may have left pieces.
    private final Set<String> resumed = ConcurrentHashMap.newKeySet();

    private final ExecutorService threads = Executors.newFixedThreadPool(
            FETCHERS + 1, Thread.ofPlatform().name("restore-", 1).daemon().factory());

    /// @param patience how long to wait for a store that brings next to nothing
    BackupRestore(BackupShelf shelf, Path data, Duration patience, Predicate<Manifest> wanted) {
        this.wanted = wanted;
        this.shelf = shelf;
        this.data = data;
        this.patience = patience;
        draft = data.resolve("restoring");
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
                                    manifest.summary().ids(),
                                    manifest.summary().marker().height(),
                                    data,
                                    NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
        }
        Folders.delete(draft);
        return manifest;
    }

    /// A call to a store may never return, so this thread makes none.
    private Optional<Manifest> fetchWatched(CompletableFuture<?> unwanted) throws IOException {
        Future<Optional<Manifest>> fetching = threads.submit(this::fetchNewest);
        var _ = unwanted.thenRun(() -> fetching.cancel(true));
        try {
            do {
                try {
                    return fetching.get(patience.toNanos(), NANOSECONDS);
                } catch (TimeoutException _) {
                    // Worth waiting for while it moves.
                }
            } while (progressBytes.getAndSet(0) >= LEAST_PROGRESS_BYTES);
            warn("the store is too slow");
        } catch (ExecutionException e) {
            warn(String.valueOf(e.getCause()));
        } catch (InterruptedException | CancellationException e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            throw new IOException("the restore was cut short", e);
        } finally {
            threads.shutdownNow();
        }
        return Optional.empty();
    }

    private Optional<Manifest> fetchNewest() throws ObjectStoreException, IOException, InterruptedException {
        var spoilt = new HashSet<Hash>();
        for (int attempt = 1; attempt <= MOST_ATTEMPTS; attempt++) {
            Manifest manifest = newestWithout(spoilt).orElse(null);
            if (manifest == null) return Optional.empty();
            try {
                Set<Hash> wrong = fetch(manifest);
                if (wrong.isEmpty()) return Optional.of(manifest);
                spoilt.addAll(wrong);
            } catch (ExecutionException e) {
                if (attempt == MOST_ATTEMPTS) throw new IOException(e.getCause());
            }
        }
        throw new IOException("the backups are damaged");
    }

    private Optional<Manifest> newestWithout(Set<Hash> spoilt) throws ObjectStoreException {
        int count = shelf.manifests().size();
        if (count == 0) return Optional.empty();
        Optional<Manifest> newest = shelf.newestWhole(spoilt, wanted);
        if (newest.isEmpty())
            warn("none of " + count
                    + " is whole, signed with this payment key, and as new as the last restart ceremony");
        return newest;
    }

    /// Returns the pieces that came wrong. If there are none, the draft is the backup, and durable.
    private Set<Hash> fetch(Manifest manifest) throws IOException, ExecutionException, InterruptedException {
        Claim claim = shelf.newClaim();
        boolean isClaimed = attempt(() -> claim.publish(manifest));
        if (threads.isShutdown()) throw new InterruptedException("it was given up while the store hung");
        prepareDraft(manifest);
        List<Piece> pieces = manifest.pieces();
        var fetches = new ArrayList<Future<Boolean>>();
        for (Piece piece : pieces) fetches.add(threads.submit(() -> fetch(piece)));
        var wrong = new HashSet<Hash>();
        ExecutionException failure = null;
        // All must have ended before another attempt writes to the same files.
        for (int i = 0; i < pieces.size(); i++) {
            try {
                if (!fetches.get(i).get()) wrong.add(pieces.get(i).hash());
            } catch (ExecutionException e) {
                failure = e;
            }
            isClaimed = isClaimed && attempt(claim::renewIfDue);
        }
        if (failure != null) throw failure;
        if (wrong.isEmpty()) finishDraft(manifest);
        return wrong;
    }

    private boolean fetch(Piece piece) throws IOException, ObjectStoreException {
        try (FileChannel file = FileChannel.open(draft.resolve(piece.file()), READ, WRITE)) {
            boolean isThere = resumed.contains(piece.file())
                    && new FileRange(file, piece.offset(), piece.size()).hash().equals(piece.hash());
            if (isThere) progressBytes.addAndGet(piece.size());
            boolean isRight = isThere
                    || shelf.fetch(piece, (offset, bytes) -> {
                        for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                            file.write(rest, piece.offset() + offset + rest.position());
                        }
                        progressBytes.addAndGet(bytes.length);
                    });
            file.force(false);
            return isRight;
        }
    }

    /// Keeps what an earlier attempt fetched of the same files.
    private void prepareDraft(Manifest manifest) throws IOException {
        SecretFiles.createFolder(draft.resolve(RocksStore.INDEX));
        SecretFiles.createFolder(draft.resolve(RocksStore.EVIDENCE));
        var strays = new HashSet<>(Folders.filesUnder(draft));
        for (Manifest.File file : manifest.files()) {
            Path path = draft.resolve(file.name());
            if (strays.remove(path)) resumed.add(file.name());
            try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
                channel.truncate(file.size());
            }
        }
        for (Path stray : strays) Files.delete(stray);
    }

    private void finishDraft(Manifest manifest) throws IOException {
        for (Manifest.File file : manifest.files()) {
            Files.setLastModifiedTime(draft.resolve(file.name()), FileTime.from(file.modifiedNanos(), NANOSECONDS));
        }
        DurableFiles.sync(draft.resolve(RocksStore.INDEX));
    }

    private interface StoreCall {
        void run() throws ObjectStoreException;
    }

    /// A store that is full or read-only can still be restored from.
    private static boolean attempt(StoreCall write) {
        try {
            write.run();
            return true;
        } catch (ObjectStoreException _) {
            return false;
        }
    }

    private void warn(String why) {
        LOG.log(Level.WARNING, "no backup is restored into " + data + ", so its index comes from the ledger: " + why);
    }
}
