package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.ByteArrayInputStream;
import java.lang.System.Logger.Level;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Map;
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
import meridian.gateway.exchange.Spool.Item;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// One bank's copies of messages in the backup store, for those whose sender and receiver share a disk. The store is
/// not
/// trusted, so they are encrypted. Any thread may call it.
final class LetterShelf {
    private static final System.Logger LOG = System.getLogger(LetterShelf.class.getName());
    private static final int TAG_BYTES = 16;

    /// A name holds the hash of its letter, and has a key of its own. So no key encrypts two texts.
    private static final GCMParameterSpec NONCE = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);

    /// A store can block for minutes, which must not hold up the spool's writers.
    static final Executor CALLERS = Executors.newFixedThreadPool(
            8, Thread.ofPlatform().daemon().name("shelf-", 0).factory());

    private final ObjectStore store;
    private final String folder;
    private final SaltKeys keys;
    private final BooleanSupplier isAnotherDisk;
    private final Map<Item, CompletableFuture<Boolean>> lastPuts = new ConcurrentHashMap<>();

    /// @param isAnotherDisk may block
    LetterShelf(ObjectStore store, String folder, SaltKeys keys, BooleanSupplier isAnotherDisk) {
        this.store = store;
        this.folder = folder;
        this.keys = keys;
        this.isAnotherDisk = isAnotherDisk;
    }

    /// See [Spool#shelve].
    CompletableFuture<Boolean> put(Item item, byte[] letter) {
        var putting = CompletableFuture.supplyAsync(() -> isAnotherDisk.getAsBoolean() && write(item, letter), CALLERS);
        lastPuts.put(item, putting);
        return putting;
    }

    void remove(Item item) {
        CompletableFuture<Boolean> last = lastPuts.remove(item);
        if (last == null) return;
        var _ = last.thenRunAsync(
                () -> {
                    try {
                        store.delete(nameOf(item));
                    } catch (ObjectStoreException e) {
                        report("delete", e);
                    }
                },
                CALLERS);
    }

    /// Puts back what the spool lacks, and runs `then` if there was any. It blocks, and says whether nothing is left to
    /// try again.
    boolean restore(Spool spool, Runnable then) {
        boolean isWhole = true;
        boolean hasRestored = false;
        try {
            for (String name : store.list(folder)) {
                Item item = FolderSpool.itemNamed(name.substring(folder.length() + 1), 0);
                byte[] sealed = item == null ? null : store.get(name, 0, Letter.MAX_BYTES + TAG_BYTES);
                if (item == null || sealed == null) continue;
                byte[] letter = open(name, sealed);
                if (letter == null) {
                    LOG.log(Level.ERROR, name + " in the backup store is damaged, or its salt secret is missing here");
                    isWhole = false;
                    continue;
                }
                var whole = new Item(item.side(), item.bank(), item.ref(), item.madeMs(), letter.length);
                lastPuts.putIfAbsent(whole, completedFuture(true));
                if (Arrays.equals(letter, spool.read(whole))) continue;
                isWhole &= spool.put(whole, letter).join();
                hasRestored = true;
            }
        } catch (ObjectStoreException e) {
            report("read", e);
            isWhole = false;
        }
        if (hasRestored) then.run();
        return isWhole;
    }

    private boolean write(Item item, byte[] letter) {
        String name = nameOf(item);
        byte[] sealed =
                requireNonNull(run(Cipher.ENCRYPT_MODE, keys.keysOfCopy(name).getFirst(), letter));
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
