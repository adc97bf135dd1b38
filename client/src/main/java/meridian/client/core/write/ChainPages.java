package meridian.client.core.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.protocol.chain.Limits;
import meridian.protocol.flow.Budget;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.message.Question;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Fetches proven pages of a bank's chain. A gateway that is far behind has several nodes work on the next few at once.
///
/// It cannot know where those begin, so it guesses their heights from the last page and lets them overlap. A wrong
/// guess costs a round trip and nothing else, since [BankChain] takes only the batch that comes next.
final class ChainPages {
    static final long TIMEOUT_NANOS = 5_000_000_000L;

    private static final long LONGEST_TIMEOUT_NANOS = 64 * TIMEOUT_NANOS;
    private static final int MOST_AHEAD = 4;
    private static final long BYTES_OF_A_PAGE = Finding.Chain.PAGE_BYTES + Limits.BATCH_BYTES;
    private static final long BYTES_OF_AN_OPERATION = 50;

    /// Consecutive applied batches, the last of which the certificate vouches for.
    record Page(List<Link> links, Certificate<Commit> certificate) {
        long heights() {
            return links.getLast().result().height() - links.getFirst().result().height() + 1;
        }
    }

    private record Guess(long fromHeight, CompletableFuture<Page> page) {}

    private final Environment environment;
    private final Queries queries;
    private final Deque<Guess> ahead = new ArrayDeque<>();
    private final Budget.Claim heap;
    private long patienceNanos = TIMEOUT_NANOS;

    ChainPages(Environment environment, Queries queries) {
        this.environment = environment;
        this.queries = queries;
        heap = environment.heap().pages().newClaim();
    }

    /// Whether the process has room for one more page. Those that were asked for ahead must be reached in any case.
    boolean hasRoom() {
        return !ahead.isEmpty() || heap.share().hasRoomFor(BYTES_OF_A_PAGE);
    }

    void charge(boolean isPulling, long unindexedOperations) {
        heap.resize(
                (ahead.size() + (isPulling ? 1 : 0)) * BYTES_OF_A_PAGE + unindexedOperations * BYTES_OF_AN_OPERATION);
    }

    /// The page that begins just after the marker.
    CompletableFuture<Page> after(Marker marker, Nodes.Route route, long timeoutNanos) {
        long next = marker.head().sequence() + 1;
        return ask(new Question.Chain(next - 1, marker.height()), route, timeoutNanos, next);
    }

    /// A page that was asked for ahead and should reach back to the marker, or else the one just after it.
    CompletableFuture<Page> next(Marker marker, Nodes.Route route) {
        boolean isGuessed = !ahead.isEmpty() && ahead.getFirst().fromHeight <= marker.height() + 1;
        return isGuessed ? ahead.removeFirst().page : after(marker, route, patienceNanos);
    }

    /// A page has moved the chain on to this marker, and at least `missingBatches` are still to come.
    void readAhead(Page taken, Marker marker, long missingBatches, Nodes.Route route) {
        long wanted = Math.min(MOST_AHEAD, missingBatches / taken.links.size() - 1);
        if (missingBatches == 0) forget();
        long strideHeights = Math.max(1, taken.heights() * 7 / 8);
        while (ahead.size() < wanted && heap.share().hasRoomFor(2 * BYTES_OF_A_PAGE) && heap.tryGrow(BYTES_OF_A_PAGE)) {
            long from = Math.max(marker.height() + 1, ahead.isEmpty() ? 0 : ahead.getLast().fromHeight + strideHeights);
            var question = new Question.Chain(marker.head().sequence(), from);
            ahead.add(new Guess(from, ask(question, route, patienceNanos, Long.MAX_VALUE)));
        }
    }

    /// No page came in this time from nodes that answer otherwise, so they may need longer to read one.
    void waitedInVain(long nanos) {
        patienceNanos = Math.clamp(2 * nanos, patienceNanos, LONGEST_TIMEOUT_NANOS);
    }

    void forget() {
        patienceNanos = TIMEOUT_NANOS;
        ahead.clear();
    }

    private CompletableFuture<Page> ask(
            Question.Chain question, Nodes.Route route, long timeoutNanos, long latestFirstSequence) {
        return queries.ask(question, route, environment.loop().nanoTime() + timeoutNanos, (finding, anchor) -> {
            Page page = check(finding, anchor);
            long first = page == null ? 0 : page.links.getFirst().result().sequence();
            return first > question.afterSequence() && first <= latestFirstSequence ? page : null;
        });
    }

    private @Nullable Page check(Finding finding, Anchor anchor) {
        if (!(finding instanceof Finding.Chain(var links, var last)) || links.isEmpty()) return null;
        if (!last.result().equals(links.getLast().result()) || !last.isIn(anchor.commit())) return null;
        for (int i = 0; i < links.size(); i++) {
            BatchResult result = links.get(i).result();
            boolean follows = i == 0 || follows(result, links.get(i - 1).result());
            if (!follows || result.bank() != environment.bank() || !isWhole(links.get(i))) return null;
        }
        return new Page(links, anchor.certificate());
    }

    private static boolean follows(BatchResult result, BatchResult before) {
        return result.sequence() == before.sequence() + 1 && result.previous().equals(before.hash());
    }

    private static boolean isWhole(Link link) {
        return link.result().isApplied()
                && link.result().batch().equals(link.batch().hash())
                && link.outcomes().size() == link.batch().count()
                && link.result().outcomesRoot().equals(link.outcomes().root());
    }
}
