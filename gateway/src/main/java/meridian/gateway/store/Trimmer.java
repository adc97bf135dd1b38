package meridian.gateway.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.core.Gateway;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView.Stretch;
import meridian.gateway.store.Volumes.Volume;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Chooses when a store begins a [volume][Volumes], and when it drops one. It does neither before the switch to version
/// 5 of the rules. Forgetting cannot be undone, so it goes by the earlier of the ledger's time and the gateway's. It
/// belongs to the store's loop.
final class Trimmer {
    /// Each volume that is kept costs a look-up one more read of a filter, and fewer would take more of the disk.
    private static final int VOLUMES_OF_A_HORIZON = 2;

    private final Gateway gateway;
    private final Loop loop;
    private final long horizonMs;

    /// Where the search for old rejections goes on, or null if none is under way.
    private byte @Nullable [] swept;

    Trimmer(Gateway gateway, Loop loop, Duration horizon) {
        this.gateway = gateway;
        this.loop = loop;
        horizonMs = horizon.toMillis();
    }

    /// A crash may have cut the last trim short.
    void begin(CreditRows rows) {
        if (rows.floor().equals(CreditFloor.NONE)) return;
        rows.reclaim();
        swept = new byte[0];
    }

    /// Call it before the page's rows are made.
    void beforePage(CreditRows rows, Stretch page) {
        CutOver.Fifth fifth = gateway.agents().fifth();
        if (fifth == null || page.entries().isEmpty() || page.fromHeight() <= fifth.height()) return;
        long firstMs = page.entries().getFirst().timeMs();
        long nowMs = Math.min(firstMs, loop.wallMillis());
        Volumes volumes = rows.volumes();
        if (volumes.sinceMs() == 0) rows.divide(volumes.agingFrom(nowMs));
        else if (nowMs - volumes.sinceMs() >= horizonMs / VOLUMES_OF_A_HORIZON)
            rows.divide(
                    volumes.followedBy(new Volume(page.fromHeight(), firstMs)).agingFrom(nowMs));
    }

    /// Call it once the page is written.
    void afterPage(CreditRows rows) {
        if (gateway.agents().fifth() == null) return;
        Volumes left = rows.volumes().trimmedTo(horizonAt(), hasEarlierPayments());
        if (left.first() != rows.volumes().first()) {
            rows.divide(left);
            begin(rows);
        }
        if (swept != null) swept = rows.sweepUnpaid(swept);
    }

    /// Whether a store with no credits may leave out the beginning of the feed.
    boolean maySkip() {
        CutOver.Fifth fifth = gateway.agents().fifth();
        return fifth != null && !hasEarlierPayments() && fifth.timeMillis() < horizonAt();
    }

    /// Searches the feed for the last entry that is behind the horizon. It gives the volumes of a store that begins
    /// there, and fails as a [Gateway]'s read does.
    CompletableFuture<Volumes> volumesAtHorizon(LongFunction<CompletableFuture<Stretch>> pages) {
        CutOver.Fifth fifth = gateway.agents().fifth();
        if (fifth == null) return completedFuture(Volumes.ONE);
        long timeMs = horizonAt();
        return gateway.withOwnFloor()
                .facts(0, FeedReader.PAGE_TIMEOUT)
                .thenCompose(now -> search(pages, fifth.height() + 1, now.height(), timeMs, Volumes.ONE));
    }

    private static CompletableFuture<Volumes> search(
            LongFunction<CompletableFuture<Stretch>> pages, long low, long high, long timeMs, Volumes best) {
        if (low > high) return completedFuture(best);
        long middle = (low + high) >>> 1;
        return pages.apply(middle).thenCompose(page -> {
            List<FeedEntry> entries = page.entries();
            if (entries.isEmpty() || entries.getFirst().timeMs() > timeMs)
                return search(pages, low, middle - 1, timeMs, best);
            FeedEntry old = entries.getFirst();
            Volumes from = Volumes.ONE
                    .followedBy(new Volume(old.height(), old.timeMs()))
                    .agingFrom(old.timeMs())
                    .trimmedTo(timeMs, false);
            return search(pages, old.height() + 1, high, timeMs, from);
        });
    }

    private long horizonAt() {
        return Math.min(loop.wallMillis(), gateway.agents().timeMillis()) - horizonMs;
    }

    /// Only their names keep the bank from paying a renamed copy of one again.
    private boolean hasEarlierPayments() {
        return !FourthRules.holdUnder(gateway.genesis().rulesVersion());
    }
}
