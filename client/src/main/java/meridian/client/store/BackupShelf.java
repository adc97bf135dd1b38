package meridian.client.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import meridian.client.store.Manifest.Piece;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.FolderStore;
import org.jspecify.annotations.Nullable;

/// One bank's backups in an object store, which all its gateways share without a lock.
///
/// A piece is named by its hash, and stays while any manifest names it. A gateway publishes a manifest *before* it
/// stores or fetches the pieces, and whoever removes pieces publishes their list before it reads the manifests for
/// the last time. So one of the two sees the other. Any thread may call it.
final class BackupShelf {
    /// A gateway renews the manifest that it works on well within this time, so an older one has no user.
    static final Duration UNUSED_AFTER = Duration.ofHours(1);

    /// A backup that a running gateway has failed to read for so long is given up. One that a crash has left
    /// unfinished looks no different from one that the store withholds.
    static final Duration UNREAD_KEPT = Duration.ofDays(7);

    private static final Duration RENEW_AFTER = Duration.ofMinutes(5);
    /// Enough for as many pieces as can be listed, which is an index of some terabytes.
    private static final int MAX_MANIFEST_BYTES = 12 << 20;

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int READ_BYTES = 4 << 20;
    private static final Pattern MANIFEST = Pattern.compile("\\d{1,18}-[0-9a-f-]{36}");
    /// Of the first half of a UUID.
    private static final int RUN_CHARS = 18;

    private static final String REMOVING = ".removing";
    private static final Pattern REMOVAL = Pattern.compile(MANIFEST.pattern() + Pattern.quote(REMOVING));
    private static final Pattern PIECE = Pattern.compile("[0-9a-f]{64}");

    /// @param signed null if it is damaged or was not there
    /// @param isDamaged whether the store gave bytes that are no manifest
    record Listed(String name, Manifest.@Nullable Signed signed, boolean isDamaged) {
        long createdMillis() {
            return millisOf(name);
        }
    }

    @FunctionalInterface
    interface Sink {
        void accept(int offset, byte[] bytes) throws IOException;
    }

    /// The place of the manifest that this gateway works on. Its pieces never change.
    final class Claim {
        private final String name;
        private @Nullable Manifest published;

        private Claim(long run) {
            long millis = lastNamedMillis.accumulateAndGet(clock.millis(), (last, now) -> Math.max(last + 1, now));
            name = millis + "-" + new UUID(run, RANDOM.nextLong());
        }

        String name() {
            return name;
        }

        /// Signs a manifest with the present key, stores it in place of the claim's last, and reads it back.
        void publish(Manifest manifest) throws ObjectStoreException {
            Manifest renewed = secrets.sealed(manifest.at(clock.millis()), folder);
            var signed = new Manifest.Signed(renewed, owner.domain().sign(key.get(), renewed));
            byte[] bytes = signed.encoded();
            if (bytes.length > MAX_MANIFEST_BYTES) throw new ObjectStoreException("the index has too many files");
            store.put(manifests + "/" + name, bytes.length, () -> new ByteArrayInputStream(bytes));
            if (!Arrays.equals(bytes, store.get(manifests + "/" + name, 0, bytes.length + 1)))
                throw new ObjectStoreException("a manifest came back changed");
            published = renewed;
        }

        void renewIfDue() throws ObjectStoreException {
            if (published != null && clock.millis() - published.timeMillis() > RENEW_AFTER.toMillis())
                publish(published);
        }
    }

    private final ObjectStore store;
    private final BackupSeries series;
    private final BackupOwner owner;
    private final Supplier<Signer> key;
    private final BackupSecrets secrets;
    private final InstantSource clock;
    private final LongSupplier nanos;
    private final Vigil removals;
    private final String folder;
    private final String manifests;
    private final String pieces;
    private final String ownRemovals = "-" + UUID.randomUUID() + REMOVING;
    private final AtomicLong lastNamedMillis = new AtomicLong();

    BackupShelf(ObjectStore store, BackupOwner owner, Supplier<Signer> key, InstantSource clock) {
        this(store, BackupSeries.IDS, owner, key, BackupSecrets.NONE, clock, System::nanoTime);
    }

    BackupShelf(
            ObjectStore store,
            BackupSeries series,
            BackupOwner owner,
            Supplier<Signer> key,
            BackupSecrets secrets,
            InstantSource clock,
            LongSupplier nanos) {
        this.store = store;
        this.series = series;
        this.owner = owner;
        this.key = key;
        this.secrets = secrets;
        this.clock = clock;
        this.nanos = nanos;
        removals = new Vigil(nanos);
        folder = series.folderOf(owner.domain().ledger(), owner.bank());
        manifests = folder + "/manifests";
        pieces = folder + "/pieces";
    }

    BackupShelf of(BackupSeries other, BackupSecrets itsSecrets) {
        return new BackupShelf(store, other, owner, key, itsSecrets, clock, nanos);
    }

    BackupSecrets secrets() {
        return secrets;
    }

    Vigil newVigil() {
        return new Vigil(nanos);
    }

    /// As the store spells it.
    String pathOf(String manifest) {
        return manifests + "/" + manifest;
    }

    BackupSeries series() {
        return series;
    }

    static String piecesOf(Hash ledger, int bank) {
        return BackupSeries.IDS.folderOf(ledger, bank) + "/pieces";
    }

    BackupOwner owner() {
        return owner;
    }

    long nowMillis() {
        return clock.millis();
    }

    boolean sharesDiskWith(Path file) throws IOException {
        return store instanceof FolderStore folder && folder.sharesDiskWith(file);
    }

    Claim newClaim() {
        return newClaim(newRun());
    }

    /// For the next backup of a *run*, in which each has all that is still needed of the earlier ones. Its name says
    /// so, and a restore need not read those, however many a store has refused to delete.
    Claim newClaim(long run) {
        return new Claim(run);
    }

    static long newRun() {
        return RANDOM.nextLong();
    }

    /// Whether the payment key in use has signed it. Only then are its ids or views believed. The holder of that key
    /// could pay twice anyway, and a key that was replaced may be a thief's. Views are rewound after a restart
    /// ceremony, so they may be from before one.
    boolean isSigned(Manifest.Signed signed) {
        Manifest manifest = signed.manifest();
        if (manifest.summary().bank() != owner.bank()) return false;
        if (series == BackupSeries.IDS && manifest.restartEpoch() != owner.restartEpoch()) return false;
        return owner.domain().verify(key.get().key(), manifest, signed.signature());
    }

    /// Whether the bank has made this very list, under any payment key.
    boolean isAuthentic(Manifest.Signed signed) {
        return secrets.hasSealed(signed.manifest(), folder) || isSigned(signed);
    }

    /// The names of those that the store says it has. Each is read only when it is needed, and then let go.
    List<String> manifests() throws ObjectStoreException {
        return namesIn(manifests, MANIFEST);
    }

    /// The same by [run][#newClaim(long)], with the newest first. Each backup of an earlier release is a run.
    List<List<String>> runs() throws ObjectStoreException {
        var runs = new LinkedHashMap<String, List<String>>();
        for (String name : manifests().stream()
                .sorted(Comparator.comparingLong(BackupShelf::millisOf).reversed())
                .toList()) {
            runs.computeIfAbsent(runOf(name), _ -> new ArrayList<>()).add(name);
        }
        return List.copyOf(runs.values());
    }

    /// The best backup among those that are signed and `wanted`, and whose pieces are listed and not `spoilt`.
    Optional<Manifest> bestWhole(Set<Hash> spoilt, Predicate<Manifest> wanted, Comparator<Manifest> worth)
            throws ObjectStoreException {
        List<List<String>> runs = runs();
        if (runs.isEmpty()) return Optional.empty();
        Set<Hash> usable = pieces();
        usable.removeAll(spoilt);
        Manifest best = null;
        for (List<String> run : runs) {
            for (String name : run) {
                Manifest.Signed signed = read(name).signed();
                if (signed == null || !isSigned(signed)) continue;
                Manifest manifest = BackupSecrets.unsealed(signed.manifest());
                if (!wanted.test(manifest) || !usable.containsAll(manifest.hashes())) continue;
                if (best == null || worth.compare(manifest, best) > 0) best = manifest;
                break;
            }
        }
        return Optional.ofNullable(best);
    }

    /// Those of a published manifest's pieces that the store says it has, and that nobody will remove.
    Set<Hash> listedOf(Manifest manifest) throws ObjectStoreException {
        Set<Hash> listed = manifest.hashes();
        List<String> announced = namesIn(manifests, REMOVAL);
        removals.keepOnly(announced);
        for (String removal : announced) requireNoneIn(removal, listed);
        listed.retainAll(pieces());
        return listed;
    }

    /// A list that a failure has left behind binds nobody once it is twice as old as a removal may last.
    private void requireNoneIn(String removal, Set<Hash> needed) throws ObjectStoreException {
        // Its maker's clock may be far ahead.
        long ageMillis = Math.max(
                clock.millis() - millisOf(removal), removals.of(removal).toMillis());
        if (removal.endsWith(ownRemovals) || ageMillis > 2 * RENEW_AFTER.toMillis()) {
            var _ = tryToWithdraw(removal);
            return;
        }
        byte[] doomed = ReadingRoom.getAll(store, pathOf(removal), MAX_MANIFEST_BYTES);
        for (var in = new Reader(doomed == null ? new byte[0] : doomed); in.remaining() >= Hash.BYTES; ) {
            if (needed.contains(Hash.read(in)))
                throw new ObjectStoreException("another gateway is just removing a piece that this backup needs");
        }
    }

    void withdraw(String manifest) throws ObjectStoreException {
        store.delete(manifests + "/" + manifest);
    }

    /// For what a backup must not fail for, since a store may refuse every delete.
    boolean tryToWithdraw(String manifest) {
        try {
            withdraw(manifest);
            return true;
        } catch (ObjectStoreException _) {
            return false;
        }
    }

    /// Those that the store says it has.
    Set<Hash> pieces() throws ObjectStoreException {
        return new HashSet<>(namesIn(pieces, PIECE).stream().map(Hash::fromHex).toList());
    }

    void put(Piece piece, PieceCipher cipher, Supplier<InputStream> content) throws ObjectStoreException {
        store.put(pieces + "/" + piece.hash(), piece.size(), () -> cipher.encrypting(piece.hash(), content.get()));
    }

    /// Passes on whatever the store has, and then says whether that was the piece.
    boolean fetch(Piece piece, PieceCipher cipher, Sink sink) throws ObjectStoreException, IOException {
        MessageDigest digest = Sha256.newDigest();
        PieceCipher.Stream decrypting = cipher.streamOf(piece.hash());
        for (int offset = 0; offset < piece.size(); offset += READ_BYTES) {
            int length = Math.min(READ_BYTES, piece.size() - offset);
            byte[] bytes = ReadingRoom.get(store, pieces + "/" + piece.hash(), offset, length);
            if (bytes == null || bytes.length != length) return false;
            decrypting.turn(bytes, 0, length);
            digest.update(bytes);
            sink.accept(offset, bytes);
        }
        return cipher.nameOf(Hash.of(digest.digest())).equals(piece.hash());
    }

    /// Withdraws the manifests that are `obsolete`, and removes the pieces that no other names.
    ///
    /// @param own the name of one that has just been published. A listing without it decides nothing
    void sweep(String own, Predicate<Listed> obsolete) throws ObjectStoreException {
        // Pieces are listed first, so the manifest of each has been published before the manifests are read.
        Set<Hash> stored = pieces();
        var unused = new HashSet<>(stored);
        List<String> names = manifests();
        if (!names.contains(own))
            throw new ObjectStoreException("the store does not list a manifest that it has just stored");
        if (!spareNamed(unused, stored, names, own, obsolete) || unused.isEmpty()) return;

        long startMillis = clock.millis();
        String removal = startMillis + ownRemovals;
        var doomed = new Writer();
        unused.forEach(doomed::put);
        byte[] bytes = doomed.toBytes();
        store.put(pathOf(removal), bytes.length, () -> new ByteArrayInputStream(bytes));
        var later = new ArrayList<>(manifests());
        later.removeAll(Set.copyOf(names));
        if (!spareNamed(unused, stored, later, own, _ -> false)) unused.clear();
        for (Hash hash : unused) {
            if (clock.millis() - startMillis < RENEW_AFTER.toMillis()) store.delete(pieces + "/" + hash);
        }
        withdraw(removal);
    }

    /// Takes what these manifests name out of `unused`, and says whether all could be read.
    private boolean spareNamed(
            Set<Hash> unused, Set<Hash> stored, List<String> names, String own, Predicate<Listed> obsolete)
            throws ObjectStoreException {
        boolean knowsAllUses = true;
        for (String name : names) {
            Listed listed = read(name);
            Manifest.Signed signed = listed.signed();
            if (!name.equals(own) && obsolete.test(listed)) withdraw(name);
            else if (signed == null || mayBeMisread(signed, name.equals(own), stored)) knowsAllUses = false;
            else signed.manifest().files().forEach(file -> file.hashes().forEach(unused::remove));
        }
        return knowsAllUses;
    }

    /// One that an earlier key has signed is not authentic either, but names no piece that the store lacks.
    private boolean mayBeMisread(Manifest.Signed signed, boolean isOwn, Set<Hash> stored) {
        return (isOwn || !stored.containsAll(signed.manifest().hashes())) && !isAuthentic(signed);
    }

    Listed read(String name) throws ObjectStoreException {
        byte[] bytes = ReadingRoom.getAll(store, pathOf(name), MAX_MANIFEST_BYTES);
        if (bytes == null) return new Listed(name, null, false);
        try {
            Manifest.Signed signed = Reader.decode(bytes, Manifest.Signed::read);
            if (signed.manifest().isOf(series)) return new Listed(name, signed, false);
        } catch (MalformedException _) {
            // It is damaged.
        }
        return new Listed(name, null, true);
    }

    static String runOf(String name) {
        int at = name.indexOf('-') + 1;
        return name.substring(at, at + RUN_CHARS);
    }

    private static long millisOf(String name) {
        return Long.parseLong(name.substring(0, name.indexOf('-')));
    }

    private List<String> namesIn(String within, Pattern form) throws ObjectStoreException {
        return store.list(within).stream()
                .map(name -> name.substring(name.lastIndexOf('/') + 1))
                .filter(form.asMatchPredicate())
                .toList();
    }
}
