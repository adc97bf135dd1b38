package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.Feed;
import meridian.client.ProvenPage;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.NoCreditProof;
import meridian.protocol.proof.NoCreditProof.Stretch;

/// Gathers the proof that an offer was not paid by its deadline, for a payee that knows of no operation under its id.
/// It keeps nothing, so any gateway of the bank can do it at any later time.
///
/// @param timeLeft for all its reads together
public record Lapses(Gateway gateway, Supplier<Duration> timeLeft) {
    /// From a block before `sinceMs` to one after the deadline, which must have passed.
    public CompletableFuture<NoCreditProof> prove(Ticket ticket, long sinceMs) {
        return lastBefore(sinceMs, Math.max(1, gateway.status().height()), 1)
                .thenCompose(start -> read(ticket, start.commit().height() + 1, new ArrayList<>())
                        .thenCompose(stretches -> gateway.epochs(timeLeft.get())
                                .thenApply(epochs -> new NoCreditProof(
                                        ticket.payer(), ticket.id(), start, stretches, epochs.handoversFrom(0)))));
    }

    /// It goes back in growing steps, since recent blocks are the likeliest and the cheapest.
    private CompletableFuture<Anchor> lastBefore(long timeMs, long above, long step) {
        long height = Math.max(1, above - step);
        return anchorAt(height)
                .thenCompose(anchor -> height == 1 || anchor.commit().timeMillis() < timeMs
                        ? between(timeMs, anchor, above)
                        : lastBefore(timeMs, height, 4 * step));
    }

    private CompletableFuture<Anchor> between(long timeMs, Anchor low, long high) {
        long middle = (low.commit().height() + high) / 2;
        if (middle == low.commit().height()) return completedFuture(low);
        return anchorAt(middle)
                .thenCompose(anchor -> anchor.commit().timeMillis() < timeMs
                        ? between(timeMs, anchor, high)
                        : between(timeMs, low, middle));
    }

    private CompletableFuture<Anchor> anchorAt(long height) {
        return gateway.post().anchorAt(height, timeLeft.get());
    }

    private CompletableFuture<List<Stretch>> read(Ticket ticket, long fromHeight, List<Stretch> stretches) {
        if (stretches.size() == NoCreditProof.MAX_STRETCHES)
            throw new UnavailableException("the feed of that time is too long for one proof");
        return gateway.post().feed(fromHeight, Feed.PRESENT, timeLeft.get()).thenCompose(found -> {
            ProvenPage page = found.proven();
            stretches.add(new Stretch(page.page(), page.anchor()));
            return page.timeMs() > ticket.deadlineMs()
                    ? completedFuture(stretches)
                    : read(ticket, page.throughHeight() + 1, stretches);
        });
    }
}
