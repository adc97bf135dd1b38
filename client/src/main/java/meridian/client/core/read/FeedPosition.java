package meridian.client.core.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import meridian.client.Feed;
import meridian.client.Lineage;
import meridian.client.RestartedException;
import meridian.client.UnavailableException;
import meridian.client.core.trust.Certificates;
import meridian.protocol.proof.EpochChain;

/// Where a reader of the feed stands. A restart ceremony may use heights again, so they alone do not say.
public record FeedPosition(long height, int index, int restarts) {
    public FeedPosition {
        if (height < 1 || index < 0 || restarts < Feed.PRESENT)
            throw new IllegalArgumentException("heights count from 1, and indexes and restarts from 0");
    }

    /// Checks before the read, since a floor of the abandoned branch would make that wait, and again after it. A page
    /// names the restarts that were known before it, so one that raced with a restart is not taken for a later one.
    public CompletableFuture<Feed> read(Certificates certificates, Supplier<CompletableFuture<Feed>> reading) {
        return read(
                certificates,
                reading,
                (page, known) -> new Feed(page.entries(), page.throughHeight(), page.asOf(), known, page.stamp()));
    }

    /// The same for a page of any form, which `naming` joins with the number of restarts.
    public <P, R> CompletableFuture<R> read(
            Certificates certificates, Supplier<CompletableFuture<P>> reading, BiFunction<P, Integer, R> naming) {
        return CompletableFuture.completedFuture(certificates.epochs()).thenCompose(before -> {
            requireOn(before);
            return reading.get().thenApply(page -> {
                requireOn(certificates.epochs());
                return naming.apply(page, before.restarts().size());
            });
        });
    }

    /// Refuses unless all below it is still on the ledger.
    private void requireOn(EpochChain epochs) {
        if (restarts == Feed.PRESENT) return;
        var known = new Lineage(epochs.restarts());
        if (restarts > known.restarts())
            throw new UnavailableException("this gateway knows of " + known.restarts() + " restarts");
        long from = known.firstReplacedSince(restarts);
        if (height > from || (height == from && index > 0)) throw new RestartedException(from, known.restarts());
    }
}
