package meridian.gateway.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// A backup store in memory that loses nothing, and answers each call as a test's rule says.
final class UnreliableBucket implements ObjectStore {
    enum Verb {
        PUT,
        GET,
        LIST,
        DELETE
    }

    enum Answer {
        TRUE,
        REFUSED,
        /// A read finds nothing, and a listing is empty.
        ABSENT,
        /// A read has a bit flipped.
        FALSE
    }

    /// It may block.
    @FunctionalInterface
    interface Rule {
        Rule HONEST = (_, _) -> Answer.TRUE;

        Answer of(Verb verb, String name) throws InterruptedException;
    }

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    final AtomicLong reads = new AtomicLong();
    volatile Rule rule = Rule.HONEST;

    /// @param kind `manifests` or `pieces`
    List<String> namesOf(String series, String kind) {
        return objects.keySet().stream()
                .filter(name -> name.startsWith(series + "/") && name.contains("/" + kind + "/") && !name.contains("."))
                .toList();
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        var _ = answer(Verb.PUT, name);
        try (InputStream in = content.get()) {
            objects.put(name, in.readAllBytes());
        } catch (IOException e) {
            throw new ObjectStoreException("cannot read " + name, e);
        }
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        reads.incrementAndGet();
        Answer answer = answer(Verb.GET, name);
        byte[] all = objects.get(name);
        if (all == null || answer == Answer.ABSENT) return null;
        byte[] part = Arrays.copyOfRange(all, (int) offset, (int) Math.min(all.length, offset + maxLength));
        if (answer == Answer.FALSE && part.length > 0) part[Math.floorMod(name.hashCode(), part.length)] ^= 1;
        return part;
    }

    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        if (answer(Verb.LIST, folder) == Answer.ABSENT) return List.of();
        return List.copyOf(objects.subMap(folder + "/", folder + "0").keySet());
    }

    @Override
    public void delete(String name) throws ObjectStoreException {
        var _ = answer(Verb.DELETE, name);
        objects.remove(name);
    }

    private Answer answer(Verb verb, String name) throws ObjectStoreException {
        try {
            Answer answer = rule.of(verb, name);
            if (answer != Answer.REFUSED) return answer;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new ObjectStoreException("the store refuses " + verb + " of " + name);
    }
}
