package meridian.testkit.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.exchange.Spool;
import org.jspecify.annotations.Nullable;

/// It outlives a process, and ends with its disk.
final class SimSpool implements Spool {
    private final Map<Item, byte[]> letters = new LinkedHashMap<>();

    @Override
    public List<Item> items(Side side) {
        return letters.keySet().stream().filter(item -> item.side() == side).toList();
    }

    @Override
    public CompletableFuture<Boolean> put(Item item, byte[] letter) {
        letters.put(item, letter);
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public byte @Nullable [] read(Item item) {
        return letters.get(item);
    }

    @Override
    public void remove(Item item) {
        letters.remove(item);
    }
}
