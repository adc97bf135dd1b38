package meridian.client.store;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Semaphore;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Bounds the memory of the large reads that a process has under way at one store, however many banks it has. Small
/// reads wait for nobody.
final class ReadingRoom {
    static final int SMALL_BYTES = 256 << 10;

    private static final int ROOM_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 12 << 20, 256 << 20);
    private static final Map<ObjectStore, Semaphore> ROOMS = Collections.synchronizedMap(new WeakHashMap<>());

    private ReadingRoom() {}

    /// See [ObjectStore#get]. It reads 12 MiB at most.
    static byte @Nullable [] get(ObjectStore store, String name, long offset, int maxLength)
            throws ObjectStoreException {
        if (maxLength <= SMALL_BYTES) return store.get(name, offset, maxLength);
        Semaphore room = ROOMS.computeIfAbsent(store, _ -> new Semaphore(ROOM_BYTES, true));
        try {
            room.acquire(maxLength);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ObjectStoreException("it was given up while it waited for the store", e);
        }
        try {
            return store.get(name, offset, maxLength);
        } finally {
            room.release(maxLength);
        }
    }

    /// For an object that is as a rule small.
    static byte @Nullable [] getAll(ObjectStore store, String name, int maxLength) throws ObjectStoreException {
        byte[] start = store.get(name, 0, SMALL_BYTES);
        return start == null || start.length < SMALL_BYTES ? start : get(store, name, 0, maxLength);
    }
}
