package meridian.client.core.read;

import java.util.concurrent.CompletableFuture;
import meridian.client.Feed;
import meridian.client.ProvenPage;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;

/// Pages of the bank's feed. One at a height whose COMMIT certificate is late is also asked of the members, to be
/// proved against the early certificate.
public final class Feeds {
    private final int bank;
    private final Floor floor;
    private final Queries queries;
    private final Reads reads;
    private final Rosters rosters;
    private final Agents agents;
    private final LateReads late;

    public Feeds(int bank, Floor floor, Queries queries, Reads reads, Rosters rosters, Agents agents, LateReads late) {
        this.bank = bank;
        this.floor = floor;
        this.queries = queries;
        this.reads = reads;
        this.rosters = rosters;
        this.agents = agents;
        this.late = late;
    }

    public CompletableFuture<Feed> page(FeedPosition from, long minHeight, boolean hasCaller, long deadlineNanos) {
        // A page that ended below its position would send the reader back to index 0.
        long positionHeight = from.index() > 0 ? from.height() : from.height() - 1;
        long least = Math.max(minHeight, positionHeight);
        CompletableFuture<Feed> page = committed(from, least, hasCaller, deadlineNanos);
        if (hasCaller && agents.view().fourth() != null) {
            late.ifLate(least, deadlineNanos, certificate -> {
                var _ = early(from, certificate, deadlineNanos).thenAccept(page::complete);
            });
        }
        return page;
    }

    private CompletableFuture<Feed> committed(FeedPosition from, long least, boolean hasCaller, long deadlineNanos) {
        return reads.provenPage(from.height(), least, Nodes.Route.FOLLOWERS, deadlineNanos)
                .thenCompose(page -> rosters.named(page, deadlineNanos))
                .thenCompose(page -> reads.feed(page, from.index(), least, hasCaller, deadlineNanos));
    }

    /// A reader that lacks entries from before the tail gets those first, as a page that stops short.
    private CompletableFuture<Feed> early(FeedPosition from, Certificate<Outcome> certificate, long deadlineNanos) {
        long height = certificate.statement().height();
        return tail(certificate, deadlineNanos)
                .thenCompose(tail -> tail.beginsBy(from.height())
                        ? CompletableFuture.completedFuture(new Feed(
                                ProvenPage.entriesOf(tail, from.height(), from.index()),
                                height,
                                height,
                                0,
                                tail.end().stamp()))
                        : committed(from, tail.start().height(), true, deadlineNanos))
                .thenApply(page -> new Feed(
                        page.entries(),
                        page.throughHeight(),
                        floor.give(Math.max(height, page.asOf())),
                        0,
                        page.stamp()));
    }

    private CompletableFuture<FeedPage> tail(Certificate<Outcome> certificate, long deadlineNanos) {
        Commit commit = certificate.statement().commit();
        return queries.ask(
                new Question.EarlyFeed(commit.height()),
                Nodes.Route.MEMBERS,
                deadlineNanos,
                (finding, anchor) -> finding instanceof Finding.EarlyFeed(var page)
                                && page.start().height() <= anchor.commit().height()
                                && page.bank() == bank
                                && late.stillHolds(certificate)
                                && page.leadsTo(commit)
                                && page.sections().stream()
                                        .allMatch(each -> rosters.current().hasBank(each.highestBank()))
                        ? page
                        : null);
    }
}
