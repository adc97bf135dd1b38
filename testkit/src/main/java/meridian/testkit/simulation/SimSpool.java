package meridian.testkit.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.exchange.Spool;
import org.jspecify.annotations.Nullable;

/// It outlives a process, and ends with its disk.
public final class SimSpool implements Spool {
    private final Map<Item, byte[]> letters = new LinkedHashMap<>();
    private boolean isFailing;

    /// Meanwhile it can neither write nor read a message.
    public void setFailing(boolean fails) {
        isFailing = fails;
    }

    @Override
    public List<Item> items(Side side) {
        return letters.keySet().stream().filter(item -> item.side() == side).toList();
    }

    @Override
    public CompletableFuture<Boolean> put(Item item, byte[] letter) {
        if (!isFailing) letters.put(item, letter);
        return CompletableFuture.completedFuture(!isFailing);
    }

    @Override
    public byte @Nullable [] read(Item item) {
        return isFailing ? null : letters.get(item);
    }

    @Override
    public void remove(Item item) {
        letters.remove(item);
    }
}
