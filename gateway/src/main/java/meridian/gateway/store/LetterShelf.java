package meridian.gateway.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.ByteArrayInputStream;
import java.lang.System.Logger.Level;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import meridian.client.post.Letter;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// One bank's copies of messages in the backup store, for those whose sender and receiver share a disk, and of its
/// inbox's mark. The store is not trusted, so they are sealed. Any thread may call it.
public final class LetterShelf {
    private static final System.Logger LOG = System.getLogger(LetterShelf.class.getName());
    private static final int TAG_BYTES = 16;
    private static final String MARK = ".mark";
    private static final int MOST_MARK_BYTES = 256;

    /// A name holds the hash of its letter, and has a key of its own. So no key encrypts two texts.
    private static final GCMParameterSpec NONCE = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);

    /// A store can block for minutes, which must not hold up the spool's writers.
    public static final Executor CALLERS = Executors.newFixedThreadPool(
            8, Thread.ofPlatform().daemon().name("shelf-", 0).factory());

    private final ObjectStore store;
    private final String folder;
    private final SaltKeys keys;
    private final BooleanSupplier isAnotherDisk;

    /// By the name of each copy that the store may have.
    private final Map<String, CompletableFuture<Boolean>> lastPuts = new ConcurrentHashMap<>();

    private volatile boolean isListed;

    /// @param isAnotherDisk may block
    public LetterShelf(ObjectStore store, String folder, SaltKeys keys, BooleanSupplier isAnotherDisk) {
        this.store = store;
        this.folder = folder;
        this.keys = keys;
        this.isAnotherDisk = isAnotherDisk;
    }

    /// See [Spool#shelve].
    CompletableFuture<Boolean> put(Item item, byte[] letter) {
        var putting = CompletableFuture.supplyAsync(() -> isAnotherDisk.getAsBoolean() && write(item, letter), CALLERS);
        lastPuts.put(nameOf(item), putting);
        return putting;
    }

    /// Until then, the store may have a copy of any message.
    boolean isListed() {
        return isListed;
    }

    boolean mayHave(Item item) {
        return item.side() == Spool.Side.PAID && (!isListed || lastPuts.containsKey(nameOf(item)));
    }

    /// Completes on any thread, with whether the store is rid of it.
    CompletableFuture<Boolean> remove(Item item) {
        return lastPuts.getOrDefault(nameOf(item), completedFuture(true)).thenApplyAsync(_ -> delete(item), CALLERS);
    }

    /// The same, but it blocks and waits for no [#put].
    boolean delete(Item item) {
        try {
            store.delete(nameOf(item));
            lastPuts.remove(nameOf(item));
            return true;
        } catch (ObjectStoreException e) {
            report("delete", e);
            return false;
        }
    }

    /// It blocks. Null if the store fails.
    @Nullable
    List<Item> list() {
        try {
            List<Item> items = store.list(folder).stream()
                    .map(name -> FolderSpool.itemNamed(name.substring(folder.length() + 1), 0))
                    .filter(Objects::nonNull)
                    .toList();
            items.forEach(item -> lastPuts.putIfAbsent(nameOf(item), completedFuture(true)));
            isListed = true;
            return items;
        } catch (ObjectStoreException e) {
            report("list", e);
            return null;
        }
    }

    /// It blocks, and answers like [Spool#read]. A damaged copy cannot be told from one whose secret is yet to come.
    byte @Nullable [] read(Item item) {
        String name = nameOf(item);
        try {
            byte[] sealed = store.get(name, 0, Letter.MAX_BYTES + TAG_BYTES);
            byte[] letter = sealed == null ? new byte[0] : open(name, sealed);
            if (letter == null)
                LOG.log(Level.ERROR, name + " in the backup store is damaged, or its salt secret is missing here");
            return letter;
        } catch (ObjectStoreException e) {
            report("read", e);
            return null;
        }
    }

    /// The inbox's mark, if the store has one that a gateway of this bank has sealed. It blocks.
    Optional<Mark> mark() {
        try {
            byte[] stored = store.get(folder + MARK, 0, MOST_MARK_BYTES);
            if (stored == null) return Optional.empty();
            return Mark.atStartOf(stored)
                    .filter(mark -> sealed(mark).stream().anyMatch(form -> Arrays.equals(form, stored)));
        } catch (ObjectStoreException e) {
            report("read", e);
            return Optional.empty();
        }
    }

    /// It blocks, and says whether the store has it.
    boolean putMark(Mark mark) {
        return put(folder + MARK, sealed(mark).getFirst());
    }

    /// Under each secret. The key of a name that no letter has can only be made by this bank, so it serves as a seal.
    private List<byte[]> sealed(Mark mark) {
        String name = folder + MARK + "/" + HexFormat.of().formatHex(mark.encoded());
        return keys.keysOfCopy(name).stream()
                .map(seal -> new Writer().put(mark).put(seal).toBytes())
                .toList();
    }

    private boolean write(Item item, byte[] letter) {
        String name = nameOf(item);
        Hash key = keys.keysOfCopy(name).getFirst();
        return put(name, requireNonNull(run(Cipher.ENCRYPT_MODE, key, letter)));
    }

    private boolean put(String name, byte[] sealed) {
        try {
            store.put(name, sealed.length, () -> new ByteArrayInputStream(sealed));
            return true;
        } catch (ObjectStoreException e) {
            report("write", e);
            return false;
        }
    }

    private byte @Nullable [] open(String name, byte[] sealed) {
        if (sealed.length < TAG_BYTES) return null;
        for (Hash key : keys.keysOfCopy(name)) {
            byte[] letter = run(Cipher.DECRYPT_MODE, key, sealed);
            if (letter != null) return letter;
        }
        return null;
    }

    /// Null if this key has not sealed it.
    private static byte @Nullable [] run(int mode, Hash key, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, new SecretKeySpec(key.encoded(), "AES"), NONCE);
            return cipher.doFinal(input);
        } catch (AEADBadTagException _) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has AES-GCM", e);
        }
    }

    private String nameOf(Item item) {
        return folder + "/" + FolderSpool.nameOf(item);
    }

    private void report(String verb, ObjectStoreException failure) {
        LOG.log(Level.WARNING, "cannot " + verb + " the messages in the backup store: " + failure.getMessage());
    }
}
