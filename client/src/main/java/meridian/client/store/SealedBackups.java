package meridian.client.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.client.store.BackupShelf.Claim;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.FolderStore;
import org.jspecify.annotations.Nullable;

/// One gateway's backups of a [BackupSeries] that is encrypted. They are stored, checked and swept as those of the ids
/// are. Every call may block on the backup store. One thread stores, one fetches, and any may read the progress.
public final class SealedBackups {
    /// A gateway renews its backup well within this time, so an older one has no user.
    public static final Duration UNUSED_AFTER = BackupShelf.UNUSED_AFTER;

    /// Each download has threads and buffers, and one bad disk can strike all the banks of a process.
    private static final Semaphore RESTORES = new Semaphore(8);

    /// A backup in the store.
    ///
    /// @param isOfThisPlace whether this gateway has made it, or one that had its settings
    /// @param origin and `reach` are as they were [stored][#store]
    /// @param unused since a gateway last showed that it needs it
    public record Stored(String name, boolean isOfThisPlace, long origin, long reach, long bytes, Duration unused) {}

    /// Says which backups the one that was just stored makes needless.
    @FunctionalInterface
    public interface Succession {
        /// Whether the other may go.
        boolean ends(Stored other, boolean isOfThisProcess);
    }

    /// How far a download is.
    public record Progress(long bytes, long ofBytes) {}

    /// Takes the files of a backup.
    @FunctionalInterface
    public interface Taker {
        /// If the backup is not whole, the folder has only the files that are.
        void take(Stored backup, Path folder, boolean isWhole) throws IOException;
    }

    private final BackupShelf shelf;
    private final Path data;
    private final long place;
    private final Supplier<List<Hash>> secrets;
    private final LastBackup lastBackup;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile @Nullable BackupUploads uploads;
    private Succession succession = (_, _) -> false;
    private volatile @Nullable BackupDownload download;
    private volatile long downloadBytes;

    /// @param place the same for a gateway that has lost its disk, and another for its twin
    /// @param secrets the bank's. The first encrypts, and all decrypt
    SealedBackups(BackupShelf shelf, Path data, long place, Supplier<List<Hash>> secrets) {
        this.shelf = shelf;
        this.data = data;
        this.place = place;
        this.secrets = secrets;
        lastBackup = LastBackup.in(data, shelf.series());
    }

    /// In a folder that the operator vouches for, as for any backup by hand. So the key that signs is no secret.
    ///
    /// @param data a folder for its notes
    public static SealedBackups byHand(
            Path folder,
            BackupSeries series,
            Hash ledger,
            int bank,
            Path data,
            long place,
            Supplier<List<Hash>> secrets) {
        var owner = new BackupOwner(new SigningDomain(ledger, Ed25519.SCHEME), bank, 0);
        Signer key = Ed25519.SCHEME.signer(Hash.ZERO.encoded());
        var shelf = new BackupShelf(FolderStore.madeOnDemand(folder), series, owner, () -> key, InstantSource.system());
        return new SealedBackups(shelf, data, place, secrets);
    }

    /// A gateway's folder and role, which it still has when it has lost its disk, and its twin has not.
    public static long placeOf(Path data, boolean isSpare) {
        String folder = data.toAbsolutePath().normalize().toString();
        return Sha256.of("backup-place/1", out -> out.text(folder).bool(isSpare))
                .a();
    }

    /// Reads every piece of every backup.
    public void requireWhole() throws IOException, ObjectStoreException {
        Map<String, Manifest> all = shelf.trusted();
        if (all.size() < shelf.manifests().size()
                || (all.isEmpty() && !shelf.pieces().isEmpty())) throw new IOException("its list of files is damaged");
        for (Manifest manifest : all.values()) {
            PieceCipher cipher = cipherOf(manifest);
            if (cipher == null) throw new IOException("it is encrypted with a salt secret that is not here");
            for (Manifest.Piece piece : manifest.pieces()) {
                if (!shelf.fetch(piece, cipher, (_, _) -> {})) throw new IOException(piece.file() + " is damaged");
            }
        }
    }

    /// Those that the bank has vouched for, whole or not.
    public List<Stored> list() throws ObjectStoreException {
        return shelf.trusted().entrySet().stream()
                .map(each -> storedOf(each.getKey(), each.getValue()))
                .toList();
    }

    /// Stores the files of a folder, and returns the backup's name once it is whole. Call [#tidy] next.
    ///
    /// @throws meridian.client.core.port.GatewayStore.DamagedIndexException if a table file fails its checksum
    public String store(Path folder, long origin, long reach, Succession ending)
            throws IOException, ObjectStoreException, InterruptedException {
        succession = ending;
        BackupUploads current = uploadsWith(new PieceCipher(secrets.get().getFirst()));
        var summary = new SealedSummary(shelf.owner().bank(), current.cipher().id(), place, origin, reach);
        var manifest = new Manifest(summary, shelf.owner().restartEpoch(), shelf.nowMillis(), current.describe(folder));
        String name = current.upload(manifest, folder);
        if (shelf.series() == BackupSeries.TABLES) lastBackup.write(manifest);
        return name;
    }

    /// Removes what the backup of this name has made needless.
    public void tidy(String name) throws ObjectStoreException {
        requireNonNull(uploads).tidy(name);
    }

    /// What the backup under way has yet to store.
    public long pendingBytes() {
        BackupUploads current = uploads;
        return current == null ? 0 : current.pendingBytes();
    }

    /// Fetches the best of the whole backups that are `wanted` into a folder, or returns null if there is none.
    ///
    /// @param patience how long to wait for a store that brings next to nothing
    public @Nullable Stored fetchBest(
            Path folder, Predicate<Stored> wanted, Comparator<Stored> worth, Duration patience)
            throws IOException, ObjectStoreException, InterruptedException {
        RESTORES.acquire();
        var fetching = new BackupDownload(shelf, folder);
        try {
            download = fetching;
            Manifest fetched = fetching.watch(() -> fetchBest(fetching, wanted, worth), patience, closed)
                    .orElse(null);
            if (fetched == null) return null;
            lastBackup.write(fetched);
            return storedOf("", fetched);
        } finally {
            download = null;
            downloadBytes = 0;
            RESTORES.release();
        }
    }

    /// Null unless [#fetchBest] has found a backup, and is fetching it.
    public @Nullable Progress progress() {
        BackupDownload current = download;
        long allBytes = downloadBytes;
        return current == null || allBytes == 0
                ? null
                : new Progress(Math.min(current.fetchedBytes(), allBytes), allBytes);
    }

    /// Fetches each backup that is `wanted` into a folder in turn, and says whether it had the secrets for all.
    public boolean fetchEach(Path folder, Predicate<Stored> wanted, Taker taker, Duration patience)
            throws IOException, ObjectStoreException {
        boolean hasSecrets = true;
        for (Map.Entry<String, Manifest> each : shelf.trusted().entrySet()) {
            Manifest manifest = each.getValue();
            Stored backup = storedOf(each.getKey(), manifest);
            if (!wanted.test(backup)) continue;
            PieceCipher cipher = cipherOf(manifest);
            hasSecrets &= cipher != null;
            if (cipher == null) continue;
            try {
                var fetching = new BackupDownload(shelf, folder);
                Set<Hash> wrong = fetching.watch(() -> fetching.fetch(manifest, cipher, null), patience, closed);
                for (Manifest.File file : manifest.files()) {
                    if (file.hashes().stream().anyMatch(wrong::contains)) Files.delete(folder.resolve(file.name()));
                }
                taker.take(backup, folder, wrong.isEmpty());
            } finally {
                Folders.delete(folder);
            }
        }
        return hasSecrets;
    }

    /// A download that is under way fails, and the next process resumes it.
    public void close() {
        closed.complete(null);
    }

    private Optional<Manifest> fetchBest(BackupDownload fetching, Predicate<Stored> wanted, Comparator<Stored> worth)
            throws IOException, ObjectStoreException, InterruptedException {
        var claims = new ArrayList<Claim>();
        try {
            return fetching.fetchBest(
                    spoilt -> best(spoilt, wanted, worth), manifest -> requireNonNull(cipherOf(manifest)), claims);
        } finally {
            claims.forEach(this::withdraw);
        }
    }

    private Optional<Manifest> best(Set<Hash> spoilt, Predicate<Stored> wanted, Comparator<Stored> worth)
            throws ObjectStoreException {
        List<Manifest> all = List.copyOf(shelf.trusted().values());
        if (all.isEmpty()) return Optional.empty();
        Set<Hash> usable = shelf.pieces();
        usable.removeAll(spoilt);
        Optional<Manifest> best = all.stream()
                .filter(each -> cipherOf(each) != null && usable.containsAll(each.hashes()))
                .filter(each -> wanted.test(storedOf("", each)))
                .max(Comparator.comparing(each -> storedOf("", each), worth));
        downloadBytes = best.map(Manifest::sizeBytes).orElse(0L);
        return best;
    }

    private void withdraw(Claim claim) {
        try {
            shelf.withdraw(claim.name());
        } catch (ObjectStoreException _) {
            // It goes like the backup that it is a copy of.
        }
    }

    private BackupUploads uploadsWith(PieceCipher cipher) {
        BackupUploads current = uploads;
        if (current != null && current.cipher().equals(cipher)) return current;
        Manifest kept = lastBackup.read();
        boolean fits = kept != null && kept.summary() instanceof SealedSummary of && of.secret() == cipher.id();
        current = new BackupUploads(
                shelf,
                cipher,
                data,
                fits ? kept : null,
                (name, other, isOwn, _) -> succession.ends(storedOf(name, other), isOwn));
        uploads = current;
        return current;
    }

    private @Nullable PieceCipher cipherOf(Manifest manifest) {
        long wanted = ((SealedSummary) manifest.summary()).secret();
        return secrets.get().stream()
                .map(PieceCipher::new)
                .filter(cipher -> cipher.id() == wanted)
                .findFirst()
                .orElse(null);
    }

    private Stored storedOf(String name, Manifest manifest) {
        var summary = (SealedSummary) manifest.summary();
        Duration unused = Duration.ofMillis(shelf.nowMillis() - manifest.timeMillis());
        return new Stored(
                name, summary.place() == place, summary.origin(), summary.reach(), manifest.sizeBytes(), unused);
    }
}
