package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;

/// Gives each shard its credits of a page of the feed. Most pages have few, so a shard with none is woken only now and
/// then, or when more than the height and the time has changed. It belongs to the store's loop.
final class PageShares {
    static final long BETWEEN_ROUNDS_NANOS = 100_000_000;

    private final int shards;
    private final ToIntFunction<UUID> shardOf;
    private final BiConsumer<Integer, OfferTask.Page> sender;
    private final LongSupplier clockNanos;
    private Seen toldToAll = Seen.NOTHING;
    private long toldNanos;

    PageShares(
            int shards,
            ToIntFunction<UUID> shardOf,
            BiConsumer<Integer, OfferTask.Page> sender,
            LongSupplier clockNanos) {
        this.shards = shards;
        this.shardOf = shardOf;
        this.sender = sender;
        this.clockNanos = clockNanos;
    }

    void send(CreditPage page) {
        var shares = new ArrayList<List<Fate>>(shards);
        for (int i = 0; i < shards; i++) shares.add(new ArrayList<>());
        for (Fate credit : page.credits())
            shares.get(shardOf.applyAsInt(credit.id())).add(credit);
        long nowNanos = clockNanos.getAsLong();
        boolean isForAll = nowNanos - toldNanos >= BETWEEN_ROUNDS_NANOS || concernsAll(page.seen());
        if (isForAll) {
            toldToAll = page.seen();
            toldNanos = nowNanos;
        }
        for (int i = 0; i < shards; i++) {
            if (isForAll || !shares.get(i).isEmpty()) sender.accept(i, new OfferTask.Page(shares.get(i), page.seen()));
        }
    }

    /// Before version 5 of the rules there is no stamp, and each acceptance waits for a height.
    private boolean concernsAll(Seen now) {
        return !toldToAll.hasCaughtUp()
                || now.stamp() == null
                || !now.stamp().equals(toldToAll.stamp())
                || !now.floor().equals(toldToAll.floor());
    }
}
