package meridian.gateway.iso;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import meridian.client.Feed;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.gateway.iso.UnsealedFile.Paid;
import meridian.protocol.proof.FeedEntry;

/// Picks a bank's [UnsealedTransfers] from its proven feed, up to a block that release 1.0.0 cannot have made.
record UnsealedFeed(Gateway gateway) implements UnsealedFile.Source {
    private static final System.Logger LOG = System.getLogger(UnsealedFeed.class.getName());
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Override
    public void pourInto(UnsealedFile.Sink sink) throws IOException, InterruptedException {
        long through = 0;
        do {
            long from = through + 1;
            Feed page = insist(() -> gateway.withOwnFloor().withNoCaller().feed(from, 0, Feed.PRESENT, from, PATIENCE));
            for (FeedEntry each : page.entries()) {
                if (isUnsealed(each)) sink.add(new Paid(each.id(), each.account(), each.counterparty(), each.amount()));
            }
            through = page.throughHeight();
        } while (isOfFirstRelease(through));
    }

    private static boolean isUnsealed(FeedEntry entry) {
        return entry.event() == FeedEntry.Event.TRANSFER
                && !entry.payee()
                && entry.reference().isEmpty()
                && Ids.mayBeDerived(entry.id());
    }

    private boolean isOfFirstRelease(long height) throws InterruptedException {
        return insist(() -> gateway.blockVersion(height, PATIENCE)) == 1;
    }

    /// Asks until it is answered, or the gateway stops.
    private <T> T insist(Supplier<CompletableFuture<T>> question) throws InterruptedException {
        for (boolean isFirst = true; ; isFirst = false) {
            try {
                return question.get().get();
            } catch (ExecutionException e) {
                Thread.sleep(PAUSE);
                if (gateway.status().state() == GatewayState.STOPPED) throw new InterruptedException();
                if (isFirst) LOG.log(Level.INFO, "cannot read yet what release 1.0.0 paid: " + e.getMessage());
            }
        }
    }
}
