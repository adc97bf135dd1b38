package meridian.client.store;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// A store whose calls a test can watch, hold up, fail or spoil.
final class FaultyStore implements ObjectStore {
    interface Hook {
        void before(String verb, String name) throws Exception;
    }

    private final ObjectStore honest;
    volatile Hook hook = (_, _) -> {};
    volatile boolean spoilsPieces;
    volatile boolean hidesManifests;
    final AtomicLong storedBytes = new AtomicLong();
    final AtomicLong longestRead = new AtomicLong();

    FaultyStore(ObjectStore honest) {
        this.honest = honest;
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        before("put", name);
        boolean spoils = spoilsPieces && name.contains("/pieces/");
        honest.put(name, size, spoils ? () -> new ByteArrayInputStream(new byte[(int) size]) : content);
        storedBytes.addAndGet(size);
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        before("get", name);
        byte[] bytes = honest.get(name, offset, maxLength);
        if (bytes != null) longestRead.accumulateAndGet(bytes.length, Math::max);
        return bytes;
    }

    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        before("list", folder);
        return hidesManifests && folder.endsWith("/manifests") ? List.of() : honest.list(folder);
    }

    @Override
    public void delete(String name) throws ObjectStoreException {
        before("delete", name);
        honest.delete(name);
    }

    private void before(String verb, String name) throws ObjectStoreException {
        try {
            hook.before(verb, name);
        } catch (Exception e) {
            throw new ObjectStoreException("cannot " + verb + " " + name, e);
        }
    }
}
