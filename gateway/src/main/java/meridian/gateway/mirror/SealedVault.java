package meridian.gateway.mirror;

import java.io.ByteArrayInputStream;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import meridian.client.store.Chores;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.SealedObjects;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;

/// The [ChunkVault] in a real backup store, encrypted with the bank's salt secret.
public final class SealedVault implements ChunkVault {
    private static final System.Logger LOG = System.getLogger(SealedVault.class.getName());

    @FunctionalInterface
    private interface Errand<T> {
        T run() throws ObjectStoreException;
    }

    private final ObjectStore store;
    private final String folder;
    private final SaltKeys keys;
    private final BooleanSupplier isASecondDisk;
    private final Chores chores = new Chores();
    private boolean isFailing;

    /// @param whose the ledger and the bank
    /// @param isASecondDisk may block
    public SealedVault(ObjectStore store, String whose, SaltKeys keys, BooleanSupplier isASecondDisk) {
        this.store = store;
        folder = "mirror/" + whose;
        this.keys = keys;
        this.isASecondDisk = isASecondDisk;
    }

    @Override
    public CompletableFuture<Boolean> put(String name, byte[] content) {
        return run(() -> {
            if (!isASecondDisk.getAsBoolean()) return false;
            byte[] sealed = SealedObjects.seal(keys, pathOf(name), content);
            store.put(pathOf(name), sealed.length, () -> new ByteArrayInputStream(sealed));
            return true;
        });
    }

    @Override
    public CompletableFuture<List<String>> list() {
        return run(() -> store.list(folder).stream()
                .map(path -> path.substring(folder.length() + 1))
                .toList());
    }

    @Override
    public CompletableFuture<byte[]> get(String name) {
        return run(() -> {
            byte[] sealed = store.get(pathOf(name), 0, 2 * VaultRuns.MOST_BYTES);
            byte[] content = sealed == null ? null : SealedObjects.open(keys, pathOf(name), sealed);
            if (sealed != null && content == null)
                LOG.log(Level.ERROR, pathOf(name) + " is damaged, or its salt secret is missing here");
            return content == null ? new byte[0] : content;
        });
    }

    @Override
    public void delete(String name) {
        var _ = run(() -> {
            store.delete(pathOf(name));
            return name;
        });
    }

    private String pathOf(String name) {
        return folder + "/" + name;
    }

    private <T> CompletableFuture<T> run(Errand<T> errand) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        T result = errand.run();
                        isFailing = false;
                        return result;
                    } catch (ObjectStoreException e) {
                        if (!isFailing) LOG.log(Level.WARNING, "cannot use " + folder + ": " + e.getMessage());
                        isFailing = true;
                        throw new CompletionException(e);
                    }
                },
                chores);
    }
}
