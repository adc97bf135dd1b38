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
import java.util.concurrent.ThreadLocalRandom;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.BackupShelf.Claim;
import meridian.client.store.BackupShelf.Listed;
import meridian.client.store.Manifest.Piece;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// Stores one gateway's backups of one series. RocksDB never changes a table file, so each backup stores only the new
/// ones. One thread backs up, and any may read the progress.
final class BackupUploads {
    /// Leaves most of the disk and of a core to payments.
    private static final long BYTES_PER_SECOND = 256 << 20;

    private static final long SPARE_DISK_BYTES = 256 << 20;

    /// A manifest whose bytes have been wrong at every look for so long is of no more use, and keeps every piece.
    private static final Duration DAMAGED_KEPT = Duration.ofDays(1);

    /// Says which backups a newer one makes needless.
    @FunctionalInterface
    interface Succession {
        /// The other is its own if this process has made it.
        boolean ends(String name, Manifest.Signed other, boolean isOwn, Manifest newest);
    }

    private final BackupShelf shelf;
    private final PieceCipher cipher;
    private final Path data;
    private final Succession succession;
    private final Map<String, Manifest.File> hashed = new HashMap<>();

    /// The pieces that have been read back from the shelf.
    private final Set<Hash> checked = new HashSet<>();

    /// The names of this writer's whole backups.
    private final Set<String> own = new HashSet<>();

    private final Vigil unreadable;
    private String lastName = "";
    private final Queue<String> unfinished = new ArrayDeque<>();
    private int nextToRecheck = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private volatile @Nullable Manifest last;
    private volatile long pendingBytes;

    /// @param kept the last whole backup of an earlier process, if that had the same cipher
    BackupUploads(BackupShelf shelf, PieceCipher cipher, Path data, @Nullable Manifest kept, Succession succession) {
        this.shelf = shelf;
        this.cipher = cipher;
        this.data = data;
        this.succession = succession;
        unreadable = shelf.newVigil();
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

    PieceCipher cipher() {
        return cipher;
    }

    /// @param published the name of the manifest that it has just stored
    void tidy(String published) throws ObjectStoreException {
        Manifest whole = lastName.isEmpty() ? null : last;
        var staying = new HashSet<>(Set.of(published));
        shelf.sweep(published, listed -> {
            boolean goes = whole != null && !listed.name().equals(lastName) && isObsolete(listed, whole);
            if (!goes) staying.add(listed.name());
            return goes;
        });
        own.retainAll(staying);
        unreadable.keepOnly(staying);
    }

    private boolean isObsolete(Listed listed, Manifest newest) {
        Manifest.Signed signed = listed.signed();
        boolean isOwn = own.contains(listed.name());
        if (isOwn && BackupShelf.runOf(listed.name()).equals(BackupShelf.runOf(lastName))) return true;
        if (signed != null) {
            unreadable.end(listed.name());
            return succession.ends(listed.name(), signed, isOwn, newest);
        }
        Duration kept = listed.isDamaged() ? DAMAGED_KEPT : BackupShelf.UNREAD_KEPT;
        return unreadable.of(listed.name()).compareTo(kept) > 0;
    }

    List<Manifest.File> describe(Path copy) throws IOException, InterruptedException {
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

    private List<Hash> hashesOf(Path path) throws IOException, InterruptedException {
        var hashes = new ArrayList<Hash>();
        try (FileChannel file = FileChannel.open(path)) {
            for (long offset = 0; offset < file.size(); offset += Manifest.PIECE_BYTES) {
                long length = Math.min(Manifest.PIECE_BYTES, file.size() - offset);
                hashes.add(cipher.nameOf(new FileRange(file, offset, length).hash()));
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

    /// For a failure to read a copy. A file that has gone from that says nothing of the original.
    static IOException ifNoDamage(RocksDBException failure) {
        if (DiskFaults.isDamage(failure) && !DiskFaults.isMissingFile(failure))
            throw new DamagedIndexException(String.valueOf(failure.getMessage()), failure);
        return new IOException(failure);
    }

    /// Returns the manifest's name once the shelf has all its pieces.
    ///
    /// @param run see [BackupShelf#newClaim(long)]
    String upload(Manifest manifest, Path copy, long run)
            throws IOException, ObjectStoreException, InterruptedException {
        Claim claim = claim(manifest, run);
        Set<Hash> listed = shelf.listedOf(manifest);
        List<Piece> pieces = manifest.pieces();
        checked.retainAll(listed);
        // One piece is read again each time, so that what the store spoils later is found before it is needed.
        if (!pieces.isEmpty())
            checked.remove(
                    pieces.get(Math.floorMod(nextToRecheck++, pieces.size())).hash());
        List<Piece> due =
                pieces.stream().filter(piece -> !checked.contains(piece.hash())).toList();
        long leftBytes = due.stream().mapToLong(Piece::size).sum();
        pendingBytes = leftBytes;
        // A merge may need the index's size again, and a gateway stops when its disk is full.
        boolean needsRoom = shelf.series() != BackupSeries.KEPT && shelf.sharesDiskWith(data);
        long neededBytes = needsRoom ? manifest.sizeBytes() + SPARE_DISK_BYTES : 0;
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
        last = manifest;
        lastName = claim.name();
        return claim.name();
    }

    /// Takes the place of one that failed, so that failures do not pile up in the store.
    private Claim claim(Manifest manifest, long run) throws ObjectStoreException {
        boolean isRetry = !unfinished.isEmpty();
        withdrawAllButLastUnfinished();
        Claim claim = shelf.newClaim(run);
        unfinished.add(claim.name());
        claim.publish(manifest);
        withdrawAllButLastUnfinished();
        try {
            if (isRetry) tidy(claim.name());
        } catch (ObjectStoreException _) {
            // A store that refuses deletes still takes backups.
        }
        return claim;
    }

    /// One that stays is swept once there is a whole one.
    private void withdrawAllButLastUnfinished() {
        for (; unfinished.size() > 1; unfinished.remove()) {
            if (!shelf.tryToWithdraw(unfinished.element())) own.add(unfinished.element());
        }
    }

    private void put(Piece piece, Path copy) throws IOException, ObjectStoreException {
        try (FileChannel file = FileChannel.open(copy.resolve(piece.file()))) {
            shelf.put(piece, cipher, () -> new FileRange(file, piece.offset(), piece.size()));
            if (isStored(piece)) return;
            if (cipher.nameOf(new FileRange(file, piece.offset(), piece.size()).hash())
                    .equals(piece.hash())) {
                throw new ObjectStoreException("a piece of " + piece.file() + " came back changed");
            }
            throw new DamagedIndexException(piece.file() + " has changed on the gateway's own disk", null);
        }
    }

    private boolean isStored(Piece piece) throws IOException, ObjectStoreException {
        return shelf.fetch(piece, cipher, (_, _) -> {});
    }

    private static void pace(long bytes) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(bytes).dividedBy(BYTES_PER_SECOND));
    }
}
