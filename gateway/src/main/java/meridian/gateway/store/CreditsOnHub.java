package meridian.gateway.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.client.Feed;
import meridian.client.ProvenPage;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// A [CreditIndex] whose thread is the hub's, for as long as others call [Credits] there.
public final class CreditsOnHub implements CreditIndex, Credits.Listener {
    private final Gateway gateway;
    private final Loop loop;
    private final FateStore store;
    private final Spool spool;
    private final Credits credits;
    private final List<CreditPage.Credit> unsent = new ArrayList<>();
    private @Nullable Follower follower;
    private Seen seen = Seen.NOTHING;

    public CreditsOnHub(Gateway gateway, Loop loop, FateStore store, Spool spool) {
        this.gateway = gateway;
        this.loop = loop;
        this.store = store;
        this.spool = spool;
        credits = new Credits(gateway, loop, store, this);
    }

    public Credits credits() {
        return credits;
    }

    @Override
    public void follow(Follower next) {
        loop.post(() -> {
            follower = next;
            next.begins(credits.start(), spool.mark());
        });
    }

    @Override
    public void fatesOf(List<UUID> ids, BiConsumer<List<List<Fate>>, Seen> then) {
        loop.post(() -> then.accept(ids.stream().map(credits::fatesOf).toList(), seen));
    }

    @Override
    public void remember(List<Fate> unpaid) {
        loop.post(() -> unpaid.forEach(credits::remember));
    }

    @Override
    public void keepGists(Map<Ticket.Ref, Gist> gists) {
        loop.post(() -> gists.forEach(store::keepGist));
    }

    @Override
    public void acceptedFrom(long height, Consumer<@Nullable CreditPage> then) {
        var _ = gateway.post()
                .feed(height, Feed.PRESENT, Credits.PAGE_TIMEOUT)
                .whenComplete(
                        (page, _) -> loop.post(() -> then.accept(page == null ? null : acceptedIn(page.proven()))));
    }

    private CreditPage acceptedIn(ProvenPage page) {
        return new CreditPage(
                page.entries(0).stream()
                        .filter(credits::isAcceptedCredit)
                        .map(entry -> new CreditPage.Credit(Fate.ofCredit(entry, true), true))
                        .toList(),
                new Seen(page.throughHeight(), page.timeMs(), seen.restarts(), false));
    }

    @Override
    public CompletableFuture<Boolean> putMark(Spool.Mark mark) {
        return spool.putMark(mark);
    }

    @Override
    public void reading(long timeMs) {}

    @Override
    public void credited(Fate credit, boolean wasAccepted) {
        unsent.add(new CreditPage.Credit(credit, wasAccepted));
    }

    @Override
    public void creditedAfterAll(Fate credit) {
        requireNonNull(follower).creditedAfterAll(credit);
    }

    @Override
    public void advanced(long height) {
        seen = new Seen(height, credits.readMs(), gateway.lineage().restarts(), credits.hasCaughtUp());
        requireNonNull(follower).page(new CreditPage(List.copyOf(unsent), seen));
        unsent.clear();
    }
}
