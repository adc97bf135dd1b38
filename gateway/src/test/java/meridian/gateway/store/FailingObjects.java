package meridian.gateway.store;

import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// One process's way to a backup store, which can break between any two calls.
final class FailingObjects implements ObjectStore {
    private final ObjectStore real;
    private long callsLeft = Long.MAX_VALUE;

    FailingObjects(ObjectStore real) {
        this.real = real;
    }

    /// It waits for a call that is under way.
    synchronized void failAfter(long calls) {
        callsLeft = calls;
    }

    @Override
    public synchronized void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        reach().put(name, size, content);
    }

    @Override
    public synchronized byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        return reach().get(name, offset, maxLength);
    }

    @Override
    public synchronized List<String> list(String folder) throws ObjectStoreException {
        return reach().list(folder);
    }

    @Override
    public synchronized void delete(String name) throws ObjectStoreException {
        reach().delete(name);
    }

    private ObjectStore reach() throws ObjectStoreException {
        if (callsLeft-- <= 0) throw new ObjectStoreException("the backup store is out of reach");
        return real;
    }
}
