package meridian.client.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.client.store.BackupShelf.Claim;
import meridian.client.store.GatewayName.Maker;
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

    private static final System.Logger LOG = System.getLogger(SealedBackups.class.getName());

    /// A backup also has what no feed can give, so it is worth more than the time that it saves.
    private static final Duration LEAST_PATIENCE_ONCE_FOUND = Duration.ofSeconds(20);

    /// Each download has threads and buffers, and one bad disk can strike all the banks of a process.
    private static final Semaphore RESTORES = new Semaphore(8);

    /// A backup in the store. Its messages and parties are the bank's own whoever lists them, since each piece proves
    /// itself. All else that it says counts only if the list is authentic, so any other has an unknown maker, and
    /// an origin that stands for its very bytes.
    ///
    /// @param origin and `reach` are as they were [stored][#store]
    /// @param unused since a gateway last showed that it needs it, by the two gateways' clocks
    public record Stored(String name, Maker maker, long origin, long reach, long bytes, Duration unused) {}

    /// Says which backups the one that was just stored makes needless.
    @FunctionalInterface
    public interface Succession {
        /// Whether the other may go. It may only if the new one has all that is still needed of it.
        ///
        /// @param watched for how long this process has seen it there, which no wrong clock lengthens
        boolean ends(Stored other, boolean isOfThisProcess, Duration watched);
    }

    /// Backups of which each has all that is still needed of the earlier ones.
    public record Run(long id) {
        public static Run begin() {
            return new Run(BackupShelf.newRun());
        }
    }

    /// A backup that is wanted, and could not be read whole.
    ///
    /// @param mayBeUnfinished whether the store lists none of what is missing, as while it is made or replaced
    public record Gap(String why, boolean mayBeUnfinished) {}

    /// How far a download is.
    public record Progress(long bytes, long ofBytes) {}

    /// Takes the files of backups.
    public interface Taker {
        /// If not, it is not shown the earlier ones of that run either.
        boolean wants(Stored backup);

        /// The folder has those of its files that are sound. Returns the names of any that it cannot use.
        List<String> take(Stored backup, Path folder) throws IOException;

        /// It has taken all that this backup and the `earlier` ones can give.
        void hasAllOf(Stored backup, List<String> earlier) throws IOException, ObjectStoreException;
    }

    private final BackupShelf shelf;
    private final Path data;
    private final GatewayName name;
    private final LastBackup lastBackup;
    private final Vigil listed;
    private final Vigil unread;

    /// Those that a later one of their run has followed, and that nobody renews. A store may keep any number.
    private final Map<String, Stored> followed = new ConcurrentHashMap<>();

    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile @Nullable BackupUploads uploads;
    private Succession succession = (_, _, _) -> false;
    private final Set<String> swept = new HashSet<>();
    private volatile @Nullable BackupDownload download;
    private volatile long downloadBytes;

    SealedBackups(BackupShelf shelf, Path data, GatewayName name) {
        this.shelf = shelf;
        this.data = data;
        this.name = name;
        lastBackup = LastBackup.in(data, shelf.series());
        listed = shelf.newVigil();
        unread = shelf.newVigil();
    }

    /// In the folder of a backup by hand. The key that signs is no secret, so a signature is only a checksum.
    ///
    /// @param data a folder for its notes
    /// @param secrets the bank's. The first encrypts, and all decrypt
    public static SealedBackups byHand(
            Path folder,
            BackupSeries series,
            Hash ledger,
            int bank,
            Path data,
            GatewayName name,
            Supplier<List<Hash>> secrets) {
        var owner = new BackupOwner(new SigningDomain(ledger, Ed25519.SCHEME), bank, 0);
        Signer key = Ed25519.SCHEME.signer(Hash.ZERO.encoded());
        var shelf = new BackupShelf(FolderStore.madeOnDemand(folder), owner, () -> key, InstantSource.system());
        return new SealedBackups(shelf.of(series, new BackupSecrets(secrets)), data, name);
    }

    /// Reads every piece of every backup, and says whether there is any.
    public boolean requireWhole() throws IOException, ObjectStoreException {
        List<String> all = shelf.manifests();
        if (all.isEmpty() && !shelf.pieces().isEmpty())
            throw new IOException("the list of " + shelf.series().label() + " is missing");
        for (String each : all) {
            Manifest.Signed signed = shelf.read(each).signed();
            if (signed == null || !shelf.isSigned(signed)) throw new IOException(shelf.pathOf(each) + " is damaged");
            PieceCipher cipher = shelf.secrets().cipherOf(signed.manifest());
            if (cipher == null) throw new IOException("it is encrypted with a salt secret that is not here");
            for (Manifest.Piece piece : signed.manifest().pieces()) {
                if (!shelf.fetch(piece, cipher, (_, _) -> {})) throw new IOException(piece.file() + " is damaged");
            }
        }
        return !all.isEmpty();
    }

    /// Whether the store lists no backup, not even one that cannot be read.
    public boolean isEmpty() throws ObjectStoreException {
        return shelf.manifests().isEmpty();
    }

    /// The newest of each run, whole or not.
    public List<Stored> newest() throws ObjectStoreException {
        var found = new ArrayList<Stored>();
        for (List<String> run : shelf.runs()) {
            for (String each : run) {
                Stored backup = read(each);
                if (backup == null) continue;
                found.add(backup);
                break;
            }
        }
        return found;
    }

    /// The origins of those that have these names.
    public Set<Long> originsOf(Predicate<String> names) throws ObjectStoreException {
        var origins = new HashSet<Long>();
        var all = new HashSet<String>();
        for (List<String> run : shelf.runs()) {
            all.addAll(run);
            for (String each : run.stream().filter(names).toList()) {
                Stored backup = followed.containsKey(each) ? followed.get(each) : read(each);
                if (backup == null) continue;
                if (!each.equals(run.getFirst())) followed.put(each, backup);
                origins.add(backup.origin());
            }
        }
        followed.keySet().retainAll(all);
        return origins;
    }

    /// Stores the files of a folder, and returns the backup's name once all of it has been read back. Call [#tidy]
    /// next.
    ///
    /// @throws meridian.client.core.port.GatewayStore.DamagedIndexException if a table file fails its checksum
    public String store(Path folder, Run run, long origin, long reach, Succession ending)
            throws IOException, ObjectStoreException, InterruptedException {
        succession = ending;
        BackupUploads current = uploadsWith(shelf.secrets().present());
        var summary = new SealedSummary(shelf.owner().bank(), current.cipher().id(), name.place(), origin, reach);
        var manifest = new Manifest(summary, shelf.owner().restartEpoch(), shelf.nowMillis(), current.describe(folder));
        String stored = current.upload(manifest, folder, run.id());
        if (shelf.series() == BackupSeries.TABLES) lastBackup.write(manifest);
        return stored;
    }

    /// Removes what the backup of this name has made needless.
    public void tidy(String stored) throws ObjectStoreException {
        swept.clear();
        requireNonNull(uploads).tidy(stored);
        listed.keepOnly(swept);
    }

    /// What the backup under way has yet to store.
    public long pendingBytes() {
        BackupUploads current = uploads;
        return current == null ? 0 : current.pendingBytes();
    }

    /// Fetches the best of the whole backups that the payment key in use has signed and that are `wanted` into a
    /// folder, or returns null if there is none.
    ///
    /// @param patience how long to wait for a store to say what it has
    public @Nullable Stored fetchBest(
            Path folder, Predicate<Stored> wanted, Comparator<Stored> worth, Duration patience)
            throws IOException, ObjectStoreException, InterruptedException {
        // Banks take no turns at waiting for a store that hangs, or has nothing for them.
        if (new BackupDownload(shelf, folder)
                .watch(() -> best(Set.of(), wanted, worth), patience, closed)
                .isEmpty()) return null;
        RESTORES.acquire();
        var fetching = new BackupDownload(shelf, folder);
        try {
            download = fetching;
            Duration longer = Collections.max(List.of(patience, LEAST_PATIENCE_ONCE_FOUND));
            Manifest fetched = fetching.watch(() -> fetchBest(fetching, wanted, worth), longer, closed)
                    .orElse(null);
            if (fetched == null) return null;
            lastBackup.write(fetched);
            return storedOf("", fetched, true);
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

    /// Fetches into a folder, in turn, the newest backup of each run that is wanted, and the one before any that is
    /// not whole. Returns what it could not read, which is worth another try.
    public List<Gap> fetchEach(Path folder, Taker taker, Duration patience) throws IOException, ObjectStoreException {
        var gaps = new ArrayList<Gap>();
        List<List<String>> runs = shelf.runs();
        unread.keepOnly(runs.stream().flatMap(List::stream).toList());
        for (List<String> run : runs) {
            for (int i = 0; i < run.size(); i++) {
                String each = run.get(i);
                Manifest.Signed signed = shelf.read(each).signed();
                if (signed == null) {
                    if (shelf.manifests().contains(each))
                        gaps.add(new Gap(shelf.pathOf(each) + " is unreadable", false));
                    else gaps.add(new Gap(shelf.pathOf(each) + " has gone", true));
                    continue;
                }
                Stored backup = storedOf(each, signed);
                if (!taker.wants(backup)) break;
                PieceCipher cipher = shelf.secrets().cipherOf(signed.manifest());
                Gap gap = cipher == null
                        ? new Gap(shelf.pathOf(each) + " needs a salt secret that is not here", false)
                        : fetch(backup, BackupSecrets.unsealed(signed.manifest()), cipher, folder, taker, patience);
                if (gap == null) {
                    unread.end(each);
                    // Damage may have taken a file off a list that is not authentic.
                    boolean hasEarlier = shelf.isAuthentic(signed);
                    taker.hasAllOf(backup, hasEarlier ? run.subList(i + 1, run.size()) : List.of());
                    if (hasEarlier) break;
                } else if (cipher != null && unread.of(each).compareTo(BackupShelf.UNREAD_KEPT) > 0) {
                    LOG.log(gap.mayBeUnfinished ? Level.INFO : Level.ERROR, "a backup is given up: " + gap.why);
                    taker.hasAllOf(backup, List.of());
                } else {
                    gaps.add(gap);
                }
            }
        }
        return gaps;
    }

    /// Null if all of it was taken.
    private @Nullable Gap fetch(
            Stored backup, Manifest manifest, PieceCipher cipher, Path folder, Taker taker, Duration patience)
            throws IOException, ObjectStoreException {
        try {
            var fetching = new BackupDownload(shelf, folder);
            Set<Hash> wrong = fetching.watch(() -> fetching.fetch(manifest, cipher, null), patience, closed);
            var lacking = new ArrayList<String>();
            for (Manifest.File file : manifest.files()) {
                if (file.hashes().stream().noneMatch(wrong::contains)) continue;
                Files.deleteIfExists(folder.resolve(file.name()));
                lacking.add(file.name());
            }
            List<String> unusable = taker.take(backup, folder);
            lacking.addAll(unusable);
            if (lacking.isEmpty()) return null;
            return new Gap(
                    lacking + " of " + shelf.pathOf(backup.name()) + " cannot be read",
                    unusable.isEmpty() && Collections.disjoint(wrong, shelf.pieces()));
        } finally {
            Folders.delete(folder);
        }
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
                    spoilt -> best(spoilt, wanted, worth),
                    manifest -> requireNonNull(shelf.secrets().cipherOf(manifest)),
                    claims);
        } finally {
            // One that stays goes like the backup that it is a copy of.
            claims.forEach(claim -> shelf.tryToWithdraw(claim.name()));
        }
    }

    private Optional<Manifest> best(Set<Hash> spoilt, Predicate<Stored> wanted, Comparator<Stored> worth)
            throws ObjectStoreException {
        Optional<Manifest> best = shelf.bestWhole(
                spoilt,
                each -> shelf.secrets().cipherOf(each) != null && wanted.test(storedOf("", each, true)),
                Comparator.comparing(each -> storedOf("", each, true), worth));
        downloadBytes = best.map(Manifest::sizeBytes).orElse(0L);
        return best;
    }

    private BackupUploads uploadsWith(PieceCipher cipher) {
        BackupUploads current = uploads;
        if (current != null && current.cipher().equals(cipher)) return current;
        Manifest kept = lastBackup.read();
        boolean fits = kept != null && kept.summary() instanceof SealedSummary of && of.secret() == cipher.id();
        current = new BackupUploads(shelf, cipher, data, fits ? kept : null, (each, other, isOwn, _) -> {
            swept.add(each);
            return succession.ends(storedOf(each, other), isOwn, listed.of(each));
        });
        uploads = current;
        return current;
    }

    private @Nullable Stored read(String stored) throws ObjectStoreException {
        Manifest.Signed signed = shelf.read(stored).signed();
        return signed == null ? null : storedOf(stored, signed);
    }

    private Stored storedOf(String stored, Manifest.Signed signed) {
        return storedOf(stored, signed.manifest(), shelf.isAuthentic(signed));
    }

    private Stored storedOf(String stored, Manifest manifest, boolean isAuthentic) {
        var summary = (SealedSummary) manifest.summary();
        return new Stored(
                stored,
                isAuthentic ? name.makerOf(summary.place()) : Maker.UNKNOWN,
                isAuthentic
                        ? summary.origin()
                        : Sha256.of("backup-origin/1", manifest.at(0)).a(),
                summary.reach(),
                manifest.sizeBytes(),
                Duration.ofMillis(shelf.nowMillis() - manifest.timeMillis()));
    }
}
