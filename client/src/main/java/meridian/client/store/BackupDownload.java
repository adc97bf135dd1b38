package meridian.client.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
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
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import meridian.client.store.BackupShelf.Claim;
import meridian.client.store.Manifest.Piece;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Fetches backups into a folder. Every byte is checked against a manifest that the bank has vouched for, so a store
/// can
/// withhold a backup or offer an old one, and no more. It resumes after a crash.
final class BackupDownload {
    private static final int FETCHERS = 8;
    private static final int MOST_ATTEMPTS = 4;
    private static final long LOOK_NANOS = 50_000_000;

    /// The ledger is faster than a store that brings less than this in each span of patience.
    private static final int LEAST_PROGRESS_BYTES = 4 << 20;

    /// Picks the backup to fetch.
    @FunctionalInterface
    interface Choice {
        Optional<Manifest> without(Set<Hash> spoilt) throws ObjectStoreException;
    }

    private final BackupShelf shelf;
    private final Path draft;
    private final AtomicLong fetchedBytes = new AtomicLong();

    /// The files in which an earlier attempt may have left pieces.
    private final Set<String> resumed = ConcurrentHashMap.newKeySet();

    private final ExecutorService threads = Executors.newFixedThreadPool(
            FETCHERS + 1, Thread.ofPlatform().name("restore-", 1).daemon().factory());

    BackupDownload(BackupShelf shelf, Path draft) {
        this.shelf = shelf;
        this.draft = draft;
    }

    long fetchedBytes() {
        return fetchedBytes.get();
    }

    /// Runs all the work of this download. A call to a store may never return, so this thread makes none.
    ///
    /// @param patience how long to wait for a store that brings next to nothing
    /// @param unwanted ends it with an [IOException]
    /// @throws ObjectStoreException if the work fails, or is too slow
    <T> T watch(Callable<T> work, Duration patience, CompletableFuture<?> unwanted)
            throws IOException, ObjectStoreException {
        Future<T> fetching = threads.submit(work);
        try {
            long beforeBytes = 0;
            for (long sinceNanos = System.nanoTime(); !unwanted.isDone(); ) {
                try {
                    return fetching.get(Math.min(patience.toNanos(), LOOK_NANOS), NANOSECONDS);
                } catch (TimeoutException _) {
                    if (System.nanoTime() - sinceNanos < patience.toNanos()) continue;
                }
                if (fetchedBytes() - beforeBytes < LEAST_PROGRESS_BYTES)
                    throw new ObjectStoreException("the store is too slow");
                beforeBytes = fetchedBytes();
                sinceNanos = System.nanoTime();
            }
        } catch (ExecutionException e) {
            throw new ObjectStoreException(String.valueOf(e.getCause()), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            threads.shutdownNow();
        }
        throw new IOException("the restore was cut short");
    }

    /// Goes on to another backup if one comes wrong.
    ///
    /// @param claims is given those that it has published
    Optional<Manifest> fetchBest(Choice choice, Function<Manifest, PieceCipher> ciphers, List<Claim> claims)
            throws ObjectStoreException, IOException, InterruptedException {
        var spoilt = new HashSet<Hash>();
        for (int attempt = 1; attempt <= MOST_ATTEMPTS; attempt++) {
            Manifest manifest = choice.without(spoilt).orElse(null);
            if (manifest == null) return Optional.empty();
            try {
                claims.add(shelf.newClaim());
                Set<Hash> wrong = fetch(manifest, ciphers.apply(manifest), claims.getLast());
                if (wrong.isEmpty()) return Optional.of(manifest);
                spoilt.addAll(wrong);
            } catch (ExecutionException e) {
                if (attempt == MOST_ATTEMPTS) throw new IOException(e.getCause());
            }
        }
        throw new IOException("the backups are damaged");
    }

    /// Returns the pieces that came wrong. If there are none, the draft is the backup, and durable.
    ///
    /// @param claim keeps the pieces in the store meanwhile. It is null for a backup that takes only a moment
    Set<Hash> fetch(Manifest manifest, PieceCipher cipher, @Nullable Claim claim)
            throws IOException, ExecutionException, InterruptedException {
        boolean isClaimed = claim != null && attempt(() -> claim.publish(manifest));
        if (threads.isShutdown()) throw new InterruptedException("it was given up while the store hung");
        prepareDraft(manifest);
        List<Piece> pieces = manifest.pieces();
        var fetches = new ArrayList<Future<Boolean>>();
        for (Piece piece : pieces) fetches.add(threads.submit(() -> fetch(piece, cipher)));
        var wrong = new HashSet<Hash>();
        ExecutionException failure = null;
        // All must have ended before another attempt writes to the same files.
        for (int i = 0; i < pieces.size(); i++) {
            try {
                if (!fetches.get(i).get()) wrong.add(pieces.get(i).hash());
            } catch (ExecutionException e) {
                failure = e;
            }
            isClaimed = isClaimed && claim != null && attempt(claim::renewIfDue);
        }
        if (failure != null) throw failure;
        if (wrong.isEmpty()) finishDraft(manifest);
        return wrong;
    }

    private boolean fetch(Piece piece, PieceCipher cipher) throws IOException, ObjectStoreException {
        try (FileChannel file = FileChannel.open(draft.resolve(piece.file()), READ, WRITE)) {
            boolean isThere = resumed.contains(piece.file())
                    && cipher.nameOf(new FileRange(file, piece.offset(), piece.size()).hash())
                            .equals(piece.hash());
            if (isThere) fetchedBytes.addAndGet(piece.size());
            boolean isRight = isThere
                    || shelf.fetch(piece, cipher, (offset, bytes) -> {
                        for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                            file.write(rest, piece.offset() + offset + rest.position());
                        }
                        fetchedBytes.addAndGet(bytes.length);
                    });
            file.force(false);
            return isRight;
        }
    }

    /// Keeps what an earlier attempt fetched of the same files.
    private void prepareDraft(Manifest manifest) throws IOException {
        SecretFiles.createFolder(draft);
        var strays = new HashSet<>(Folders.filesUnder(draft));
        for (Manifest.File file : manifest.files()) {
            Path path = draft.resolve(file.name());
            SecretFiles.createFolder(requireNonNull(path.getParent()));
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
        DurableFiles.sync(draft);
        for (Path folder : Folders.list(draft)) {
            if (Files.isDirectory(folder)) DurableFiles.sync(folder);
        }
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
}
