package meridian.gateway.limit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import meridian.client.LedgerFacts;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Finds one token's [DaySum]. The day is the date in UTC of the ledger's time, as a quorum has lately confirmed it.
/// So no clock of a gateway's can begin another. Any thread may call it.
final class TokenSum {
    static final long DAY_MS = Duration.ofDays(1).toMillis();

    /// For so long a hand is spent with no new word of a quorum.
    private static final long TRUSTED_MS = 3_000;

    /// @param height which a quorum has confirmed since the call
    record Today(DaySum sum, long height) {}

    final String token;
    private final Gateway gateway;
    private final SaltKeys keys;
    private final Loop loop;
    private final RandomGenerator random;
    private volatile @Nullable DaySum latest;
    private @Nullable CompletableFuture<Today> shared;
    private boolean isLeaving;

    TokenSum(String token, Gateway gateway, SaltKeys keys, Loop loop, RandomGenerator random) {
        this.token = token;
        this.gateway = gateway;
        this.keys = keys;
        this.loop = loop;
        this.random = random;
    }

    /// It may be of an earlier day or lineage.
    @Nullable
    DaySum latest() {
        return latest;
    }

    /// Asks a quorum.
    CompletableFuture<Today> confirm(Duration timeout) {
        Gateway view = gateway.untilRestart();
        long askedNanos = loop.nanoTime();
        return view.facts(LedgerCalls.NEWEST, timeout)
                .thenApplyAsync(facts -> new Today(adopt(view, facts, askedNanos), facts.height()), loop::post);
    }

    /// Asks only if the last word is old, and once for all who come meanwhile.
    synchronized CompletableFuture<DaySum> today() {
        DaySum known = latest;
        if (known != null && known.isConfirmed()) return CompletableFuture.completedFuture(known);
        if (shared == null || shared.isDone()) shared = confirm(Bookkeeper.PATIENCE);
        return shared.thenApply(Today::sum);
    }

    private synchronized DaySum adopt(Gateway view, LedgerFacts facts, long askedNanos) {
        if (view.isOutdated()) throw new UnavailableException("the ledger has been restarted");
        int day = Math.toIntExact(facts.timeMillis() / DAY_MS);
        DaySum sum = latest;
        if (sum == null || day > sum.day || !sum.lineage().equals(view.lineage())) {
            if (sum != null) sum.close();
            sum = new DaySum(token, day, keys.keyOfSum(token, day), new Bookkeeper(view, loop, random), this::renew);
            if (isLeaving) {
                var _ = sum.leave();
            }
            latest = sum;
        }
        long leftMs = (sum.day + 1) * DAY_MS - facts.timeMillis();
        sum.confirmed(facts.height(), askedNanos + TimeUnit.MILLISECONDS.toNanos(Math.min(leftMs, TRUSTED_MS)));
        return sum;
    }

    private void renew() {
        var _ = confirm(Bookkeeper.PATIENCE);
    }

    synchronized CompletableFuture<?> leave() {
        isLeaving = true;
        DaySum sum = latest;
        return sum == null
                ? CompletableFuture.completedFuture(null)
                : sum.marks.flushed().thenCompose(_ -> sum.leave());
    }
}
