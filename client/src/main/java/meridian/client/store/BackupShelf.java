package meridian.client.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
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

    private static final Duration RENEW_AFTER = Duration.ofMinutes(5);
    /// Enough for as many pieces as can be listed, which is an index of some terabytes.
    private static final int MAX_MANIFEST_BYTES = 12 << 20;

    /// The banks that share a store take turns to read its listings and manifests, so that the memory which it can
    /// make them use does not grow with their number.
    private static final Map<ObjectStore, Lock> TURNS = Collections.synchronizedMap(new WeakHashMap<>());

    /// A bank has eight gateways at most, each with a few.
    private static final int MOST_HELD = 256;

    private static final int READ_BYTES = 4 << 20;
    private static final Pattern MANIFEST = Pattern.compile("\\d{1,18}-[0-9a-f-]{36}");
    private static final String REMOVING = ".removing";
    private static final Pattern REMOVAL = Pattern.compile(MANIFEST.pattern() + Pattern.quote(REMOVING));
    private static final Pattern PIECE = Pattern.compile("[0-9a-f]{64}");

    /// @param signed null if it is unreadable, or went away after the listing
    record Listed(String name, Manifest.@Nullable Signed signed) {
        long createdMillis() {
            return Long.parseLong(name.substring(0, name.indexOf('-')));
        }
    }

    @FunctionalInterface
    interface Sink {
        void accept(int offset, byte[] bytes) throws IOException;
    }

    @FunctionalInterface
    private interface Reading<T> {
        T read() throws ObjectStoreException;
    }

    /// The place of the manifest that this gateway works on. Its pieces never change.
    final class Claim {
        private final String name = clock.millis() + "-" + UUID.randomUUID();
        private @Nullable Manifest published;

        String name() {
            return name;
        }

        /// Signs a manifest with the present key, stores it in place of the claim's last, and reads it back.
        void publish(Manifest manifest) throws ObjectStoreException {
            Manifest renewed = manifest.at(clock.millis());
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
    private final InstantSource clock;
    private final String manifests;
    private final String pieces;
    private final String ownRemovals = "-" + UUID.randomUUID() + REMOVING;

    BackupShelf(ObjectStore store, BackupOwner owner, Supplier<Signer> key, InstantSource clock) {
        this(store, BackupSeries.IDS, owner, key, clock);
    }

    BackupShelf(ObjectStore store, BackupSeries series, BackupOwner owner, Supplier<Signer> key, InstantSource clock) {
        this.store = store;
        this.series = series;
        this.owner = owner;
        this.key = key;
        this.clock = clock;
        String folder = series.folderOf(owner.domain().ledger(), owner.bank());
        manifests = folder + "/manifests";
        pieces = folder + "/pieces";
    }

    BackupShelf of(BackupSeries other) {
        return new BackupShelf(store, other, owner, key, clock);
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
        return new Claim();
    }

    /// Only the payment key in use vouches for a backup. Its holder could pay twice anyway, and a key that was
    /// replaced may be a thief's. But messages must outlive a change of that key, and only the bank's secret can
    /// seal a piece of theirs. Views are rewound after a restart ceremony, so they may be from before one.
    boolean isTrusted(Manifest.Signed signed) {
        Manifest manifest = signed.manifest();
        if (!manifest.isOf(series) || manifest.summary().bank() != owner.bank()) return false;
        if (series == BackupSeries.IDS && manifest.restartEpoch() != owner.restartEpoch()) return false;
        return series == BackupSeries.KEPT || owner.domain().verify(key.get().key(), manifest, signed.signature());
    }

    /// Those that are trusted, by name.
    Map<String, Manifest> trusted() throws ObjectStoreException {
        return inTurn(() -> {
            var found = new TreeMap<String, Manifest>();
            for (String name : manifests()) {
                Manifest.Signed signed = read(name);
                if (signed != null && isTrusted(signed) && found.size() < MOST_HELD) found.put(name, signed.manifest());
            }
            return found;
        });
    }

    /// The names of those that the store says it has. Each is read only when it is needed, and then let go.
    List<String> manifests() throws ObjectStoreException {
        return inTurn(() -> namesIn(manifests, MANIFEST));
    }

    /// The backup that reaches furthest among those that are trusted and `wanted`, and whose pieces are listed and not
    /// `spoilt`.
    Optional<Manifest> newestWhole(Set<Hash> spoilt, Predicate<Manifest> wanted) throws ObjectStoreException {
        return inTurn(() -> {
            Set<Hash> usable = pieces();
            usable.removeAll(spoilt);
            Manifest best = null;
            for (String name : manifests()) {
                Manifest.Signed signed = read(name);
                if (signed == null
                        || !isTrusted(signed)
                        || !wanted.test(signed.manifest())
                        || !usable.containsAll(signed.manifest().hashes())) continue;
                if (best == null || signed.manifest().reach() > best.reach()) best = signed.manifest();
            }
            return Optional.ofNullable(best);
        });
    }

    /// Those of a published manifest's pieces that the store says it has, and that nobody will remove.
    Set<Hash> listedOf(Manifest manifest) throws ObjectStoreException {
        Set<Hash> listed = manifest.hashes();
        inTurn(() -> {
            for (String removal : namesIn(manifests, REMOVAL)) requireNoneIn(removal, listed);
            return listed.retainAll(pieces());
        });
        return listed;
    }

    /// A list that a failure has left behind binds nobody once it is twice as old as a removal may last.
    private void requireNoneIn(String removal, Set<Hash> needed) throws ObjectStoreException {
        boolean isOver = removal.endsWith(ownRemovals)
                || clock.millis() - new Listed(removal, null).createdMillis() > 2 * RENEW_AFTER.toMillis();
        if (isOver) {
            withdraw(removal);
            return;
        }
        byte[] doomed = store.get(manifests + "/" + removal, 0, MAX_MANIFEST_BYTES);
        for (var in = new Reader(doomed == null ? new byte[0] : doomed); in.remaining() >= Hash.BYTES; ) {
            if (needed.contains(Hash.read(in)))
                throw new ObjectStoreException("another gateway is just removing a piece that this backup needs");
        }
    }

    void withdraw(String manifest) throws ObjectStoreException {
        store.delete(manifests + "/" + manifest);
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
            byte[] bytes = store.get(pieces + "/" + piece.hash(), offset, length);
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
        inTurn(() -> {
            // Pieces are listed first, so the manifest of each has been published before the manifests are read.
            Set<Hash> unused = pieces();
            List<String> names = manifests();
            if (!names.contains(own))
                throw new ObjectStoreException("the store does not list a manifest that it has just stored");
            if (!spareNamed(unused, names, own, obsolete) || unused.isEmpty()) return false;

            long startMillis = clock.millis();
            String removal = startMillis + ownRemovals;
            var doomed = new Writer();
            unused.forEach(doomed::put);
            byte[] bytes = doomed.toBytes();
            store.put(manifests + "/" + removal, bytes.length, () -> new ByteArrayInputStream(bytes));
            var later = new ArrayList<>(manifests());
            later.removeAll(Set.copyOf(names));
            if (!spareNamed(unused, later, own, _ -> false)) unused.clear();
            for (Hash hash : unused) {
                if (clock.millis() - startMillis < RENEW_AFTER.toMillis()) store.delete(pieces + "/" + hash);
            }
            withdraw(removal);
            return true;
        });
    }

    /// Takes what these manifests name out of `unused`, and says whether all could be read.
    private boolean spareNamed(Set<Hash> unused, List<String> names, String own, Predicate<Listed> obsolete)
            throws ObjectStoreException {
        boolean knowsAllUses = true;
        for (String name : names) {
            Manifest.Signed signed = read(name);
            if (!name.equals(own) && obsolete.test(new Listed(name, signed))) withdraw(name);
            else if (signed == null || (name.equals(own) && !isTrusted(signed))) knowsAllUses = false;
            else signed.manifest().files().forEach(file -> file.hashes().forEach(unused::remove));
        }
        return knowsAllUses;
    }

    private <T> T inTurn(Reading<T> reading) throws ObjectStoreException {
        Lock turn = TURNS.computeIfAbsent(store, _ -> new ReentrantLock(true));
        try {
            turn.lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ObjectStoreException("it was given up while it waited for the store", e);
        }
        try {
            return reading.read();
        } finally {
            turn.unlock();
        }
    }

    private Manifest.@Nullable Signed read(String name) throws ObjectStoreException {
        byte[] bytes = store.get(manifests + "/" + name, 0, MAX_MANIFEST_BYTES);
        try {
            Manifest.Signed signed = bytes == null ? null : Reader.decode(bytes, Manifest.Signed::read);
            return signed != null && signed.manifest().isOf(series) ? signed : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    private List<String> namesIn(String folder, Pattern form) throws ObjectStoreException {
        return store.list(folder).stream()
                .map(name -> name.substring(name.lastIndexOf('/') + 1))
                .filter(form.asMatchPredicate())
                .toList();
    }
}
