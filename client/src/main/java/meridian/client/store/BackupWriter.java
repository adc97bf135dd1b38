package meridian.client.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.BackupShelf.Claim;
import meridian.client.store.BackupShelf.Listed;
import meridian.client.store.Manifest.Piece;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// Makes one gateway's backups. RocksDB never changes a table file, so each backup stores only the new ones.
/// One thread backs up, and any may read the progress.
final class BackupWriter {
    private static final String COPIES = "backing-up";

    /// Leaves most of the disk and of a core to payments.
    private static final long BYTES_PER_SECOND = 256 << 20;

    private static final int FEWEST_OPEN_FILES = 20;
    private static final long SPARE_DISK_BYTES = 256 << 20;
    private static final Duration UNREADABLE_KEPT = Duration.ofDays(1);

    private final BackupShelf shelf;
    private final RocksStore store;
    private final Path data;
    private final Map<String, Manifest.File> hashed = new HashMap<>();

    /// The pieces that have been read back from the shelf.
    private final Set<Hash> checked = new HashSet<>();

    /// The names of this writer's whole backups.
    private final Set<String> own = new HashSet<>();

    private String lastName = "";
    private final Queue<String> unfinished = new ArrayDeque<>();
    private int nextToRecheck = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private volatile @Nullable Manifest last;
    private volatile long pendingBytes;

    BackupWriter(BackupShelf shelf, RocksStore store, Path data) {
        this.shelf = shelf;
        this.store = store;
        this.data = data;
        Manifest kept = LastBackup.in(data).read();
        last = kept;
        if (kept == null) return;
        kept.files().forEach(file -> hashed.put(file.name(), file));
        kept.files().forEach(file -> checked.addAll(file.hashes()));
    }

    /// The newest whole backup.
    @Nullable
    Manifest last() {
        return last;
    }

    long pendingBytes() {
        return pendingBytes;
    }

    /// Says whether the index had anything to back up.
    boolean backUp() throws IOException, ObjectStoreException, ExecutionException, InterruptedException {
        Folders.delete(data.resolve(COPIES));
        SecretFiles.createFolder(data.resolve(COPIES));
        // A writer that a stuck store has kept beyond its gateway's end must not touch its successor's copy.
        Path copy = data.resolve(COPIES).resolve(UUID.randomUUID().toString());
        try {
            long takenMillis = shelf.nowMillis();
            IndexSummary summary = store.copyTo(copy).get();
            if (summary.isEmpty()) return false;
            Files.createFile(copy.resolve(Manifest.WHOLE));
            var manifest = new Manifest(summary, shelf.owner().restartEpoch(), takenMillis, describe(copy));
            requireOpens(copy.resolve(RocksStore.INDEX), summary);
            String name = upload(manifest, copy);
            last = manifest;
            lastName = name;
            LastBackup.in(data).write(manifest);
            tidy(name);
            return true;
        } catch (DamagedIndexException e) {
            store.condemn(e);
            throw e;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof DamagedIndexException damage) store.condemn(damage);
            throw e;
        } finally {
            Folders.delete(copy);
        }
    }

    /// @param published the name of the manifest that it has just stored
    private void tidy(String published) throws ObjectStoreException {
        Manifest whole = lastName.isEmpty() ? null : last;
        var staying = new HashSet<>(Set.of(published));
        shelf.sweep(published, listed -> {
            boolean goes = whole != null && !listed.name().equals(lastName) && isObsolete(listed, whole.summary());
            if (!goes) staying.add(listed.name());
            return goes;
        });
        own.retainAll(staying);
    }

    /// A backup goes only once a whole one reaches as far, so an index that is being rebuilt costs the bank none.
    private boolean isObsolete(Listed listed, IndexSummary newest) {
        Manifest.Signed signed = listed.signed();
        if (signed == null) {
            return own.contains(listed.name())
                    || shelf.nowMillis() - listed.createdMillis() > UNREADABLE_KEPT.toMillis();
        }
        boolean isUnused = shelf.nowMillis() - signed.manifest().timeMillis() > BackupShelf.UNUSED_AFTER.toMillis();
        boolean isSurpassed = newest.covers(signed.manifest().summary())
                || signed.manifest().restartEpoch() < shelf.owner().restartEpoch();
        return isSurpassed && (own.contains(listed.name()) || isUnused);
    }

    private List<Manifest.File> describe(Path copy) throws IOException, InterruptedException {
        var files = new ArrayList<Manifest.File>();
        for (Path path : Folders.filesUnder(copy)) {
            String name = copy.relativize(path).toString();
            long size = Files.size(path);
            long modifiedNanos = Files.getLastModifiedTime(path).to(NANOSECONDS);
            Manifest.File known = name.endsWith(".sst") ? hashed.get(name) : null;
            boolean isSame = known != null && known.size() == size && known.modifiedNanos() == modifiedNanos;
            files.add(known != null && isSame ? known : new Manifest.File(name, size, modifiedNanos, hashesOf(path)));
        }
        hashed.clear();
        files.forEach(file -> hashed.put(file.name(), file));
        return files;
    }

    private static List<Hash> hashesOf(Path path) throws IOException, InterruptedException {
        var hashes = new ArrayList<Hash>();
        try (FileChannel file = FileChannel.open(path)) {
            for (long offset = 0; offset < file.size(); offset += Manifest.PIECE_BYTES) {
                long length = Math.min(Manifest.PIECE_BYTES, file.size() - offset);
                hashes.add(new FileRange(file, offset, length).hash());
                pace(length);
            }
        }
        if (path.toString().endsWith(".sst")) requireSound(path);
        return hashes;
    }

    /// Or a backup of damage would take the place of the last sound one.
    private static void requireSound(Path table) throws IOException {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(table.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw ifNoDamage(e);
        }
    }

    /// A running RocksDB never reads its list of files, so it would not notice damage there.
    private static void requireOpens(Path index, IndexSummary copied) throws IOException {
        try (var options = new Options()
                        .setMaxOpenFiles(FEWEST_OPEN_FILES)
                        .setMaxFileOpeningThreads(1)
                        .setSkipStatsUpdateOnDbOpen(true);
                var database = RocksDB.openReadOnly(options, RocksLogs.checked(index))) {
            if (!copied.equals(StoredIds.summaryOf(database)))
                throw new DamagedIndexException("its list of files has lost its end", null);
        } catch (RocksDBException e) {
            throw ifNoDamage(e);
        }
    }

    private static IOException ifNoDamage(RocksDBException failure) {
        if (DiskFaults.isDamage(failure))
            throw new DamagedIndexException(String.valueOf(failure.getMessage()), failure);
        return new IOException(failure);
    }

    /// Returns the manifest's name once the shelf has all its pieces.
    private String upload(Manifest manifest, Path copy) throws IOException, ObjectStoreException, InterruptedException {
        Claim claim = claim(manifest);
        Set<Hash> listed = shelf.listedOf(manifest);
        List<Piece> pieces = manifest.pieces();
        checked.retainAll(listed);
        // One piece is read again each time, so that what the store spoils later is found before it is needed.
        checked.remove(pieces.get(Math.floorMod(nextToRecheck++, pieces.size())).hash());
        List<Piece> due =
                pieces.stream().filter(piece -> !checked.contains(piece.hash())).toList();
        long leftBytes = due.stream().mapToLong(Piece::size).sum();
        pendingBytes = leftBytes;
        // A merge may need the index's size again, and a gateway stops when its disk is full.
        long neededBytes = shelf.sharesDiskWith(data) ? manifest.sizeBytes() + SPARE_DISK_BYTES : 0;
        FileStore disk = Files.getFileStore(data);
        for (Piece piece : due) {
            claim.renewIfDue();
            if (!listed.contains(piece.hash()) || !isStored(piece)) {
                if (disk.getUsableSpace() < neededBytes)
                    throw new ObjectStoreException("the backup would leave the index too little room on their disk");
                put(piece, copy);
            }
            checked.add(piece.hash());
            leftBytes -= piece.size();
            pendingBytes = leftBytes;
            pace(piece.size());
        }
        own.add(claim.name());
        unfinished.clear();
        return claim.name();
    }

    /// Takes the place of one that failed, so that failures do not pile up in the store.
    private Claim claim(Manifest manifest) throws ObjectStoreException {
        boolean isRetry = !unfinished.isEmpty();
        withdrawAllButLastUnfinished();
        Claim claim = shelf.newClaim();
        unfinished.add(claim.name());
        claim.publish(manifest);
        withdrawAllButLastUnfinished();
        if (isRetry) tidy(claim.name());
        return claim;
    }

    private void withdrawAllButLastUnfinished() throws ObjectStoreException {
        for (; unfinished.size() > 1; unfinished.remove()) shelf.withdraw(unfinished.element());
    }

    private void put(Piece piece, Path copy) throws IOException, ObjectStoreException {
        try (FileChannel file = FileChannel.open(copy.resolve(piece.file()))) {
            shelf.put(piece, () -> new FileRange(file, piece.offset(), piece.size()));
            if (isStored(piece)) return;
            if (new FileRange(file, piece.offset(), piece.size()).hash().equals(piece.hash())) {
                throw new ObjectStoreException("a piece of " + piece.file() + " came back changed");
            }
            throw new DamagedIndexException(piece.file() + " has changed on the gateway's own disk", null);
        }
    }

    private boolean isStored(Piece piece) throws IOException, ObjectStoreException {
        return shelf.fetch(piece, (_, _) -> {});
    }

    private static void pace(long bytes) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(bytes).dividedBy(BYTES_PER_SECOND));
    }
}
